//! Calls of kernels, as DataFusion's expressions.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::new_empty_array;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{
    self as logical, ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Volatility, lit,
};

use crate::error::{Result, SqlError};
use crate::kernel::{Input, Kernel, check_batch_length};

/// The one kernel that gives another result each time.
pub(crate) const RANDOM: &str = "random";
/// The name of the calls of the catalog's functions that do so, or that have an effect.
pub(crate) const VOLATILE: &str = "volatile";

/// The name of the call that stands for the time in a job's view. It has no value: whoever runs the plan replaces it.
pub const NOW: &str = "now";

/// A constant of any type. Use it, and not `lit`, wherever the value may be a time.
///
/// DataFusion takes a `timestamp` for the equal `timestamptz`, and so all that is computed from them. It does compare
/// their metadata, so one of them gets some. That is empty, so that no schema changes.
pub(crate) fn literal(value: ScalarValue) -> Expr {
    let has_zone = matches!(value, ScalarValue::TimestampMicrosecond(_, Some(_)));
    Expr::Literal(value, has_zone.then(Default::default))
}

/// A call of `kernel`, or its value if that is known already.
pub(crate) fn call(name: &'static str, kernel: Kernel, result: DataType, arguments: Vec<Expr>) -> Expr {
    let volatility = if matches!(name, RANDOM | VOLATILE) { Volatility::Volatile } else { Volatility::Immutable };
    let signature = match arguments.len() {
        0 => logical::Signature::nullary(volatility),
        count => logical::Signature::any(count, volatility),
    };
    let call = ScalarUDF::new_from_impl(Call { name, kernel, result, signature }).call(arguments);
    value_of_call(&call).map_or(call, literal)
}

/// An expression of type `result` that fails with `error` as soon as a row needs its value.
pub(crate) fn failure(error: SqlError, result: DataType) -> Expr {
    // Calls with the same name and arguments count as the same.
    let reason = lit(error.message.as_str());
    call("fail", Arc::new(move |_: &[Input], _, _: &DataType| Err(error.clone())), result, vec![reason])
}

/// Has each long constant that is a result of `expr` go through a call, which checks that a batch has room for its copies.
pub(crate) fn guard_long_constants(expr: Expr) -> Expr {
    /// No batch has so many rows that shorter ones could fill it.
    const LONG_BYTES: usize = 64 << 10;
    let guard = |part: Expr| match &part {
        Expr::Literal(value, _) if value.size() > LONG_BYTES => {
            let kernel = Arc::new(|inputs: &[Input], _, _: &DataType| Ok(inputs[0].clone()));
            let signature = logical::Signature::any(1, Volatility::Immutable);
            let same = Call { name: "constant", kernel, result: value.data_type(), signature };
            Ok(Transformed::new(ScalarUDF::new_from_impl(same).call(vec![part]), true, TreeNodeRecursion::Jump))
        }
        // Their operands are not copied.
        Expr::ScalarFunction(_) | Expr::BinaryExpr(_) | Expr::InList(_) => {
            Ok(Transformed::new(part, false, TreeNodeRecursion::Jump))
        }
        _ => Ok(Transformed::no(part)),
    };
    expr.transform_down(guard).expect("guarding does not fail").data
}

/// Replaces the calls on constants in `expr` with their values. One that fails stays, since no row may need it.
pub(crate) fn fold_constants(expr: Expr) -> Expr {
    let fold = |expr: Expr| Ok(value_of_call(&expr).map_or(Transformed::no(expr), |it| Transformed::yes(literal(it))));
    expr.transform_up(fold).expect("folding does not fail").data
}

/// Reports the error that kept a call on constants from becoming a constant, unless a `CASE` may skip that call.
pub(crate) fn check_constants(expr: &Expr) -> Result<()> {
    expr.apply(|part| {
        evaluate_call(part).transpose()?;
        Ok(if matches!(part, Expr::Case(_)) { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    })?;
    Ok(())
}

pub(crate) fn kernel_of(function: &ScalarUDF) -> Option<&Kernel> {
    function.inner().downcast_ref::<Call>().map(|call| &call.kernel)
}

fn value_of_call(expr: &Expr) -> Option<ScalarValue> {
    evaluate_call(expr)?.ok()
}

fn evaluate_call(expr: &Expr) -> Option<Result<ScalarValue>> {
    let Expr::ScalarFunction(function) = expr else { return None };
    let call = function.func.inner().downcast_ref::<Call>().filter(|it| !it.is_volatile() && it.name != NOW)?;
    let arguments = function.args.iter().map(|argument| argument.as_literal()?.to_array().ok());
    let result = (call.kernel)(&arguments.collect::<Option<Vec<_>>>()?, 1, &call.result);
    Some(result.and_then(|array| Ok(ScalarValue::try_from_array(&array, 0)?)))
}

/// A kernel, as one of DataFusion's functions.
struct Call {
    name: &'static str,
    kernel: Kernel,
    result: DataType,
    signature: logical::Signature,
}

impl Call {
    fn is_volatile(&self) -> bool {
        self.signature.volatility == Volatility::Volatile
    }
}

impl ScalarUDFImpl for Call {
    fn name(&self) -> &str {
        self.name
    }

    /// The binder names each column itself. The default spells out all arguments, again for each level of a nest of calls.
    fn schema_name(&self, _: &[Expr]) -> datafusion::common::Result<String> {
        Ok(self.name.into())
    }

    fn signature(&self) -> &logical::Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> datafusion::common::Result<DataType> {
        Ok(self.result.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> datafusion::common::Result<ColumnarValue> {
        if call.number_rows == 0 {
            return Ok(ColumnarValue::Array(new_empty_array(&self.result)));
        }
        let once = !self.is_volatile() && call.args.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_)));
        let inputs = call.args.into_iter().map(|argument| argument.into_array(1)).collect::<Result<Vec<_>, _>>()?;
        let array = (self.kernel)(&inputs, if once { 1 } else { call.number_rows }, &self.result)?;
        // DataFusion may copy the one value for each row, and would panic if the copies were too many.
        if let (true, Some(text)) = (once, array.to_data().buffers().get(1)) {
            check_batch_length(text.len() * call.number_rows)?;
        }
        Ok(if once { ScalarValue::try_from_array(&array, 0)?.into() } else { array.into() })
    }
}

/// The name and the arguments, which DataFusion compares itself, determine the kernel.
impl PartialEq for Call {
    fn eq(&self, other: &Self) -> bool {
        (self.name, &self.result) == (other.name, &other.result)
    }
}

impl Eq for Call {}

impl Hash for Call {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl fmt::Debug for Call {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}
