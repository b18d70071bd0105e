//! Series between constants, which may be of any length.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::functions_table::generate_series::{GenSeriesArgs, GenerateSeriesTable};
use sqlparser::ast::TableAlias;

use super::names::identifier;
use super::{Binder, Relation, refuse_if};
use crate::error::{Result, SqlState, unsupported};
use crate::resolve::common_type;
use crate::signatures::Form;
use crate::typed::Typed;
use crate::types::{Interval, Type};

impl Binder<'_> {
    /// `generate_series`, and `range(n)`, which is not PostgreSQL's: the `bigint`s from 0 to below `n`.
    pub(super) fn series(&mut self, name: &str, arguments: &[Typed], alias: Option<&TableAlias>) -> Result<Relation> {
        let column = match (name, arguments) {
            ("range", [end]) => {
                let end = integer(end)?.unwrap_or(0).saturating_sub(1);
                return self.integers("value", Some([0, end, 1]));
            }
            ("generate_series", [_, _] | [_, _, _]) => {
                alias.map_or(Ok(name.into()), |alias| identifier(&alias.name))?
            }
            _ => return Err(SqlState::UNKNOWN_FUNCTION.error(format!("function {name} cannot be used in FROM"))),
        };
        refuse_if(arguments[..2].iter().all(|bound| bound.kind().is_none()), "a series between quoted constants")?;
        match (common_type(arguments[..2].iter().map(Typed::kind))?, arguments) {
            (Type::Integer | Type::BigInt, [first, last, step @ ..]) => {
                let kind = common_type(arguments.iter().map(Typed::kind))?;
                // An open parameter gets the type that it is first coerced to.
                let integer = |bound: &Typed| integer(&bound.clone().coerce(kind)?);
                let bounds = [integer(first)?, integer(last)?, step.first().map_or(Ok(Some(1)), integer)?];
                let mut series = self.integers(
                    &column,
                    bounds.into_iter().collect::<Option<Vec<_>>>().map(|it| [it[0], it[1], it[2]]),
                )?;
                series.values[0] = series.values[0].clone().cast(kind)?;
                self.finish(series)
            }
            (Type::Timestamp, [first, last, step]) => self.times(&column, Type::Timestamp, first, last, step),
            (Type::Date | Type::TimestampTz, [first, last, step]) => {
                self.times(&column, Type::TimestampTz, first, last, step)
            }
            (kind, _) => Err(unsupported(format_args!("a series of {kind}"))),
        }
    }

    /// `bounds` are the first, the last and the step, unless one is `NULL`.
    fn integers(&mut self, column: &str, bounds: Option<[i64; 3]>) -> Result<Relation> {
        let [start, end, step] = bounds.unwrap_or([1, 0, 1]);
        if step == 0 {
            return Err(SqlState::INVALID_ARGUMENT.error("step size cannot equal zero"));
        }
        refuse_if(end.checked_add(step).is_none(), "a series that ends so near the largest bigint")?;
        let schema = Arc::new(Schema::new(vec![Field::new(column, DataType::Int64, false)]));
        let series = GenSeriesArgs::Int64Args { start, end, step, include_end: true, name: "generate_series" };
        self.scan("series", Arc::new(GenerateSeriesTable::new(schema, series)))
    }

    /// Each step is added to the time before, which matters at the ends of months.
    fn times(&mut self, column: &str, kind: Type, first: &Typed, last: &Typed, step: &Typed) -> Result<Relation> {
        const MOST: usize = 100_000;
        let (mut time, last, step) =
            (first.clone().coerce(kind)?, last.clone().coerce(kind)?, step.clone().coerce(Type::Interval)?);
        let micros = |time: &Typed| match time.expr.as_literal() {
            Some(datafusion::common::ScalarValue::TimestampMicrosecond(micros, _)) => *micros,
            _ => None,
        };
        let direction = step.value::<Interval>().map(|step| step.span().cmp(&0));
        if direction.is_some_and(std::cmp::Ordering::is_eq) {
            return Err(SqlState::INVALID_ARGUMENT.error("step size cannot equal zero"));
        }
        let mut rows = Vec::new();
        while let (Some(now), Some(last), Some(direction)) = (micros(&time), micros(&last), direction)
            && now.cmp(&last) != direction
        {
            refuse_if(rows.len() >= MOST, "a series of over 100,000 times")?;
            rows.push(vec![time.clone()]);
            time = Typed::call("+", Form::Operator, vec![time, step.clone()])?;
            time.check_constant()?;
        }
        self.constant_rows(vec![column.into()], &[kind.data_type()], rows)
    }
}

fn integer(value: &Typed) -> Result<Option<i64>> {
    Ok(value.clone().coerce(Type::BigInt)?.value())
}
