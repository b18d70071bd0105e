//! Calls that are written `name(…)`.

use std::hash::{BuildHasher, RandomState};

use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast::{
    self, DuplicateTreatment, Expr, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    OrderByExpr,
};

use super::condition::test;
use super::names::{identifier, name_in};
use super::{Binder, refuse_if};
use crate::call::RANDOM;
use crate::error::{Result, SqlState, unsupported};
use crate::signatures::{Form, Signatures};
use crate::typed::Typed;
use crate::types::{Declared, Type};

/// A call, taken apart.
pub(super) struct Call<'a> {
    pub name: String,
    pub arguments: Vec<&'a Expr>,
    /// `count(*)`
    pub star: bool,
    pub distinct: bool,
    pub order: &'a [OrderByExpr],
    pub within_group: &'a [OrderByExpr],
    pub filter: Option<&'a Expr>,
}

impl Binder<'_> {
    pub(super) fn function(&mut self, function: &ast::Function) -> Result<Typed> {
        let name = name_in("pg_catalog", &function.name)?;
        let is_foreign = function.uses_odbc_syntax || function.parameters != FunctionArguments::None;
        refuse_if(is_foreign || function.null_treatment.is_some(), "this form of call")?;
        let list = match &function.args {
            FunctionArguments::List(list) => list,
            FunctionArguments::None => return self.fact(&name).map_or_else(|| self.clock(&name), Ok),
            FunctionArguments::Subquery(_) => return Err(unsupported(format_args!("{name}(SELECT …)"))),
        };
        let (mut arguments, mut named, mut star) = (Vec::new(), Vec::new(), false);
        for argument in &list.args {
            match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) if named.is_empty() => arguments.push(value),
                FunctionArg::Unnamed(FunctionArgExpr::Wildcard) if list.args.len() == 1 => star = true,
                FunctionArg::ExprNamed { name: Expr::Identifier(label), arg: FunctionArgExpr::Expr(value), .. }
                    if name == "make_interval" =>
                {
                    named.push((identifier(label)?, value));
                }
                _ => return Err(unsupported(format_args!("the argument {argument}"))),
            }
        }
        let order = match &list.clauses[..] {
            [] => &[][..],
            [FunctionArgumentClause::OrderBy(order)] => order,
            _ => return Err(unsupported("this form of call")),
        };
        let distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        let (within_group, filter) = (&function.within_group[..], function.filter.as_deref());
        let call = Call { name, arguments, star, distinct, order, within_group, filter };
        let is = |form| Signatures::admitted().named(&call.name).any(|signature| signature.form == form);
        match &function.over {
            Some(window) => self.window_call(&call, window),
            None if is(Form::Aggregate) || is(Form::OrderedSet) => self.aggregate_call(&call),
            None if is(Form::Window) => Err(SqlState::WINDOWING.error(format!("{} needs an OVER clause", call.name))),
            None if call.is_plain() && call.name == "make_interval" => self.make_interval(&call.arguments, &named),
            None if call.is_plain() => self.scalar_call(&call),
            None => {
                Err(SqlState::UNKNOWN_FUNCTION.error(format!("{} is not an aggregate that is supported", call.name)))
            }
        }
    }

    fn scalar_call(&mut self, call: &Call) -> Result<Typed> {
        if call.name == "grouping" {
            return self.grouping(&call.arguments);
        }
        let mut arguments = self.expressions(call.arguments.iter().copied())?;
        match (call.name.as_str(), &arguments[..]) {
            ("coalesce", _) => self.skipping_subqueries(Typed::coalesce(arguments)?),
            ("nullif", [value, other]) => null_if(value, other),
            ("greatest", [_, ..]) => extreme(">", arguments),
            ("least", [_, ..]) => extreme("<", arguments),
            ("date", [_]) => arguments.remove(0).cast(Type::Date),
            ("now" | "transaction_timestamp", []) => self.clock("current_timestamp"),
            // PostgreSQL also has one for network addresses.
            ("trunc", [value]) if value.kind().is_none() => {
                Err(SqlState::AMBIGUOUS_FUNCTION.error("trunc(unknown) is not unique; add a cast"))
            }
            (name, []) if let Some(fact) = self.fact(name) => Ok(fact),
            ("random", []) => {
                self.repeatable = false;
                let draw = || Ok((RandomState::new().hash_one(()) >> 11) as f64 / (1u64 << 53) as f64);
                Ok(Typed::compute(RANDOM, draw, arguments))
            }
            ("to_char", [time, template]) if matches!(time.kind(), Some(Type::TimestampTz | Type::Date)) => {
                self.names_zone |= template.text().is_none_or(|template| template.to_lowercase().contains("tz"));
                Typed::call("to_char", Form::Function, arguments)
            }
            (name, _)
                if let Some(function) = self.context.catalog.and_then(|it| it.function(name, arguments.len())) =>
            {
                let (name, parameters, result, kernel) = function;
                let arguments = arguments.into_iter().zip(parameters).map(|(value, kind)| value.coerce(kind));
                let value = Typed::compute_as(name, kernel, result.data_type(), arguments.collect::<Result<_>>()?);
                Ok(value
                    .declared_as(matches!(name, "pg_get_userbyid" | "pg_encoding_to_char").then_some(Declared::Name)))
            }
            (name, _) => Typed::call(name, Form::Function, arguments),
        }
    }

    /// One of the functions that describe the server.
    fn fact(&self, name: &str) -> Option<Typed> {
        let (_, text) = self.context.facts.iter().find(|(known, _)| *known == name)?;
        Some(Typed::constant(*text).declared_as((name != "version").then_some(Declared::Name)))
    }

    fn clock(&mut self, name: &str) -> Result<Typed> {
        let kind = match name {
            "current_timestamp" => Type::TimestampTz,
            "localtimestamp" => Type::Timestamp,
            "current_date" => Type::Date,
            "localtime" => Type::Time,
            _ => return Err(SqlState::UNKNOWN_FUNCTION.error(format!("{name} is not supported here"))),
        };
        self.repeatable = false;
        Typed::constant(ScalarValue::TimestampMicrosecond(Some(self.context.now.0), Some("+00:00".into()))).cast(kind)
    }

    /// The one function whose arguments have names and defaults.
    fn make_interval(&mut self, positional: &[&Expr], named: &[(String, &Expr)]) -> Result<Typed> {
        const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let mut arguments: Vec<_> = positional.iter().copied().map(Some).collect();
        arguments.resize(arguments.len().max(NAMES.len()), None);
        for (name, value) in named {
            let position = NAMES.iter().position(|known| known == name);
            if position.is_none_or(|position| arguments[position].replace(value).is_some()) {
                return Err(SqlState::UNKNOWN_FUNCTION.error(format!("make_interval has no further argument {name}")));
            }
        }
        let arguments = arguments.into_iter().map(|it| it.map_or(Ok(Typed::constant(0)), |it| self.expression(it)));
        Typed::call("make_interval", Form::Function, arguments.collect::<Result<_>>()?)
    }
}

impl Call<'_> {
    /// Whether it has nothing that only an aggregate can have.
    pub fn is_plain(&self) -> bool {
        !self.star && !self.distinct && self.order.is_empty() && self.within_group.is_empty() && self.filter.is_none()
    }
}

/// The result has the type that `=` takes on its left. PostgreSQL compares integers, and dates and times, as they are.
fn null_if(value: &Typed, other: &Typed) -> Result<Typed> {
    let (_, mut sides) = Signatures::admitted().resolve("=", Form::Operator, vec![value.copy()?, other.clone()])?;
    let result = match sides[0].kind() {
        Some(Type::Integer | Type::BigInt | Type::Timestamp | Type::TimestampTz) if value.kind().is_some() => {
            value.clone()
        }
        _ => sides[0].clone(),
    };
    // A `varchar` has no `=` of its own.
    let declared = result.declared.filter(|declared| !matches!(declared, Declared::Varchar(_)));
    let equal = test("=", sides.remove(0), sides.remove(0))?;
    Ok(Typed::choose(vec![(equal, Typed::unknown(None))], result)?.declared_as(declared))
}

/// The first value that no other beats by `comparison`. `NULL`s are ignored.
fn extreme(comparison: &str, values: Vec<Typed>) -> Result<Typed> {
    let mut values = Typed::unify(values)?;
    let last = values.pop().expect("there is an argument");
    let branches = values.iter().enumerate().map(|(index, value)| {
        let mut later = values[index + 1..].iter().chain([&last]);
        let wins = later.try_fold(value.copy()?.expr.is_not_null(), |wins, other| {
            test(comparison, other.copy()?, value.clone()).map(|beaten| wins.and(beaten.is_not_true()))
        });
        Ok((wins?, value.clone()))
    });
    Typed::choose(branches.collect::<Result<_>>()?, last.clone())
}
