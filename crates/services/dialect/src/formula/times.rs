//! What a formula says of the order of times.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, TimestampMicrosecondArray};
use datafusion::arrow::datatypes::DataType;

use super::{Formula, Step, StoredType};
use crate::types::Interval;

/// Each template for `to_char` that begins this one writes times in their order.
const SORTING_TEMPLATE: &str = "YYYY-MM-DD HH24:MI:SS";

impl Formula {
    /// The one that copies a column of this type.
    pub fn column(number: usize, kind: &DataType) -> Formula {
        vec![Step::Column(number, StoredType(kind.clone()))].try_into().expect("it has no operands")
    }

    /// The only column that it reads, if a later time there never gives it a lower value. A copy counts, of any type.
    pub fn rises_with(&self) -> Option<usize> {
        rises(&self.steps).then(|| self.columns[0])
    }

    /// Its value when its only column is a timestamp, so many `micros` after 1970. `None` if that fails.
    pub fn at(&self, micros: i64) -> Option<ArrayRef> {
        let time =
            TimestampMicrosecondArray::from(vec![micros]).with_data_type(self.schema.field(0).data_type().clone());
        self.evaluate(&vec![Arc::new(time) as ArrayRef; self.columns[0] + 1], 1).ok()
    }

    /// If it moves a column by a fixed length or copies it: that column, and the formula that moves column 0 back.
    pub fn undone(&self) -> Option<(usize, Formula)> {
        let back = match &self.steps[..] {
            [Step::Column(_, kind)] => vec![Step::Column(0, kind.clone())],
            [Step::Column(_, kind), length, Step::Call(sign, 2, result)]
                if kind == result && matches!(&**sign, "+" | "-") =>
            {
                let opposite = if sign == "+" { "-" } else { "+" };
                vec![Step::Column(0, kind.clone()), length.clone(), Step::Call(opposite.into(), 2, result.clone())]
            }
            _ => return None,
        };
        self.rises_with().zip(back.try_into().ok())
    }

    /// Its parts that give the start of a window.
    pub fn bins(&self) -> Vec<Formula> {
        let (mut pending, mut bins) = (vec![&self.steps[..]], Vec::new());
        while let Some(steps) = pending.pop() {
            if matches!(&steps[steps.len() - 1], Step::Call(name, ..) if name == "date_bin") {
                bins.push(steps.to_vec().try_into().expect("it is a part of a formula"));
            }
            pending.extend(operands_of(steps));
        }
        bins
    }

    /// The length of its windows in microseconds, if it is one of the [bins](Formula::bins) of a formula that rises.
    pub fn stride(&self) -> Option<i128> {
        let Step::Constant(Some(length), _) = &self.steps[0] else { return None };
        Interval::parse(length).ok().map(|it| it.span())
    }

    /// Pairs of values of which the first is at least the second, wherever this condition is true.
    pub fn inequalities(&self) -> Vec<[Formula; 2]> {
        let (mut pending, mut pairs) = (vec![&self.steps[..]], Vec::new());
        while let Some(steps) = pending.pop() {
            match (&steps[steps.len() - 1], &operands_of(steps)[..]) {
                (Step::Operator(name), &[left, right]) => {
                    pending.extend([right, left].into_iter().filter(|_| name == "AND"));
                    pairs.extend(matches!(&**name, ">" | ">=" | "=").then_some([left, right]));
                    pairs.extend(matches!(&**name, "<" | "<=" | "=").then_some([right, left]));
                }
                (Step::Case(1), &[guard, rest, [Step::Constant(Some(otherwise), _)]]) if otherwise == "f" => {
                    pending.extend([rest, guard]);
                }
                _ => {}
            }
        }
        let formula = |steps: &[Step]| steps.to_vec().try_into().expect("it is a part of a formula");
        pairs.into_iter().map(|pair| pair.map(formula)).collect()
    }
}

/// Those of the last of `steps`.
fn operands_of(steps: &[Step]) -> Vec<&[Step]> {
    let mut starts = Vec::new();
    for (at, step) in steps[..steps.len() - 1].iter().enumerate() {
        let first = starts.split_off(starts.len() - step.operands()).first().copied();
        starts.push(first.unwrap_or(at));
    }
    starts.push(steps.len() - 1);
    starts.array_windows().map(|&[start, end]| &steps[start..end]).collect()
}

/// Time zones are left out, since their clocks go back. So are months, since 30 and 31 January lead to one day.
fn rises(steps: &[Step]) -> bool {
    let is_time = |kind: &StoredType| matches!(kind.0, DataType::Timestamp(..) | DataType::Date32);
    let (name, result) = match &steps[steps.len() - 1] {
        Step::Column(..) => return true,
        Step::Call(name, _, result) => (name.as_str(), result),
        _ => return false,
    };
    let time = match (name, &operands_of(steps)[..]) {
        ("date" | "::date" | "::timestamp" | "::timestamptz", &[time])
        | ("date_trunc", &[[Step::Constant(Some(_), _)], time])
        | ("date_bin", &[[Step::Constant(Some(_), _)], time, [Step::Constant(Some(_), _)]]) => time,
        ("+" | "-", &[time, [Step::Constant(Some(length), kind)]])
        | ("+", &[[Step::Constant(Some(length), kind)], time])
            if is_time(result) && is_fixed(length, kind) =>
        {
            time
        }
        ("to_char", &[time, [Step::Constant(Some(template), _)]]) => {
            let rest = SORTING_TEMPLATE.strip_prefix(template.as_str());
            if !rest.is_some_and(|rest| rest.is_empty() || rest.starts_with(['-', ' ', ':'])) {
                return false;
            }
            time
        }
        _ => return false,
    };
    matches!(&time[time.len() - 1], Step::Column(_, kind) | Step::Call(_, _, kind) if is_time(kind)) && rises(time)
}

fn is_fixed(length: &str, kind: &StoredType) -> bool {
    kind.0 == DataType::Int32 || Interval::parse(length).is_ok_and(|it| it.months == 0)
}
