//! Calls of aggregates.

use std::sync::Arc;

use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::logical_plan::Aggregate;
use datafusion::logical_expr::{AggregateUDF, Expr as Planned, LogicalPlan};
use sqlparser::ast::Expr;

use super::call::Call;
use super::plan::{Ordered, has_sort, named, refuse_same_draw};
use super::shared::depends_on_order;
use super::{Allowed, Binder, refuse_if};
use crate::aggregate::{self, Arrangement, Choice, LISTED, Reducer};
use crate::error::{Result, SqlError, SqlState, unsupported};
use crate::signatures::{Form, Implementation, Signatures};
use crate::typed::Typed;

#[derive(Clone)]
pub(super) struct AggregateCall {
    pub function: Aggregator,
    pub arguments: Vec<Typed>,
    /// The column that will hold its result.
    pub output: Typed,
}

#[derive(Clone, PartialEq)]
pub(super) enum Aggregator {
    Function {
        function: Arc<AggregateUDF>,
        distinct: bool,
        needs_order: bool,
    },
    /// `GROUPING(…)`: a bit for each argument that the row's grouping set leaves out.
    Grouping,
}

impl AggregateCall {
    pub fn counts(&self) -> bool {
        matches!(&self.function, Aggregator::Function { function, .. } if function.name() == "count")
    }

    pub fn depends_on_order(&self) -> bool {
        let types = self.arguments.iter().map(|argument| &argument.data_type);
        matches!(&self.function, Aggregator::Function { function, .. } if depends_on_order(function.name(), types))
    }
}

impl Binder<'_> {
    pub(super) fn aggregate_call(&mut self, call: &Call) -> Result<Typed> {
        let (function, arguments, result) =
            self.allowing_only_scalars(|binder| binder.before_grouping(|it| it.aggregate(call)))?;
        refuse_same_draw(&arguments, self.level.aggregates.iter().flat_map(|known| &known.arguments))?;
        let is_outer = |it: &Typed| it.expr.exists(|part| Ok(matches!(part, Planned::Placeholder(_)))).unwrap_or(true);
        let is_own = arguments.iter().any(|it| it.expr.any_column_refs()) || !arguments.iter().any(is_outer);
        refuse_if(!is_own, "an aggregate of an outer query's columns")?;
        let picked = arguments.first().filter(|_| !call.within_group.is_empty() || call.name == "array_agg");
        let declared = picked.and_then(|value| value.declared?.without_modifier());
        Ok(self.note_aggregate(&call.name, function, arguments, &result).declared_as(declared))
    }

    pub(super) fn grouping(&mut self, keys: &[&Expr]) -> Result<Typed> {
        refuse_if(!(1..32).contains(&keys.len()), "GROUPING with so many arguments")?;
        let keys = self.allowing_only_scalars(|binder| binder.expressions(keys.iter().copied()))?;
        Ok(self.note_aggregate("grouping", Aggregator::Grouping, keys, &DataType::Int32))
    }

    /// Binds the arguments of an aggregate.
    fn allowing_only_scalars<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.level.allowed < Allowed::Aggregates {
            return Err(misplaced_aggregate());
        }
        self.allowing(Allowed::Scalars, bind)
    }

    fn note_aggregate(&mut self, name: &str, function: Aggregator, arguments: Vec<Typed>, result: &DataType) -> Typed {
        let known =
            self.level.aggregates.iter().find(|known| known.function == function && known.arguments == arguments);
        if let Some(known) = known {
            return known.output.clone();
        }
        let output = self.new_column(name, result);
        self.level.aggregates.push_mut(AggregateCall { function, arguments, output }).output.clone()
    }

    /// The function that computes `call`, its arguments, and the type of its result.
    pub(super) fn aggregate(&mut self, call: &Call) -> Result<(Aggregator, Vec<Typed>, DataType)> {
        let (form, order) = match call.within_group {
            [] => (Form::Aggregate, call.order),
            [_] if call.order.is_empty() && !call.distinct => (Form::OrderedSet, call.within_group),
            _ => return Err(SqlState::SYNTAX.error("WITHIN GROUP takes one column, and no DISTINCT")),
        };
        let mut arguments = self.expressions(call.arguments.iter().copied())?;
        let order = order.iter().map(|item| Ordered::new(self.expression(&item.expr)?, item));
        let mut order = order.collect::<Result<Vec<_>>>()?;
        match form {
            Form::OrderedSet => arguments.insert(0, self.expression(&call.within_group[0].expr)?),
            _ if call.star && call.name == "count" && !call.distinct => arguments.push(Typed::constant(1i64)),
            _ => {}
        }
        // PostgreSQL also has an overload for an array of percentiles.
        let is_quoted = |it: &Typed| it.kind().is_none();
        refuse_if(
            form == Form::OrderedSet && arguments.iter().any(is_quoted),
            "WITHIN GROUP with an argument of no type",
        )?;
        if let ("count", [value]) = (call.name.as_str(), &mut arguments[..])
            && value.is_held_as_text()
        {
            *value = match call.distinct {
                true => value.clone().key(),
                false => Typed::constant(true).only_if(value.expr.clone().is_not_null())?,
            };
        }
        let (name, reducer, result, piece) =
            match LISTED.into_iter().find(|name| *name == call.name && form == Form::Aggregate) {
                Some(name) => {
                    let (piece, reducer, result) = aggregate::listed(name, &arguments)?;
                    (name, reducer, result.kind.data_type(), Some(piece.declared_as(result.declared)))
                }
                None => {
                    let signature;
                    (signature, arguments) = Signatures::admitted().resolve(&call.name, form, arguments)?;
                    let Implementation::Aggregate(choice) = signature.implementation else {
                        unreachable!("it is an aggregate")
                    };
                    let (reducer, result) = choice(&arguments[0].data_type);
                    (signature.name, reducer, result, None)
                }
            };
        if form == Form::OrderedSet {
            order[0].value = arguments[0].clone();
            arguments[1..].iter().try_for_each(check_fraction)?;
        }
        if call.distinct {
            if order.iter().any(|item| !arguments.contains(&item.value)) {
                let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
                return Err(SqlState::INVALID_REFERENCE.error(message));
            }
            order.extend(
                arguments.iter().map(|value| Ordered { value: value.clone(), options: SortOptions::new(false, false) }),
            );
        }
        if let Some(piece) = piece {
            arguments = vec![piece];
        }
        let (is_native, needs_order) =
            (matches!(reducer, Reducer::Native(_)), matches!(reducer, Reducer::Sorted(_)) && order.is_empty());
        let distinct = call.distinct && call.name == "count";
        if is_native {
            order.clear();
        }
        if distinct {
            arguments[0] = arguments[0].clone().key();
        }
        let arrangement =
            Arrangement { keys: order.iter().map(|item| item.options).collect(), distinct: call.distinct };
        for item in order {
            arguments.push(item.value.copy()?.key());
        }
        if let Some(filter) = call.filter {
            let filter = Typed::boolean(self.condition(filter)?);
            let filtered = arguments.into_iter().map(|it| self.skipping_subqueries(it.only_if(filter.copy()?.expr)?));
            arguments = filtered.collect::<Result<_>>()?;
        }
        let counts_bytes = distinct && matches!(arguments[0].data_type, DataType::Utf8 | DataType::Binary);
        let reducer = if counts_bytes { Reducer::DistinctCount } else { reducer };
        let function = reducer.into_function(name, result.clone(), arrangement);
        Ok((Aggregator::Function { function, distinct, needs_order }, arguments, result))
    }

    /// Counts the rows in which `value` is not `NULL`.
    pub(super) fn count(&mut self, value: Typed) -> AggregateCall {
        self.helper("count", aggregate::count, value)
    }

    /// Picks one of a group's values.
    pub(super) fn any_of(&mut self, value: Typed) -> AggregateCall {
        self.helper("any_value", aggregate::extreme::<0>, value)
    }

    fn helper(&mut self, name: &'static str, choice: Choice, value: Typed) -> AggregateCall {
        let (reducer, result) = choice(&value.data_type);
        let output = self.new_column(name, &result);
        let function = reducer.into_function(name, result, Arrangement::default());
        AggregateCall {
            function: Aggregator::Function { function, distinct: false, needs_order: false },
            arguments: vec![value],
            output,
        }
    }

    /// Groups by `values`, and gives the columns that hold them afterwards.
    pub(super) fn group(
        &mut self,
        plan: LogicalPlan,
        mut values: Vec<Typed>,
        mut calls: Vec<AggregateCall>,
    ) -> Result<(LogicalPlan, Vec<Typed>)> {
        let plan = self.extend(plan, &mut values)?;
        let keys: Vec<_> = values.iter().cloned().map(Typed::key).collect();
        let mut pick = |it: &Typed| calls.push_mut(self.any_of(it.clone())).output.clone().declared_as(it.declared);
        let picked: Vec<_> = values.iter().zip(&keys).map(|(value, key)| (value != key).then(|| pick(value))).collect();
        let (plan, keys) = self.group_by_bits(plan, keys, calls)?;
        Ok((plan, picked.into_iter().zip(keys).map(|(picked, key)| picked.unwrap_or(key)).collect()))
    }

    /// The same, where only values with the same bits are equal.
    pub(super) fn group_by_bits(
        &mut self,
        plan: LogicalPlan,
        mut keys: Vec<Typed>,
        mut calls: Vec<AggregateCall>,
    ) -> Result<(LogicalPlan, Vec<Typed>)> {
        if keys.is_empty() && calls.is_empty() {
            calls.push(self.count(Typed::constant(1i64)));
        }
        let computed = calls.iter_mut().flat_map(|call| &mut call.arguments).filter(|it| !it.is_constant());
        let plan = self.extend(plan, keys.iter_mut().chain(computed))?;
        let is_sorted = has_sort(&plan)?;
        let calls = calls.into_iter().map(|call| match call.function {
            Aggregator::Function { needs_order: true, .. } if is_sorted => Err(unsupported(
                "string_agg, array_agg or json_agg of a sorted subquery, without an ORDER BY of its own,",
            )),
            Aggregator::Function { function, distinct, .. } => {
                let arguments = call.arguments.into_iter().map(|argument| argument.expr).collect();
                let function = AggregateFunction::new_udf(function, arguments, distinct, None, Vec::new(), None);
                Ok(named(Planned::AggregateFunction(function), &call.output))
            }
            Aggregator::Grouping => Err(unsupported("GROUPING in this place")),
        });
        let distinct = (0..keys.len())
            .filter(|index| !keys[..*index].contains(&keys[*index]))
            .map(|index| keys[index].expr.clone());
        Ok((
            LogicalPlan::Aggregate(Aggregate::try_new(plan.into(), distinct.collect(), calls.collect::<Result<_>>()?)?),
            keys,
        ))
    }
}

pub(super) fn misplaced_aggregate() -> SqlError {
    SqlState::GROUPING.error("aggregate and window functions are not allowed here")
}

fn check_fraction(fraction: &Typed) -> Result<()> {
    match fraction.value::<f64>() {
        Some(0.0..=1.0) => Ok(()),
        Some(_) => Err(SqlState::OUT_OF_RANGE.error("a percentile must be between 0 and 1")),
        None => Err(unsupported("a percentile that is not a constant")),
    }
}
