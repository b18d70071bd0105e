//! The names under which a [`Formula`](crate::Formula) stores its kernels. A cast's is `::` and its result's short name.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::ScalarUDF;

use crate::call::kernel_of;
use crate::error::{Result, too_many_rows, unsupported};
use crate::kernel::{Input, IntoKernel, Kernel};
use crate::numeric::fixed::{self, Fixed};
use crate::numeric::{Numeric, constrain, storage};
use crate::order::float_key;
use crate::signatures::{Form, Implementation, Signature, Signatures};
use crate::typed::{Typed, boolean_output};
use crate::types::{Interval, Type};

impl Typed {
    /// Calls a kernel that has no name in SQL, and that views need.
    pub fn helper(name: &'static str, result: DataType, arguments: Vec<Typed>) -> Typed {
        let types = Vec::from_iter(arguments.iter().map(|it| it.data_type.clone()));
        let (_, kernel) = helper(name, &types, &result).expect("it is one of the helpers");
        Self::compute_as(name, kernel, result, arguments)
    }
}

fn helper(name: &str, arguments: &[DataType], result: &DataType) -> Option<(&'static str, Kernel)> {
    fn of<A, R>(body: impl IntoKernel<A, R>) -> Kernel {
        body.into_kernel().2
    }
    let to_fixed = |value: Numeric, precision: i32, scale: i32| {
        Fixed::exactly(&constrain(value, precision, scale)?, scale as u32).ok_or_else(fixed::overflow)
    };
    let cut = |text: &str, length: i32| Ok(text.chars().take(length as usize).collect::<String>());
    let is_not_negative_zero = |value: Option<f64>| match value.is_some_and(|it| it == 0.0 && it.is_sign_negative()) {
        true => Err(unsupported("a float of -0 from the outer query in this subquery")),
        false => Ok(true),
    };
    Some(match (name, Type::of(arguments.first()?)?) {
        ("key", Type::Real) => ("key", of(|value: f32| Ok(float_key(value.into())))),
        ("key", Type::Double) => ("key", of(|value: f64| Ok(float_key(value)))),
        ("key", Type::Numeric) => ("key", Arc::new(|inputs: &[Input], _, _: &DataType| storage::keys(&inputs[0]))),
        ("key", Type::Interval) => ("key", of(|value: Interval| Ok(Fixed { units: value.span(), scale: 0 }))),
        ("key", Type::Jsonb) => ("key", crate::held::on_text(of(crate::json::key))),
        ("boolout", _) => ("boolout", of(boolean_output)),
        ("with_own_scale", _) => ("with_own_scale", of(|value: Numeric| Ok(value))),
        ("constrain", _) if *result == DataType::LargeBinary => ("constrain", of(constrain)),
        ("constrain", _) => ("constrain", of(to_fixed)),
        ("varchar", _) => ("varchar", of(cut)),
        ("regexp_extract", _) => ("regexp_extract", of(crate::text::extract_group)),
        ("java_regexp_extract", _) => ("java_regexp_extract", of(crate::text::extract_group_as_java)),
        ("java_zone", _) => ("java_zone", of(crate::time::java_zone)),
        ("is_single", _) => ("is_single", of(|count: i64| if count > 1 { Err(too_many_rows()) } else { Ok(true) })),
        ("is_not_negative_zero", _) => ("is_not_negative_zero", of(is_not_negative_zero)),
        _ => return None,
    })
}

fn shortcut(name: &str, arguments: &[DataType], result: &DataType) -> Option<(&'static str, Kernel)> {
    let name = if name == fixed::FROM_BIGINT { "numeric" } else { Signatures::admitted().named(name).next()?.name };
    fixed::shortcut(name, arguments).filter(|(.., gives)| gives == result).map(|(name, kernel, _)| (name, kernel))
}

fn json_step(name: &str, arguments: &[DataType], _: &DataType) -> Option<(&'static str, Kernel)> {
    crate::json::stored_step(name).filter(|_| arguments == [Type::Json.data_type(), DataType::Utf8])
}

fn admitted(name: &str, arguments: &[DataType], result: &DataType) -> Option<(&'static str, Kernel)> {
    let (types, cast) = (arguments.iter().map(Type::of).collect::<Option<Vec<_>>>()?, name.strip_prefix("::"));
    let fits = |it: &&Signature| match it.form {
        Form::Variadic => types.len() > it.parameters.len() && types.iter().all(|kind| *kind == Type::Text),
        form => it.parameters == types && matches!(form, Form::Cast(_)) == cast.is_some(),
    };
    Signatures::admitted().named(cast.unwrap_or(name)).filter(fits).find_map(|it| match &it.implementation {
        Implementation::Kernel(kernel) if it.result.data_type() == *result => Some((it.name, kernel.clone())),
        _ => None,
    })
}

/// The kernel that was stored as `name`, and its name in plans.
pub(crate) fn find(name: &str, arguments: &[DataType], result: &DataType) -> Option<(&'static str, Kernel)> {
    [json_step, admitted, shortcut, helper].into_iter().find_map(|find| find(name, arguments, result))
}

/// The name by which [`find`] gives the kernel of `function`.
pub(crate) fn name_of(function: &ScalarUDF, arguments: &[DataType], result: &DataType) -> Result<String> {
    let name = function.name();
    let is_same = |name: &String| match admitted(name, arguments, result) {
        Some((_, found)) => kernel_of(function).is_some_and(|own| Arc::ptr_eq(own, &found)),
        None => find(name, arguments, result).is_some(),
    };
    let found = [name.into(), format!("::{name}")].into_iter().find(is_same);
    found.ok_or_else(|| match name {
        "constant" => unsupported("a constant of over 64 KiB"),
        _ if name.contains("json") => unsupported("building JSON"),
        _ => unsupported(format_args!("this function of arrays or of the catalog (\"{name}\")")),
    })
}

/// Whether the kernel `name` only holds its argument in another way.
pub(crate) fn keeps_value(name: &str) -> bool {
    matches!(name, "key" | "with_own_scale" | "numeric" | fixed::FROM_BIGINT)
}
