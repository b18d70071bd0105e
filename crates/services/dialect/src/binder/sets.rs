//! The functions that give rows, in `FROM` and in the select list. Each gives its columns as lists, which are then unnested.

use std::sync::Arc;

use datafusion::arrow::array::{ListBuilder, StringBuilder};
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{NullHandling, UnnestOptions};
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};

use super::{Binder, refuse_if};
use crate::array::Items;
use crate::error::{Result, SqlState, unsupported};
use crate::kernel::{Input, broadcast};
use crate::resolve::common_type;
use crate::signatures::Form;
use crate::type_name::TypeName;
use crate::typed::Typed;
use crate::types::{Declared, Type};

/// A list is made whole for each row.
const MAX_SERIES: i128 = 1_000_000;

/// One column of a function's rows.
#[derive(Clone)]
pub(super) struct List {
    /// Without one, the column is named after the function or its alias.
    pub name: Option<&'static str>,
    /// The text of an array of [`Typed::stored`] values.
    pub texts: Typed,
    pub element: TypeName,
}

impl List {
    fn of(name: Option<&'static str>, array: Typed) -> Result<Self> {
        Ok(Self { name, element: array.element_or_fail()?, texts: array.stored() })
    }

    /// The one row of a function that gives one value.
    pub fn of_one(value: Typed) -> Result<Self> {
        let value = value.settled()?;
        let element = value.type_name().expect("it is settled");
        Ok(Self { name: None, element, texts: Typed::array_of(vec![value.stored()], Type::Text.into())?.stored() })
    }

    /// Numbers the rows of `lists` from 1.
    pub fn ordinality(lists: &[List]) -> Result<Self> {
        let count = |lists: &[Option<&str>]| {
            let lengths = lists.iter().flatten().map(|list| Ok(Items::parse(list)?.values.len()));
            let longest = lengths.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or(0);
            Ok(Some((1..=longest).map(|it| Some(it.to_string())).collect::<Items>().to_string()))
        };
        let lists = lists.iter().map(|list| list.texts.copy()).collect::<Result<_>>()?;
        let texts = Typed::on_texts("ordinality", count, lists, Type::Text);
        Ok(Self { name: Some("ordinality"), texts, element: Type::BigInt.into() })
    }
}

impl Binder<'_> {
    /// `None` if `name` does not give rows.
    pub(super) fn set_function(&mut self, name: &str, arguments: &[Typed]) -> Result<Option<Vec<List>>> {
        let one = |array| Ok(Some(vec![List::of(None, array)?]));
        match (name, arguments) {
            ("unnest", [_, ..]) => {
                arguments.iter().map(|it| List::of(None, it.clone())).collect::<Result<_>>().map(Some)
            }
            ("generate_series", [_, _] | [_, _, _]) => one(series(arguments)?),
            ("generate_subscripts", [array, dimension]) => {
                let bound = |name| crate::array::function(name, &[array.copy()?, dimension.copy()?]);
                one(series(&[bound("array_lower")?, bound("array_upper")?].map(|it| it.expect("it exists")))?)
            }
            ("string_to_table", _) => one(Typed::call("string_to_array", Form::Function, arguments.into())?),
            ("pg_listening_channels", []) | ("pg_partition_ancestors", [_]) => {
                self.catalog_call(name, arguments)?.map_or(Ok(None), one)
            }
            ("information_schema._pg_expandarray", [array]) => {
                let values = List::of(Some("x"), array.clone())?;
                let positions = List::ordinality(std::slice::from_ref(&values))?;
                Ok(Some(vec![values, List { name: Some("n"), element: Type::Integer.into(), ..positions }]))
            }
            ("pg_options_to_table", [options]) => {
                let part = |name, index: i32| {
                    let part =
                        |option: &str, index: i32| Ok(option.splitn(2, '=').nth(index as usize).map(String::from));
                    let options = options.clone().coerce(Type::Array(&Type::Text))?;
                    List::of(
                        Some(name),
                        options
                            .map_elements(|it| Ok(Typed::compute("option", part, vec![it, Typed::constant(index)])))?,
                    )
                };
                Ok(Some(vec![part("option_name", 0)?, part("option_value", 1)?]))
            }
            _ => {
                let columns = crate::json::set_function(name, arguments)?;
                columns
                    .map(|columns| columns.into_iter().map(|(name, array)| List::of(name, array)).collect())
                    .transpose()
            }
        }
    }

    /// A call in the select list. All of them there give their rows side by side.
    pub(super) fn listed_call(&mut self, name: &str, lists: Vec<List>) -> Result<Typed> {
        if !self.level.allows_sets || self.level.allowed != super::Allowed::Windows {
            return Err(SqlState::NOT_SUPPORTED.error("set-returning functions are not allowed here"));
        }
        refuse_if(lists.iter().any(|list| self.reads_set(&list.texts)), "one function that gives rows inside another")?;
        let mut values: Vec<_> = lists.into_iter().map(|list| (self.new_column(name, &DataType::Utf8), list)).collect();
        self.level.sets.extend(values.iter().cloned());
        match &mut values[..] {
            [(text, list)] => Ok(list.element.restore(text.clone())),
            [(text, list), (position, _)] if list.name == Some("x") => {
                let record = |text: Option<&str>, position: &str| {
                    Ok(Items { first: position.parse().unwrap_or(1), ..[text].into_iter().collect() }.to_string())
                };
                let record = Typed::on_text(
                    "subscripted",
                    record,
                    vec![text.clone(), position.clone()],
                    list.element.kind.array()?,
                );
                Ok(record.declared_as(Some(Declared::Subscripted)))
            }
            _ => Err(unsupported(format_args!("{name} outside FROM"))),
        }
    }

    pub(super) fn reads_set(&self, value: &Typed) -> bool {
        let read = value.expr.column_refs();
        self.level.sets.iter().any(|(column, _)| column.expr.try_as_col().is_some_and(|column| read.contains(column)))
    }

    /// Repeats each row of `plan` for each item of its lists, whose text goes into the column beside the list. Shorter
    /// lists are padded with `NULL`. A row without items goes, unless it `is_kept`.
    pub(super) fn unnest(&mut self, plan: LogicalPlan, lists: &[(Typed, List)], is_kept: bool) -> Result<LogicalPlan> {
        let split = |inputs: &[Input], rows, _: &DataType| {
            let (read, mut lists) = (broadcast::<&str>(&inputs[0]), ListBuilder::new(StringBuilder::new()));
            for row in 0..rows {
                lists.append_value(read(row).map(Items::parse).transpose()?.into_iter().flat_map(|it| it.values));
            }
            Ok(Arc::new(lists.finish()) as _)
        };
        let plan = self.provide(plan, lists.iter().map(|(_, list)| &list.texts.expr))?;
        let data_type = DataType::List(Field::new_list_field(DataType::Utf8, true).into());
        let added = lists.iter().map(|(column, list)| {
            let list = Typed::compute_as("list", Arc::new(split), data_type.clone(), vec![list.texts.clone()]);
            super::plan::named(list.expr, column)
        });
        let all = super::plan::columns_of(&plan).chain(added).collect();
        let columns = lists.iter().filter_map(|(column, _)| column.expr.try_as_col().cloned()).collect();
        let handling = if is_kept { NullHandling::PreserveAndExpandEmpty } else { NullHandling::Drop };
        let builder = LogicalPlanBuilder::from(super::plan::projection(plan, all)?);
        Ok(builder.unnest_columns_with_options(columns, UnnestOptions::new().with_null_handling(handling))?.build()?)
    }
}

/// The array of a series of integers.
fn series(arguments: &[Typed]) -> Result<Typed> {
    refuse_if(
        arguments[..2].iter().all(|it| matches!(it.kind(), None | Some(Type::SmallInt))),
        "a series without a type",
    )?;
    let kind = common_type(arguments.iter().map(Typed::kind))?;
    refuse_if(!matches!(kind, Type::Integer | Type::BigInt), "in this place, a series of anything but integers")?;
    let list = |first: i64, last: i64, step: i64| {
        if step == 0 {
            return Err(SqlState::INVALID_ARGUMENT.error("step size cannot equal zero"));
        }
        let [first, last, step] = [first, last, step].map(i128::from);
        let count = if (last - first) * step.signum() < 0 { 0 } else { (last - first) / step + 1 };
        refuse_if(count > MAX_SERIES, "in this place, a series of over a million")?;
        Ok((0..count).map(|index| Some((first + index * step).to_string())).collect::<Items>().to_string())
    };
    let bounds = arguments.iter().cloned().chain([Typed::constant(1)]).take(3);
    let bounds = bounds.map(|it| it.coerce(kind)?.cast(Type::BigInt)).collect::<Result<_>>()?;
    Ok(Typed::on_text("series", list, bounds, kind.array()?))
}
