//! Calls that are written `name(…)`.

use std::hash::{BuildHasher, RandomState};

use datafusion::common::ScalarValue;
use sqlparser::ast::BinaryOperator::Assignment;
use sqlparser::ast::{
    self, DuplicateTreatment, Expr, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    OrderByExpr,
};

use super::condition::test;
use super::names::{identifier, name_in};
use super::{Binder, refuse_if};
use crate::aggregate::LISTED;
use crate::call::{NOW, RANDOM, VOLATILE};
use crate::catalog::{CatalogFunction, Stability};
use crate::error::{Result, SqlState, unsupported};
use crate::signatures::{Form, Signatures};
use crate::type_name::{Reg, TypeName};
use crate::typed::Typed;
use crate::types::{Declared, TimestampTz, Type};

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
            FunctionArguments::Subquery(query) if name == "array" => return self.array_subquery(query),
            FunctionArguments::Subquery(_) => return Err(unsupported(format_args!("{name}(SELECT …)"))),
        };
        let (mut arguments, mut named, mut star) = (Vec::new(), Vec::new(), false);
        for argument in &list.args {
            match argument {
                // The parser takes `name := value` for an operator.
                FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::BinaryOp { left, op: Assignment, right })) => {
                    match &**left {
                        Expr::Identifier(label) if name == "make_interval" => {
                            named.push((identifier(label)?, &**right))
                        }
                        _ => return Err(unsupported(format_args!("the argument {argument}"))),
                    }
                }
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
        if !LISTED.contains(&call.name.as_str()) && (!call.is_plain() || function.over.is_some()) {
            self.refuse_if_lacking(&call.name)?;
        }
        match &function.over {
            Some(window) => self.window_call(&call, window),
            None if is(Form::Aggregate) || is(Form::OrderedSet) || LISTED.contains(&call.name.as_str()) => {
                self.aggregate_call(&call)
            }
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
        } else if let Some(value) = self.foreign_call(call)? {
            return Ok(value);
        }
        // Its second argument is a keyword, and no column.
        refuse_if(call.name == "normalize", "normalize()")?;
        let arguments = self.expressions(call.arguments.iter().copied())?;
        match self.set_function(&call.name, &arguments)? {
            Some(lists) => self.listed_call(&call.name, lists),
            None => self.call_on(call, arguments),
        }
    }

    /// A function that gives one value, on arguments that are bound already.
    pub(super) fn call_on(&mut self, call: &Call, mut arguments: Vec<Typed>) -> Result<Typed> {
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
            ("pg_typeof", [value]) => {
                let name = value.type_name().map_or("unknown".into(), TypeName::name);
                TypeName { kind: Type::Oid, declared: Some(Declared::Reg(Reg::Type)) }
                    .cast(Typed::constant(format!("\"{name}\"")))
            }
            // They take a value of any type, as its text.
            ("quote_literal" | "quote_nullable", [_]) => {
                Typed::call(&call.name, Form::Function, vec![arguments.remove(0).cast(Type::Text)?])
            }
            (name, _) if let Some(value) = crate::array::function(name, &arguments)? => Ok(value),
            (name, _) if let Some(value) = crate::json::function(name, &arguments)? => Ok(value),
            (name, _) if let Some(value) = self.catalog_call(name, &arguments)? => Ok(value),
            (name, _) => self.refuse_if_lacking(name).and_then(|()| Typed::call(name, Form::Function, arguments)),
        }
    }

    /// Tells a function that only PostgreSQL has from one that nobody has.
    fn refuse_if_lacking(&self, name: &str) -> Result<()> {
        let is_lacking = Signatures::admitted().named(name).next().is_none()
            && self.context.catalog.as_ref().is_some_and(|catalog| catalog.is_postgresqls(name));
        if is_lacking { Err(unsupported(format_args!("this call of {name}"))) } else { Ok(()) }
    }

    /// `None` if the catalog has no such function.
    pub(super) fn catalog_call(&mut self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        let types: Vec<_> = arguments.iter().map(Typed::kind).collect();
        let Some(function) = self.context.catalog.clone().and_then(|it| it.function(name, &types)) else {
            return Ok(None);
        };
        let CatalogFunction { name, parameters, result, stability, body } = function;
        self.repeatable &= stability == Stability::Repeatable;
        let convert = |(value, parameter): (&Typed, TypeName)| match (value.kind(), parameter.declared) {
            (None | Some(Type::Text), Some(Declared::Reg(_))) => parameter.cast(value.clone()),
            _ => value.clone().coerce(parameter.kind),
        };
        let texts = arguments.iter().zip(parameters).map(|it| convert(it).map(Typed::stored));
        let texts = [Ok(Typed::constant(name))].into_iter().chain(texts).collect::<Result<_>>()?;
        let name = if stability == Stability::Volatile { VOLATILE } else { name };
        Ok(Some(result.restore(Typed::on_texts(
            name,
            move |texts: &[Option<&str>]| body(&texts[1..]),
            texts,
            Type::Text,
        ))))
    }

    /// One of the functions that describe the server.
    pub(super) fn fact(&self, name: &str) -> Option<Typed> {
        let (_, text) = self.context.facts.iter().find(|(known, _)| *known == name)?;
        Some(Typed::constant(*text).declared_as((name != "version").then_some(Declared::Name)))
    }

    fn clock(&mut self, name: &str) -> Result<Typed> {
        let kind = match name {
            "current_timestamp" => Type::TimestampTz,
            "localtimestamp" => Type::Timestamp,
            "current_date" => Type::Date,
            "localtime" => Type::Time,
            _ => return Err(unsupported(name)),
        };
        if self.context.is_job {
            return Typed::compute(NOW, || Err::<TimestampTz, _>(unsupported("now() here")), Vec::new()).cast(kind);
        }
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
    /// Of the function `name`, with nothing else.
    pub fn plain(name: &str) -> Self {
        Self {
            name: name.into(),
            arguments: Vec::new(),
            star: false,
            distinct: false,
            order: &[],
            within_group: &[],
            filter: None,
        }
    }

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
    // A `varchar` has no `=` of its own, nor has a `regclass`.
    let declared = result.declared.filter(|declared| !matches!(declared, Declared::Varchar(_) | Declared::Reg(_)));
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
