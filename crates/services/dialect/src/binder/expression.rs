//! Expressions. SQL's special forms become calls of the functions that PostgreSQL has for them.

use datafusion::logical_expr::Expr as Planned;
use sqlparser::ast::{
    self, BinaryOperator, CastKind, CeilFloorKind, DateTimeField, Expr, ExtractSyntax, UnaryOperator,
};

use super::condition::{Quantifier, is_distinct};
use super::constant::{number, signed_number};
use super::names::{identifier, name_in, trim_function};
use super::{Binder, precedence, refuse_if};
use crate::error::{Result, SqlState, unsupported};
use crate::signatures::Form;
use crate::type_name::TypeName;
use crate::typed::Typed;
use crate::types::{Declared, Type};

impl Binder<'_> {
    pub(super) fn expression(&mut self, expression: &Expr) -> Result<Typed> {
        precedence::check(expression)?;
        let value = self.value_of(expression)?;
        Ok(self.spelled(value, expression))
    }

    fn value_of(&mut self, expression: &Expr) -> Result<Typed> {
        match expression {
            Expr::Nested(inner) => self.expression(inner),
            Expr::Identifier(name)
                if name.quote_style.is_none() && name.value.eq_ignore_ascii_case("current_schema") =>
            {
                let public = || Typed::constant("public").declared_as(Some(Declared::Name));
                Ok(self.catalog_call("current_schema", &[])?.unwrap_or_else(public))
            }
            Expr::Identifier(name) if name.quote_style.is_none() && name.value.eq_ignore_ascii_case("current_role") => {
                self.fact("current_user").ok_or_else(|| unsupported("current_role"))
            }
            Expr::Identifier(name) => self.column(std::slice::from_ref(name)),
            Expr::CompoundIdentifier(parts) => self.column(parts),
            Expr::Value(value) => self.constant(&value.value),
            Expr::Interval(interval) => self.interval(interval),
            Expr::TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false })
                if value.clone().into_string().is_some() =>
            {
                TypeName::of(data_type)?.cast(self.constant(&value.value)?)
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type,
                array: false,
                format: None,
            } if let Some(value) = self.foreign_cast(expr, data_type)? => Ok(value),
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type,
                array: false,
                format: None,
            } => match (TypeName::of(data_type)?, &**expr) {
                (target, Expr::Array(array)) if array.named && target.element().is_some() => {
                    target.cast(self.array(&array.elem, target.element())?)
                }
                (target, _) => target.cast(self.expression(expr)?),
            },
            Expr::Array(array) if array.named => self.array(&array.elem, None),
            Expr::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            Expr::Collate { expr, collation } => {
                let is_plain = matches!(name_in("pg_catalog", collation)?.as_str(), "default" | "C" | "POSIX");
                let value = self.expression(expr)?;
                refuse_if(!is_plain || value.kind().is_some_and(|it| it != Type::Text), "this COLLATE").map(|()| value)
            }
            Expr::UnaryOp { .. } if let Some(text) = signed_number(expression) => number(&text),
            Expr::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Plus), expr } => {
                operator(&op.to_string(), vec![self.expression(expr)?])
            }
            Expr::BinaryOp { left, op, right } if !matches!(op, BinaryOperator::And | BinaryOperator::Or) => {
                match (&**left, &**right) {
                    (Expr::Tuple(left), Expr::Tuple(right)) => {
                        self.compare_rows(left, &op.to_string(), right).map(Typed::boolean)
                    }
                    _ => operator(&op.to_string(), vec![self.expression(left)?, self.expression(right)?]),
                }
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Expr::Function(function) => self.function(function),
            Expr::Subquery(query) => self.scalar_subquery(query),
            _ => match self.predicate(expression)? {
                Some(predicate) => Ok(Typed::boolean(predicate)),
                None => self.special_call(expression),
            },
        }
    }

    pub(super) fn expressions<'e>(&mut self, all: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<Typed>> {
        all.into_iter().map(|expression| self.expression(expression)).collect()
    }

    pub(super) fn condition(&mut self, expression: &Expr) -> Result<Planned> {
        Ok(self.expression(expression)?.coerce(Type::Boolean)?.expr)
    }

    /// The forms that always give a `boolean`. `None` if `expression` is not one of them.
    fn predicate(&mut self, expression: &Expr) -> Result<Option<Planned>> {
        let not_if =
            |negated: &bool, predicate: Planned| if *negated { Planned::Not(predicate.into()) } else { predicate };
        Ok(Some(match expression {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                self.condition(left)?.and(self.condition(right)?)
            }
            Expr::BinaryOp { left, op: BinaryOperator::Or, right } => self.condition(left)?.or(self.condition(right)?),
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => not_if(&true, self.condition(expr)?),
            Expr::IsNull(operand) => self.of_any_type(operand)?.is_null(),
            Expr::IsNotNull(operand) => self.of_any_type(operand)?.is_not_null(),
            Expr::IsUnknown(operand) => self.condition(operand)?.is_null(),
            Expr::IsNotUnknown(operand) => self.condition(operand)?.is_not_null(),
            Expr::IsTrue(operand) => self.condition(operand)?.is_true(),
            Expr::IsNotTrue(operand) => self.condition(operand)?.is_not_true(),
            Expr::IsFalse(operand) => self.condition(operand)?.is_false(),
            Expr::IsNotFalse(operand) => self.condition(operand)?.is_not_false(),
            Expr::IsDistinctFrom(left, right) => is_distinct(self.expression(left)?, self.expression(right)?, true)?,
            Expr::IsNotDistinctFrom(left, right) => {
                is_distinct(self.expression(left)?, self.expression(right)?, false)?
            }
            Expr::Between { expr, negated, low, high } => {
                let (value, low, high) = (self.expression(expr)?, self.expression(low)?, self.expression(high)?);
                let (above, below) = if *negated { ("<", ">") } else { (">=", "<=") };
                let (low, high) = (operator(above, vec![value.clone(), low])?, operator(below, vec![value, high])?);
                if *negated { low.expr.or(high.expr) } else { low.expr.and(high.expr) }
            }
            Expr::InList { expr, list, negated } => not_if(negated, self.in_list(expr, list)?),
            Expr::InSubquery { expr, subquery, negated } => {
                not_if(negated, self.quantified_subquery(expr, "=", Quantifier::Any, subquery)?)
            }
            Expr::AnyOp { left, compare_op, right, .. } => {
                self.quantified(left, &compare_op.to_string(), Quantifier::Any, right)?
            }
            Expr::AllOp { left, compare_op, right } => {
                self.quantified(left, &compare_op.to_string(), Quantifier::All, right)?
            }
            Expr::Exists { subquery, negated } => not_if(negated, self.exists(subquery)?),
            Expr::Like { negated, any: false, expr, pattern, escape_char } => {
                not_if(negated, self.matches("~~", expr, pattern, escape_char.as_ref())?)
            }
            Expr::ILike { negated, any: false, expr, pattern, escape_char } => {
                not_if(negated, self.matches("~~*", expr, pattern, escape_char.as_ref())?)
            }
            Expr::Like { negated, any: true, expr, pattern, escape_char: None } => {
                self.quantified(expr, if *negated { "!~~" } else { "~~" }, Quantifier::Any, pattern)?
            }
            Expr::ILike { negated, any: true, expr, pattern, escape_char: None } => {
                self.quantified(expr, if *negated { "!~~*" } else { "~~*" }, Quantifier::Any, pattern)?
            }
            Expr::SimilarTo { negated, expr, pattern, escape_char } => {
                not_if(negated, self.matches("~", expr, pattern, escape_char.as_ref())?)
            }
            _ => return Ok(None),
        }))
    }

    /// An expression in a place that gives a parameter no type.
    fn of_any_type(&mut self, expression: &Expr) -> Result<Planned> {
        let value = self.expression(expression)?;
        if value.inferred.is_some() {
            let message = format!("could not determine data type of parameter {expression}; add a cast");
            return Err(SqlState::UNKNOWN_TYPE_OF_PARAMETER.error(message));
        }
        Ok(value.settled()?.expr)
    }

    fn matches(
        &mut self,
        name: &str,
        text: &Expr,
        pattern: &Expr,
        escape: Option<&ast::ValueWithSpan>,
    ) -> Result<Planned> {
        let (text, mut pattern) = (self.expression(text)?, vec![self.expression(pattern)?]);
        pattern.extend(escape.map(|escape| self.constant(&escape.value)).transpose()?);
        let pattern = match (name, escape) {
            ("~", _) => Typed::call("similar_to_escape", Form::Function, pattern)?,
            (_, Some(_)) => Typed::call("like_escape", Form::Function, pattern)?,
            (_, None) => pattern.remove(0),
        };
        Ok(operator(name, vec![text, pattern])?.expr)
    }

    /// The functions that have a syntax of their own.
    fn special_call(&mut self, expression: &Expr) -> Result<Typed> {
        const PLAIN: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
        let (name, arguments) = match expression {
            Expr::AtTimeZone { timestamp, time_zone } => ("timezone", self.expressions([&**time_zone, timestamp])?),
            Expr::Extract { field, syntax: ExtractSyntax::From, expr } => {
                let field = match field {
                    DateTimeField::Custom(name) if name.quote_style == Some('\'') => name.value.clone(),
                    DateTimeField::Custom(name) => identifier(name)?,
                    field => field.to_string().to_lowercase(),
                };
                ("extract", vec![Typed::unknown(Some(&field)), self.expression(expr)?])
            }
            Expr::Ceil { expr, field } if *field == PLAIN => ("ceil", vec![self.expression(expr)?]),
            Expr::Floor { expr, field } if *field == PLAIN => ("floor", vec![self.expression(expr)?]),
            Expr::Position { expr, r#in } => ("position", self.expressions([&**r#in, expr])?),
            Expr::Substring { shorthand: true, special: false, .. } => {
                return Err(SqlState::SYNTAX.error("syntax error: substr takes commas; write substring(… FROM …)"));
            }
            Expr::Substring { expr, substring_from, substring_for, shorthand, .. } => {
                let mut arguments = self.expressions([&**expr].into_iter().chain(substring_from.as_deref()))?;
                if let Some(length) = substring_for {
                    let length = self.expression(length)?;
                    match substring_from {
                        Some(_) => arguments.push(length),
                        None => arguments.extend([Typed::constant(1), length.cast(Type::Integer)?]),
                    }
                }
                (if *shorthand { "substr" } else { "substring" }, arguments)
            }
            Expr::Trim { trim_where, trim_what, expr, trim_characters } => {
                let all = [&**expr].into_iter().chain(trim_what.as_deref()).chain(trim_characters.iter().flatten());
                (trim_function(trim_where.as_ref()), self.expressions(all)?)
            }
            Expr::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                let all = [&**expr, overlay_what, overlay_from].into_iter().chain(overlay_for.as_deref());
                ("overlay", self.expressions(all)?)
            }
            _ => return Err(unsupported(format_args!("the expression {expression}"))),
        };
        Typed::call(name, Form::Function, arguments)
    }

    fn case(&mut self, operand: Option<&Expr>, branches: &[ast::CaseWhen], otherwise: Option<&Expr>) -> Result<Typed> {
        let operand = operand.map(|operand| self.expression(operand)?.settled()).transpose()?;
        let branches = branches.iter().map(|branch| {
            let condition = match &operand {
                Some(operand) => operator("=", vec![operand.copy()?, self.expression(&branch.condition)?])?.expr,
                None => self.condition(&branch.condition)?,
            };
            Ok((condition, self.expression(&branch.result)?))
        });
        let branches = branches.collect::<Result<_>>()?;
        let otherwise = otherwise.map_or(Ok(Typed::unknown(None)), |it| self.expression(it))?;
        self.skipping_subqueries(Typed::choose(branches, otherwise)?)
    }
}

pub(super) fn operator(name: &str, mut operands: Vec<Typed>) -> Result<Typed> {
    if let [left, right] = &operands[..]
        && let Some(value) = crate::array::operator(name, left, right)?
    {
        return Ok(value);
    }
    // Text can be joined to a value of any type. A quoted constant beside a `bytea` or a `jsonb` is one too.
    let types: Vec<_> = operands.iter().map(Typed::kind).collect();
    let has_char = operands.iter().any(|operand| operand.declared == Some(Declared::Char));
    refuse_if(name == "||" && has_char, "|| with a \"char\" that is not cast to text")?;
    if name == "||"
        && (types.contains(&Some(Type::Text))
            || types.contains(&None) && !types.iter().any(|it| matches!(it, Some(Type::Bytes | Type::Jsonb))))
    {
        operands = operands.into_iter().map(|operand| operand.cast(Type::Text)).collect::<Result<_>>()?;
    }
    if let ([left, right], true) = (&operands[..], matches!(name, "=" | "<>" | "!=" | "<" | "<=" | ">" | ">=")) {
        operands = vec![left.clone().cut_beside(right)?, right.clone().cut_beside(left)?];
    }
    // PostgreSQL also has these for arrays, ranges and shapes.
    if matches!(name, "@>" | "<@" | "?|") && types == [None, None] {
        return Err(SqlState::AMBIGUOUS_FUNCTION.error(format!("operator {name} is not unique; add a cast")));
    }
    Typed::call(name, Form::Operator, operands)
}
