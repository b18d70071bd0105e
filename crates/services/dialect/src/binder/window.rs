//! Calls with `OVER`.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::logical_plan::Window;
use datafusion::logical_expr::{
    LogicalPlan, WindowFrame, WindowFrameBound as Bound, WindowFrameUnits as Units, WindowFunctionDefinition, cast,
};
use sqlparser::ast::{self, Ident, NamedWindowExpr, WindowSpec, WindowType};

use super::aggregate::{Aggregator, misplaced_aggregate};
use super::call::Call;
use super::names::identifier;
use super::plan::{Ordered, named, refuse_same_draw, sort_keys};
use super::{Allowed, Binder, refuse_if};
use crate::error::{Result, SqlError, SqlState, unsupported};
use crate::kernel::IntoKernel;
use crate::numeric::fixed::{self, Fixed};
use crate::resolve::common_type;
use crate::signatures::{Form, Implementation, Signatures};
use crate::typed::Typed;
use crate::types::{FIXED_DIGITS, Interval, Timestamp, TimestampTz, Type};

/// Offsets stay so far below the largest `bigint` that DataFusion can add a row's number to them.
const MAX_OFFSET: i64 = 1 << 60;

#[derive(Clone)]
pub(super) struct WindowCall {
    function: WindowFunctionDefinition,
    pub arguments: Vec<Typed>,
    partition: Vec<Typed>,
    order: Vec<Ordered>,
    frame: WindowFrame,
    /// The column that will hold its result.
    pub output: Typed,
}

impl WindowCall {
    /// Whether its result depends on the order of the rows, and it has none of its own.
    pub fn takes_order_of_input(&self) -> bool {
        let is_whole = self.frame.start_bound.is_unbounded() && self.frame.end_bound.is_unbounded();
        let is_total = is_whole && matches!(self.function, WindowFunctionDefinition::AggregateUDF(_));
        self.order.is_empty() && !is_total
    }

    pub fn values(&mut self) -> impl Iterator<Item = &mut Typed> {
        self.arguments.iter_mut().chain(&mut self.partition).chain(self.order.iter_mut().map(|item| &mut item.value))
    }

    fn sorts_like(&self, other: &Self) -> bool {
        self.partition == other.partition && self.order == other.order
    }
}

impl Binder<'_> {
    pub(super) fn window_call(&mut self, call: &Call, window: &WindowType) -> Result<Typed> {
        if self.level.allowed < Allowed::Windows {
            return Err(misplaced_aggregate());
        }
        refuse_if(
            call.distinct || !call.order.is_empty() || !call.within_group.is_empty(),
            "DISTINCT or ORDER BY in a call with OVER",
        )?;
        let window = match window {
            WindowType::WindowSpec(window) => self.complete_window(window, self.level.named_windows.len())?,
            WindowType::NamedWindow(name) => self.named_window(name, self.level.named_windows.len())?,
        };
        let (call, result) = self.allowing(Allowed::Aggregates, |binder| {
            let (function, arguments, result) = binder.window_function(call)?;
            let open: Vec<_> = binder.parameters.iter().map(|kind| kind.get().is_none()).collect();
            let partition =
                binder.expressions(&window.partition_by)?.into_iter().map(Typed::settled).collect::<Result<_>>()?;
            let order = window.order_by.iter().map(|item| Ordered::new(binder.expression(&item.expr)?, item));
            let mut order = order.collect::<Result<Vec<_>>>()?;
            // PostgreSQL comes to a window last, so any other use of a parameter decides its type.
            for (index, kind) in
                binder.parameters.iter().enumerate().filter(|(index, _)| open.get(*index) != Some(&false))
            {
                if let Some(kind) = kind.take() {
                    binder.parameters_in_windows.entry(index).or_insert(kind);
                }
            }
            let frame = binder.frame(window.window_frame.as_ref(), &mut order)?;
            let is_count = matches!(call.name.as_str(), "row_number" | "rank" | "dense_rank" | "ntile");
            let output = binder.new_column(&call.name, if is_count { &DataType::UInt64 } else { &result });
            Ok((WindowCall { function, arguments, partition, order, frame, output }, result))
        })?;
        refuse_same_draw(&call.arguments, self.level.windows.iter().flat_map(|known| &known.arguments))?;
        let is_same = |known: &&WindowCall| {
            known.sorts_like(&call)
                && (&known.function, &known.arguments, &known.frame) == (&call.function, &call.arguments, &call.frame)
        };
        let picks = matches!(call.function, WindowFunctionDefinition::WindowUDF(_));
        let declared = call.arguments.first().filter(|_| picks).and_then(|value| value.declared?.without_modifier());
        let output = match self.level.windows.iter().find(is_same) {
            Some(known) => known.output.clone(),
            None => self.level.windows.push_mut(call).output.clone(),
        };
        Ok(signed(output, result).declared_as(declared))
    }

    fn window_function(&mut self, call: &Call) -> Result<(WindowFunctionDefinition, Vec<Typed>, DataType)> {
        let table = Signatures::admitted();
        if table.named(&call.name).all(|signature| signature.form != Form::Window) {
            return match self.aggregate(call)? {
                (Aggregator::Function { function, needs_order: false, .. }, arguments, result) => {
                    Ok((function.into(), arguments, result))
                }
                _ => Err(unsupported(format_args!("{} with OVER", call.name))),
            };
        }
        refuse_if(!call.is_plain(), "this form of call")?;
        let arguments = self.expressions(call.arguments.iter().copied())?;
        refuse_if(
            call.name != "ntile" && arguments.first().is_some_and(|it| it.kind().is_none()),
            "a quoted constant here",
        )?;
        if let [value, _, default] = &arguments[..] {
            common_type([value.kind(), default.kind()].into_iter())?;
        }
        let (signature, mut arguments) = table.resolve(&call.name, Form::Window, arguments)?;
        let Implementation::Window(function) = signature.implementation else {
            unreachable!("it is a window function")
        };
        let result = match (signature.name, &mut arguments[..]) {
            ("ntile", [count]) => {
                *count = constant_count(count, 1, SqlState::INVALID_NTILE)?;
                signature.result.data_type()
            }
            (_, []) => signature.result.data_type(),
            (name, [value, rest @ ..]) => {
                if let [count, ..] = rest {
                    let least = if name == "nth_value" { 1 } else { -i32::MAX };
                    *count = constant_count(count, least, SqlState::INVALID_NTH_VALUE)?;
                }
                if let [_, default] = rest {
                    refuse_if(!default.is_constant(), "a default that is not a constant")?;
                    [*value, *default] =
                        Typed::unify(vec![value.clone(), default.clone()])?.try_into().expect("two went in");
                }
                value.data_type.clone()
            }
        };
        Ok((function().into(), arguments, result))
    }

    /// Looks among the first `visible` definitions of the `WINDOW` clause.
    fn named_window(&self, name: &Ident, visible: usize) -> Result<WindowSpec> {
        let (name, definitions) = (identifier(name)?, &self.level.named_windows);
        let mut found = (0..visible).filter(|index| identifier(&definitions[*index].0).is_ok_and(|it| it == name));
        match (found.next().map(|index| (index, &definitions[index].1)), found.next()) {
            (Some((index, NamedWindowExpr::WindowSpec(window))), None) => self.complete_window(window, index),
            _ => Err(SqlState::WINDOWING.error(format!("window \"{name}\" is not defined, or is defined twice"))),
        }
    }

    fn complete_window(&self, window: &WindowSpec, visible: usize) -> Result<WindowSpec> {
        let Some(name) = &window.window_name else { return Ok(window.clone()) };
        let base = self.named_window(name, visible)?;
        if !window.partition_by.is_empty()
            || base.window_frame.is_some()
            || !window.order_by.is_empty() && !base.order_by.is_empty()
        {
            return Err(SqlState::WINDOWING.error(format!("cannot override a clause of window {name}")));
        }
        let order_by = [&base.order_by[..], &window.order_by].concat();
        Ok(WindowSpec { order_by, window_frame: window.window_frame.clone(), ..base })
    }

    /// For a `RANGE` with an offset, also turns the one value of `order` into the integer that the offset counts.
    fn frame(&mut self, frame: Option<&ast::WindowFrame>, order: &mut [Ordered]) -> Result<WindowFrame> {
        use ast::WindowFrameBound::{CurrentRow, Following, Preceding};
        use ast::WindowFrameUnits::{Groups, Range, Rows};
        let (units, start, end) = match frame {
            Some(frame) => (frame.units, &frame.start_bound, frame.end_bound.as_ref().unwrap_or(&CurrentRow)),
            None => (Range, &Preceding(None), &CurrentRow),
        };
        let has_offset = [start, end].iter().any(|bound| matches!(bound, Preceding(Some(_)) | Following(Some(_))));
        match (start, end) {
            (Following(None), _)
            | (_, Preceding(None))
            | (CurrentRow, Preceding(_))
            | (Following(_), Preceding(_) | CurrentRow) => {
                return Err(SqlState::WINDOWING.error("the frame would end before it starts"));
            }
            _ if units == Groups && order.is_empty() || units == Range && has_offset && order.len() != 1 => {
                return Err(SqlState::WINDOWING
                    .error("GROUPS needs an ORDER BY, and a RANGE with an offset needs exactly one column"));
            }
            _ if units == Range && order.is_empty() => return Ok(WindowFrame::new(None)),
            _ => {}
        }
        let measured = (units == Range && has_offset).then(|| order[0].value.kind()).flatten();
        let mut bound = |bound: &ast::WindowFrameBound| {
            let (Preceding(offset) | Following(offset)) = bound else { return Ok(Bound::CurrentRow) };
            let offset = offset.as_ref().map(|offset| self.offset(offset, measured)).transpose()?;
            let offset = if measured.is_some() {
                ScalarValue::Decimal128(offset.map(i128::from), FIXED_DIGITS, 0)
            } else {
                ScalarValue::UInt64(offset.map(|it| it as u64))
            };
            Ok::<_, SqlError>(if matches!(bound, Preceding(_)) {
                Bound::Preceding(offset)
            } else {
                Bound::Following(offset)
            })
        };
        let (start, end) = (bound(start)?, bound(end)?);
        let is_backwards = match (&start, &end) {
            (Bound::Preceding(start), Bound::Preceding(end)) => !start.is_null() && start < end,
            (Bound::Following(start), Bound::Following(end)) => !end.is_null() && start > end,
            _ => false,
        };
        refuse_if(is_backwards, "a frame that ends before it starts")?;
        if let Some(kind) = measured {
            order[0].value = measure(order[0].value.clone(), kind, matches!(end, Bound::Preceding(_)))?;
        }
        // Without an offset, a RANGE is the same as GROUPS, which needs no arithmetic.
        let units = if units == Rows {
            Units::Rows
        } else if measured.is_some() {
            Units::Range
        } else {
            Units::Groups
        };
        Ok(WindowFrame::new_bounds(units, start, end))
    }

    /// In rows or groups, or else in the units that [`measure`] gives a value of type `measured`.
    fn offset(&mut self, offset: &ast::Expr, measured: Option<Type>) -> Result<i64> {
        let offset = self.lone_constant(offset)?;
        let offset = match measured {
            None | Some(Type::SmallInt | Type::Integer | Type::BigInt) => offset.coerce(Type::BigInt)?.value::<i64>(),
            Some(Type::Date | Type::Timestamp | Type::TimestampTz) => {
                let interval = offset.coerce(Type::Interval)?.value::<Interval>();
                refuse_if(interval.is_some_and(|it| it.months != 0), "a RANGE of months")?;
                let has_days = measured == Some(Type::TimestampTz) && interval.is_some_and(|it| it.days != 0);
                refuse_if(has_days && crate::ambient::zone().is_some(), "outside UTC, a RANGE of days")?;
                interval.and_then(|it| it.span().try_into().ok())
            }
            Some(kind) => return Err(unsupported(format_args!("a RANGE with an offset over {kind}"))),
        };
        refuse_if(offset > Some(MAX_OFFSET), "so large an offset")?;
        offset
            .filter(|offset| *offset >= 0)
            .ok_or_else(|| SqlState::INVALID_FRAME.error("an offset must not be negative or NULL"))
    }

    /// Numbers the rows that have equal `keys`, from 1, in `order`.
    pub(super) fn number_rows(
        &mut self,
        plan: LogicalPlan,
        keys: &[Typed],
        order: &[Ordered],
        name: &str,
    ) -> Result<(LogicalPlan, Typed)> {
        let output = self.new_column(name, &DataType::UInt64);
        let call = WindowCall {
            function: row_number_udwf().into(),
            arguments: Vec::new(),
            partition: keys.iter().map(Typed::copy).collect::<Result<_>>()?,
            order: order.into(),
            frame: WindowFrame::new(None),
            output: output.clone(),
        };
        Ok((self.plan_windows(plan, vec![call])?, signed(output, DataType::Int64)))
    }

    pub(super) fn plan_windows(&mut self, mut plan: LogicalPlan, mut calls: Vec<WindowCall>) -> Result<LogicalPlan> {
        while let Some(first) = calls.first().cloned() {
            // Calls that sort alike see tied rows in the same order.
            let mut alike: Vec<_> = calls.extract_if(.., |call| call.sorts_like(&first)).collect();
            let mut partition: Vec<_> = first.partition.into_iter().map(Typed::key).collect();
            let mut keys: Vec<_> = first.order.iter().map(|item| item.value.clone().key()).collect();
            let arguments = alike.iter_mut().flat_map(|call| call.arguments.iter_mut().enumerate());
            let computed = arguments
                .filter(|(index, it)| !it.is_constant() || *index == 0 && it.data_type != DataType::Int64)
                .map(|(_, it)| it);
            plan = self.extend(plan, partition.iter_mut().chain(&mut keys).chain(computed))?;
            let order = sort_keys(&first.order, keys);
            let functions = alike.into_iter().map(|call| {
                let mut function =
                    WindowFunction::new(call.function, call.arguments.into_iter().map(|it| it.expr).collect());
                function.params.partition_by = partition.iter().map(|key| key.expr.clone()).collect();
                (function.params.order_by, function.params.window_frame) = (order.clone(), call.frame);
                named(function.into(), &call.output)
            });
            plan = LogicalPlan::Window(Window::try_new(functions.collect(), plan.into())?);
        }
        Ok(plan)
    }
}

/// DataFusion counts rows without a sign.
fn signed(output: Typed, result: DataType) -> Typed {
    if output.data_type == result { output } else { Typed::new(cast(output.expr, result.clone()), result) }
}

fn constant_count(count: &Typed, least: i32, state: SqlState) -> Result<Typed> {
    match count.value::<i32>() {
        Some(count) if count >= least => Ok(Typed::constant(i64::from(count))),
        Some(_) if least > 0 => Err(state.error("the argument must be greater than zero")),
        _ => Err(unsupported("a window function's count that is not a constant")),
    }
}

/// An integer as it is, and a time in microseconds. It has 128 bits: a bound that overflowed would take in the `NULL`s.
///
/// The frame of a `NULL` includes all the other `NULL`s. If a frame `ends_early`, before its row, DataFusion does not wait
/// for them. It would also reverse a frame to reuse a sort, but cannot see the order of a computed column.
fn measure(value: Typed, kind: Type, ends_early: bool) -> Result<Typed> {
    let value = match kind {
        Type::TimestampTz => Typed::compute("moment_micros", |time: TimestampTz| Ok(time.0), vec![value]),
        Type::Date | Type::Timestamp => {
            Typed::compute("micros", |time: Timestamp| Ok(time.0), vec![value.cast(Type::Timestamp)?])
        }
        _ => value.cast(Type::BigInt)?,
    };
    let check = |value: Option<i64>, ends_early: bool| {
        refuse_if(ends_early && value.is_none(), "ordering by NULL, in a RANGE that ends with PRECEDING,")?;
        Ok(value.map(Fixed::from))
    };
    Ok(Typed::compute_as(
        "measure",
        check.into_kernel().2,
        fixed::data_type(0),
        vec![value, Typed::constant(ends_early)],
    ))
}
