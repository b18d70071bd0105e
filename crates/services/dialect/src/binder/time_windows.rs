//! `TUMBLE` and `HOP` in `FROM`: each row of a table, once for each window that its time lies in.

use datafusion::common::ScalarValue;
use sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, FunctionArguments, ObjectName};

use super::expression::operator;
use super::from::Source;
use super::lateral::{FunctionItem, named};
use super::names::{Scope, identifier};
use super::plan::union;
use super::shared::share;
use super::{Binder, Relation};
use crate::error::{Result, SqlError, SqlState};
use crate::signatures::Form;
use crate::typed::Typed;
use crate::types::{Interval, Type};

/// Each is a branch of the plan.
const MOST_WINDOWS_OF_A_ROW: i64 = 400;

impl FunctionItem<'_> {
    pub fn gives_windows(&self) -> bool {
        matches!(self.name.as_str(), "tumble" | "hop" | "cumulate" | "session")
    }
}

impl Binder<'_> {
    pub(super) fn time_windows(&mut self, item: &FunctionItem) -> Result<Source> {
        let (table, time, slide, size, offset) = match (item.name.as_str(), &item.arguments[..]) {
            ("tumble", [table, time, size, offset @ ..]) if offset.len() < 2 => (table, time, size, size, offset),
            ("hop", [table, time, slide, size, offset @ ..]) if offset.len() < 2 => (table, time, slide, size, offset),
            _ => return Err(misuse(item)),
        };
        let (own, input) = match table {
            Expr::Identifier(name) => (identifier(name)?, self.table(&ObjectName::from(vec![name.clone()]))?.0),
            Expr::Subquery(query) => (String::new(), self.query(query).and_then(|it| self.finish(it))?),
            _ => return Err(misuse(item)),
        };
        let described = described_column(time);
        let time = self.within(Scope::of(own.clone(), &input), |it| it.expression(described.unwrap_or(time)))?;
        let Some(kind @ (Type::Timestamp | Type::TimestampTz)) = time.kind() else { return Err(misuse(item)) };
        let (slide, size) = (self.micros(slide)?, self.micros(size)?);
        let offset = offset.first().map_or(Ok(0), |it| self.micros(it))?;
        if slide <= 0 || size <= 0 || size % slide != 0 || size / slide > MOST_WINDOWS_OF_A_ROW {
            return Err(SqlState::NOT_SUPPORTED.error(format!(
                "{}() needs a size above 0, that is 1 to {MOST_WINDOWS_OF_A_ROW} times any slide",
                item.name
            )));
        }
        let origin = Typed::constant(ScalarValue::TimestampMicrosecond(Some(offset), Some("+00:00".into())));
        let origin =
            if kind == Type::Timestamp { call("timezone", vec![Typed::constant("UTC"), origin])? } else { origin };
        let latest = call("date_bin", vec![interval(slide)?, time.clone(), origin])?;
        // Flink's form has a third column, the last millisecond.
        let added = [("window_start", 0), ("window_end", size), ("window_time", size - 1000)];
        let added = &added[..if described.is_some() { 3 } else { 2 }];
        let plan = self.filter(input.plan, [time.expr.is_not_null()])?;
        let plan = if size > slide { share(plan)? } else { plan };
        let names = Vec::from_iter(input.names.into_iter().chain(added.iter().map(|(name, _)| name.to_string())));
        let like = input.values.iter().chain(added.iter().map(|_| &latest));
        let column = |(name, it): (&String, &Typed)| self.new_column(name, &it.data_type).declared_as(it.declared);
        let mut columns = Vec::from_iter(names.iter().zip(like).map(column));
        let plans = (0..size / slide).map(|earlier| {
            let bounds = added.iter().map(|(_, after)| match after - earlier * slide {
                0 => Ok(latest.clone()),
                shift => operator("+", vec![latest.clone(), interval(shift)?]),
            });
            let values = input.values.iter().cloned().map(Ok).chain(bounds).collect::<Result<Vec<_>>>()?;
            self.project(plan.clone(), &values, &columns)
        });
        let plan = union(plans.collect::<Result<_>>()?)?;
        // The windows take the place of any that its input has.
        let is_shown = |at: &usize| *at >= input.values.len() || added.iter().all(|(name, _)| *name != names[*at]);
        let shown = Vec::from_iter((0..names.len()).filter(is_shown));
        columns = shown.iter().map(|&at| columns[at].clone()).collect();
        let names = shown.iter().map(|&at| names[at].clone()).collect();
        named(Relation { plan, names, values: columns }, item.alias, &own)
    }

    fn micros(&mut self, length: &Expr) -> Result<i64> {
        let value = self.lone_constant(length)?.coerce(Type::Interval)?.value::<Interval>();
        let micros = value.filter(|it| it.months == 0).and_then(|it| i64::try_from(it.span()).ok());
        micros.filter(|micros| micros.unsigned_abs() < 1 << 56).ok_or_else(|| {
            SqlState::NOT_SUPPORTED.error("a window's length must be fixed. For months, group by date_trunc")
        })
    }
}

/// The column in `DESCRIPTOR(column)`.
fn described_column(argument: &Expr) -> Option<&Expr> {
    let Expr::Function(call) = argument else { return None };
    let FunctionArguments::List(list) = &call.args else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(column))] = &list.args[..] else { return None };
    call.name.to_string().eq_ignore_ascii_case("descriptor").then_some(column)
}

fn call(name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    Typed::call(name, Form::Function, arguments)
}

/// It has no days, whose length would depend on a time zone.
fn interval(micros: i64) -> Result<Typed> {
    let (seconds, fraction) = (micros.unsigned_abs() / 1_000_000, micros.unsigned_abs() % 1_000_000);
    let (sign, hours, minutes) = (if micros < 0 { "-" } else { "" }, seconds / 3600, seconds / 60 % 60);
    Typed::unknown(Some(&format!("{sign}{hours}:{minutes:02}:{:02}.{fraction:06}", seconds % 60))).cast(Type::Interval)
}

fn misuse(item: &FunctionItem) -> SqlError {
    SqlState::NOT_SUPPORTED.error(format!(
        "this {}() is not supported. Write TUMBLE(table, time, size) or HOP(table, time, slide, size), where the time is \
         a timestamp",
        item.name
    ))
}
