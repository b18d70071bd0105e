//! What an expression would be for the rows below a table's floor, of which nothing is known but that their time is lower.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{InList, ScalarFunction};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, Operator, binary_expr, lit};

/// A larger expression is forgotten. A chain of projections could double it with each step.
const MOST_PARTS: usize = 500;

/// What is known of one value, for all of those rows.
#[derive(Clone, Default)]
pub(super) struct Fact {
    pub form: Form,
    /// Whether a condition on the time has had a say in it.
    pub is_tested: bool,
}

/// Its expressions have only constants, and the columns of the plan with which the rows were last joined.
#[derive(Clone, Default)]
pub(super) enum Form {
    /// Any value, which does not depend on the time.
    #[default]
    Unrelated,
    /// Just this.
    Given(Expr),
    /// It never falls as the time rises, and so is at most this.
    Rising(Expr),
    /// It never rises with the time, and so is at least this.
    Falling(Expr),
    /// A truth value, which can be true only if the first is, and false only if the second is.
    Truth(Expr, Expr),
    /// Any value, which depends on the time.
    Derived,
}

impl Fact {
    pub fn of(form: Form) -> Fact {
        Fact { form, is_tested: false }
    }

    /// Of some value that is computed from `parts`.
    pub fn from_any<'a>(parts: impl IntoIterator<Item = &'a Fact> + Clone) -> Fact {
        let is_related = parts.clone().into_iter().any(Fact::is_related);
        let is_tested = parts.into_iter().any(|part| part.is_tested);
        Fact { form: if is_related { Form::Derived } else { Form::Unrelated }, is_tested }
    }

    pub fn is_related(&self) -> bool {
        self.is_tested || matches!(self.form, Form::Rising(_) | Form::Falling(_) | Form::Derived)
    }

    pub fn is_rising(&self) -> bool {
        matches!(self.form, Form::Rising(_))
    }

    /// Keeps only what holds whichever rows it is joined with.
    pub fn forget_partner(&mut self) {
        match &self.form {
            Form::Given(it) | Form::Rising(it) | Form::Falling(it) if !it.any_column_refs() => {}
            Form::Truth(yes, no) if !yes.any_column_refs() && !no.any_column_refs() => {}
            _ => *self = Fact::from_any([&*self]),
        }
    }

    /// As a condition: when it can be true, when it can be false, and whether it tests the time.
    pub fn truth(&self) -> (Expr, Expr, bool) {
        match &self.form {
            Form::Truth(yes, no) => (yes.clone(), no.clone(), self.is_tested),
            Form::Given(it) => (it.clone(), !it.clone(), self.is_tested),
            _ => (lit(true), lit(true), self.is_related()),
        }
    }
}

/// The facts of each column of a step's input.
pub(super) struct Facts<'a> {
    pub schema: &'a DFSchema,
    pub columns: &'a [Fact],
    pub session: &'a dyn Session,
}

impl Facts<'_> {
    pub fn of(&self, expr: &Expr) -> Fact {
        let mut parts = Vec::new();
        _ = expr.apply_children(|part| {
            parts.push(self.of(part));
            Ok(TreeNodeRecursion::Continue)
        });
        let is_tested = parts.iter().any(|part| part.is_tested);
        let fact = match (expr, &parts[..]) {
            (Expr::Column(column), _) => {
                let place = self.schema.maybe_index_of_column(column);
                return place.map(|place| self.columns[place].clone()).unwrap_or_default();
            }
            (Expr::Alias(_), [only]) => return only.clone(),
            _ if parts.iter().all(|part| matches!(part.form, Form::Given(_))) && is_plain(expr) => {
                Some(Fact { form: Form::Given(with_bounds(expr, &parts)), is_tested })
            }
            (Expr::ScalarFunction(call), _) if keeps_order(call, &parts) => {
                Some(Fact { form: Form::Rising(with_bounds(expr, &parts)), is_tested })
            }
            (Expr::ScalarFunction(call), _) if is_age(call, &parts) => {
                Some(Fact { form: Form::Falling(with_bounds(expr, &parts)), is_tested })
            }
            (Expr::Case(case @ Case { expr: None, .. }), _) => self.chosen(case, &parts),
            _ => truth_of(expr, &parts).map(|(yes, no, is_tested)| Fact { form: Form::Truth(yes, no), is_tested }),
        };
        fact.and_then(|fact| self.simplified(fact)).unwrap_or_else(|| {
            let any = Fact::from_any(&parts);
            let is_condition = expr.get_type(self.schema).is_ok_and(|it| it == DataType::Boolean);
            Fact { is_tested: any.is_tested || is_condition && any.is_related(), ..any }
        })
    }

    /// `parts` are each condition and its result, and then any last result.
    fn chosen(&self, case: &Case, parts: &[Fact]) -> Option<Fact> {
        let (branches, last) = parts.as_chunks::<2>();
        let last = last.first().cloned().unwrap_or(Fact::of(Form::Given(lit(ScalarValue::Null))));
        let is_tested = last.is_tested || branches.iter().any(|[when, _]| when.truth().2);
        let open = Vec::from_iter(branches.iter().filter(|[when, _]| !is_never(&self.folded(when.truth().0))));
        if open.is_empty() {
            return Some(Fact { is_tested, ..last });
        }
        // A bare comparison that can be neither false nor NULL is true.
        if let ([[when, then], ..], [(first, _), ..]) = (branches, &case.when_then_expr[..])
            && matches!(**first, Expr::BinaryExpr(BinaryExpr { op: Operator::Lt | Operator::LtEq, .. }))
            && when.truth().1 == lit(false)
            && when.truth().0 == lit(true)
        {
            return Some(Fact { is_tested: is_tested || then.is_tested, ..then.clone() });
        }
        // The dialect writes `AND` and `OR` so, if their second part could fail.
        let results = case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
        results.filter_map(|it| it.as_literal()).find(|it| matches!(it, ScalarValue::Boolean(_)))?;
        let (mut yes, mut no, mut is_tested) = (last.truth().0, last.truth().1, is_tested || last.truth().2);
        for [when, then] in open {
            let (when, (then_yes, then_no, is_then_tested)) = (when.truth().0, then.truth());
            (yes, no) = (either(both(when.clone(), then_yes), yes), either(both(when, then_no), no));
            is_tested |= is_then_tested;
        }
        Some(Fact { form: Form::Truth(yes, no), is_tested })
    }

    fn simplified(&self, Fact { form, is_tested }: Fact) -> Option<Fact> {
        let small = |expr: Expr| Some(self.folded(expr)).filter(|it| count_parts(it) <= MOST_PARTS);
        let form = match form {
            Form::Given(it) => Form::Given(small(it)?),
            Form::Rising(it) => Form::Rising(small(it)?),
            Form::Falling(it) => Form::Falling(small(it)?),
            Form::Truth(yes, no) => Form::Truth(small(yes).unwrap_or(lit(true)), small(no).unwrap_or(lit(true))),
            other => other,
        };
        Some(Fact { form, is_tested })
    }

    /// Its value, if it is a constant that does not fail.
    fn folded(&self, expr: Expr) -> Expr {
        let value = || -> Result<ScalarValue> {
            let one = RecordBatchOptions::new().with_row_count(Some(1));
            let row = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), Vec::new(), &one)?;
            let computed = self.session.create_physical_expr(expr.clone(), &DFSchema::empty())?;
            ScalarValue::try_from_array(&computed.evaluate(&row)?.into_array(1)?, 0)
        };
        if expr.as_literal().is_some() || expr.any_column_refs() {
            expr
        } else {
            value().map_or_else(|_| expr.clone(), lit)
        }
    }
}

/// Whether `condition` is a constant that is not true.
pub(super) fn is_never(condition: &Expr) -> bool {
    condition.as_literal().is_some_and(|it| *it != ScalarValue::Boolean(Some(true)))
}

fn both(one: Expr, other: Expr) -> Expr {
    match (one, other) {
        (one, other) if is_never(&one) || is_never(&other) => lit(false),
        (Expr::Literal(..), rest) | (rest, Expr::Literal(..)) => rest,
        (one, other) => one.and(other),
    }
}

fn either(one: Expr, other: Expr) -> Expr {
    match (one, other) {
        (never, rest) | (rest, never) if is_never(&never) => rest,
        (Expr::Literal(..), _) | (_, Expr::Literal(..)) => lit(true),
        (one, other) => one.or(other),
    }
}

fn count_parts(expr: &Expr) -> usize {
    let mut count = 0;
    _ = expr.apply(|_| {
        count += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    count
}

/// Whether its value follows from those of its parts in one row.
fn is_plain(expr: &Expr) -> bool {
    !expr.is_volatile_node()
        && !matches!(expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::GroupingSet(_))
}

/// `expr` of the values or the upper bounds of its `parts`.
fn with_bounds(expr: &Expr, parts: &[Fact]) -> Expr {
    let mut parts = parts.iter();
    let replace = |own: Expr| match parts.next().map(|part| &part.form) {
        Some(Form::Given(it) | Form::Rising(it) | Form::Falling(it)) => Ok(Transformed::yes(it.clone())),
        _ => Ok(Transformed::no(own)),
    };
    expr.clone().map_children(replace).expect("replacing does not fail").data
}

/// Whether one of its `arguments` rises with the time, and the result with that.
fn keeps_order(call: &ScalarFunction, arguments: &[Fact]) -> bool {
    let given = |fact: &Fact| if let Form::Given(it) = &fact.form { Some(it.clone()) } else { None };
    let Some(place) = arguments.iter().position(Fact::is_rising) else { return false };
    let others = Vec::from_iter(arguments.iter().filter_map(given));
    let first = others.first().and_then(Expr::as_literal);
    let is_positive = matches!(first, Some(ScalarValue::Int64(Some(1..)) | ScalarValue::Int32(Some(1..))));
    let field = first.and_then(|it| it.try_as_str().flatten()).unwrap_or_default();
    others.len() + 1 == arguments.len()
        && match call.name() {
            "date" | "timestamp" | "timestamptz" | "int4" | "int8" | "numeric" | "int8_numeric" | "float8" | "key" => {
                true
            }
            "floor" | "to_timestamp" => place == 0,
            "+" => true,
            "-" => place == 0 && arguments.len() > 1,
            "*" => is_positive,
            "/" => is_positive && place == 0,
            "date_trunc" | "date_bin" | "timezone" => place == 1,
            "extract" | "date_part" => ["epoch", "year"].iter().any(|it| field.eq_ignore_ascii_case(it)),
            _ => false,
        }
}

/// Whether it is a value minus the time, or the key of such.
fn is_age(call: &ScalarFunction, arguments: &[Fact]) -> bool {
    let forms = Vec::from_iter(arguments.iter().map(|it| &it.form));
    matches!((call.name(), &forms[..]), ("-", [Form::Given(_), Form::Rising(_)]) | ("key", [Form::Falling(_)]))
}

/// As [`Fact::truth`] gives it, if `expr` is a condition that is understood.
fn truth_of(expr: &Expr, parts: &[Fact]) -> Option<(Expr, Expr, bool)> {
    let always = || lit(true);
    Some(match (expr, parts) {
        (Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. }), [left, right]) => {
            let (left, right) = (left.truth(), right.truth());
            let is_tested = left.2 || right.2;
            match op {
                Operator::And => (both(left.0, right.0), either(left.1, right.1), is_tested),
                _ => (either(left.0, right.0), both(left.1, right.1), is_tested),
            }
        }
        (Expr::BinaryExpr(BinaryExpr { op, .. }), [left, right]) => match (&left.form, &right.form) {
            (Form::Rising(most), Form::Given(bound)) => compared(most, *op, bound)?,
            (Form::Given(bound), Form::Rising(most)) => compared(most, op.swap()?, bound)?,
            (Form::Given(bound), Form::Falling(least)) => compared(bound, *op, least)?,
            (Form::Falling(least), Form::Given(bound)) => compared(bound, op.swap()?, least)?,
            _ => return None,
        },
        (Expr::InList(InList { list, negated: false, .. }), [Fact { form: Form::Rising(most), .. }, ..]) => {
            let values = list.iter().map(Expr::as_literal).collect::<Option<Vec<_>>>()?;
            let least = values
                .into_iter()
                .filter(|it| !it.is_null())
                .reduce(|one, other| if other < one { other } else { one });
            compared(most, Operator::Eq, &lit(least?.clone()))?
        }
        // These name no time. A row whose time is NULL does not expire.
        (Expr::IsNull(_), [only]) if only.is_rising() => (lit(false), always(), only.is_tested),
        (Expr::IsNotNull(_), [only]) if only.is_rising() => (always(), lit(false), only.is_tested),
        (_, [only]) => {
            let (yes, no, is_tested) = only.truth();
            match expr {
                Expr::Not(_) => (no, yes, is_tested),
                Expr::IsTrue(_) => (yes, always(), is_tested),
                Expr::IsNotTrue(_) => (always(), yes, is_tested),
                Expr::IsFalse(_) => (no, always(), is_tested),
                // A bare comparison is NULL just where its bound is, and so is `yes`.
                Expr::IsNotFalse(inner) if is_comparison(inner) => (yes.is_not_false(), no, is_tested),
                Expr::IsNotFalse(_) => (always(), no, is_tested),
                _ => return None,
            }
        }
        _ => return None,
    })
}

fn is_comparison(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(BinaryExpr { op: Operator::Eq | Operator::Gt | Operator::GtEq, .. }))
}

/// The truth of comparing any value up to `most` with `bound`.
fn compared(most: &Expr, operator: Operator, bound: &Expr) -> Option<(Expr, Expr, bool)> {
    let reaches = |operator| binary_expr(most.clone(), operator, bound.clone());
    Some(match operator {
        Operator::Gt | Operator::GtEq => (reaches(operator), lit(true), true),
        Operator::Lt => (lit(true), reaches(Operator::GtEq), true),
        Operator::LtEq => (lit(true), reaches(Operator::Gt), true),
        Operator::Eq | Operator::IsNotDistinctFrom => (reaches(Operator::GtEq), lit(true), true),
        Operator::NotEq | Operator::IsDistinctFrom => (lit(true), reaches(Operator::GtEq), true),
        _ => return None,
    })
}
