//! Follows watermarks through a plan, to find the state that no later record can reach.
//!
//! A column *has a frontier* if it is never `NULL`, and no change of a later epoch has a lower value there. So a row that
//! is below one of its frontiers is final.

use datafusion::arrow::datatypes::DataType;
use weir_dialect::Formula;

use crate::clocks::{Clock, Deadline, Frontier};
use crate::operators::{Join, Operator};
use crate::plan::{Node, fingerprint};

/// Views that unite views with themselves could double them each time. Beyond this, a frontier is forgotten.
const MOST_TERMS: usize = 1000;

/// That of each column of a node, if it has one.
#[derive(Clone)]
pub(super) struct Frontiers(Vec<Option<Frontier>>);

impl Frontiers {
    pub fn of(node: &Node, inputs: &[&Frontiers]) -> Frontiers {
        let columns = 0..node.types.len();
        let mut own = match &*node.operator {
            Operator::Source(source) if let Some(watermark) = &source.watermark => {
                let term = || (Clock::Watermark(node.id), Formula::column(0, &node.types[watermark.column]));
                columns.map(|column| (column == watermark.column).then(|| Frontier(vec![term()]))).collect()
            }
            Operator::Filter(_) | Operator::Inherited(_) => inputs[0].0.clone(),
            // What it still holds back is below none of its deadlines, but may be below any other frontier.
            Operator::Gate(_) if !node.deadlines.iter().any(Deadline::reads_now) => {
                let is_timed = |column: &usize| node.deadlines.iter().any(|it| it.value.as_column() == Some(*column));
                columns.map(|column| inputs[0].0[column].clone().filter(|_| is_timed(&column))).collect()
            }
            Operator::Project(values) => values.iter().map(|value| inputs[0].of_value(value)).collect(),
            Operator::Union => columns.map(|column| least(inputs.iter().map(|it| it.0[column].clone()))).collect(),
            Operator::Aggregate(aggregate) => aggregate.keys().iter().map(|key| inputs[0].of_value(key)).collect(),
            Operator::Rank(rank) => {
                let is_key = |column: &usize| rank.partition().iter().any(|key| key.as_column() == Some(*column));
                columns.map(|column| inputs[0].0.get(column).cloned().flatten().filter(|_| is_key(&column))).collect()
            }
            Operator::Join(join) => Self::joined(join, &node.deadlines, inputs),
            _ => Vec::new(),
        };
        own.resize(node.types.len(), None);
        Frontiers(own)
    }

    /// A pair changes with a row of the column's own side, or with one of the other, which matches no row that is due.
    fn joined(join: &Join, deadlines: &[Deadline], inputs: &[&Frontiers]) -> Vec<Option<Frontier>> {
        let of_column = |side: usize, column: usize| {
            let by_other = deadlines.iter().filter(|it| it.input == side).find_map(|it| {
                it.value.undone().filter(|(own, _)| *own == column).and_then(|(_, back)| it.frontier.through(&back))
            });
            least([inputs[side].0[column].clone(), by_other].into_iter()).filter(|_| !join.pads[1 - side])
        };
        (0..2).flat_map(|side| (0..join.widths[side]).map(move |column| of_column(side, column))).collect()
    }

    /// When a row with these `types` is final: one for each column that has a frontier.
    pub fn deadlines(&self, types: &[DataType]) -> Vec<Deadline> {
        let columns = self.0.iter().zip(types).enumerate();
        columns
            .filter_map(|(at, (it, kind))| Some(Deadline::below(it.clone()?, 0, Formula::column(at, kind))))
            .collect()
    }

    fn of_value(&self, value: &Formula) -> Option<Frontier> {
        self.0[*value.columns().first()?].as_ref()?.through(value)
    }
}

/// When `operator`, whose output has these `types`, may free what it keeps of a key or a row.
pub(super) fn deadlines_of(operator: &Operator, types: &[DataType], inputs: &[&Frontiers]) -> Vec<Deadline> {
    let of_keys = |keys: &[Formula]| {
        Frontiers(keys.iter().map(|key| inputs[0].of_value(key)).collect())
            .deadlines(&crate::expressions::types_of(keys))
    };
    match operator {
        _ if inputs.iter().all(|it| it.0.iter().all(Option::is_none)) => Vec::new(),
        Operator::Aggregate(aggregate) => of_keys(aggregate.keys()),
        Operator::Rank(rank) => of_keys(rank.partition()),
        Operator::Join(join) => {
            let deadline = |(side, own, others): (usize, Formula, Formula)| {
                let frontier = inputs[1 - side].of_value(&others).filter(|_| own.data_type() == others.data_type())?;
                Some(Deadline::below(frontier, side, own))
            };
            least_partners(join, types).into_iter().filter_map(deadline).collect()
        }
        _ => Vec::new(),
    }
}

/// A side, a value of its rows, and one of the other side's rows that is no greater in any pair.
fn least_partners(join: &Join, types: &[DataType]) -> Vec<(usize, Formula, Formula)> {
    let keys = |side: usize| join.keys[side].iter().cloned();
    let of_side = |side| keys(side).zip(keys(1 - side)).map(move |(own, others)| (side, own, others));
    let place = |column: usize| column.checked_sub(join.widths[0]).map_or((0, column), |column| (1, column));
    let within = Vec::from_iter(types.iter().enumerate().map(|(at, kind)| Formula::column(place(at).1, kind)));
    let side_of = |value: &Formula| {
        let side = place(*value.columns().first()?).0;
        value.columns().iter().all(|&it| place(it).0 == side).then_some((side, value.over(&within).ok()?))
    };
    let compared = join.condition.iter().flat_map(Formula::inequalities).filter_map(|[greater, lesser]| {
        let ((side, own), (other, others)) = side_of(&greater).zip(side_of(&lesser))?;
        (side != other).then_some((side, own, others))
    });
    (0..2).flat_map(of_side).chain(compared).collect()
}

fn least(all: impl Iterator<Item = Option<Frontier>>) -> Option<Frontier> {
    let mut terms = Vec::from_iter(all.collect::<Option<Vec<_>>>()?.into_iter().flat_map(|it| it.0));
    terms.sort_by_cached_key(fingerprint);
    terms.dedup_by_key(|term| fingerprint(term));
    (terms.len() <= MOST_TERMS).then_some(Frontier(terms))
}
