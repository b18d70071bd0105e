//! Which columns of a plan can be `NULL`.

use weir_dialect::Formula;

use crate::operators::{Function, Operator};
use crate::plan::Plan;

impl Plan {
    /// For each column of each node: false only if it is never `NULL`.
    pub fn nullable_columns(&self) -> Vec<Vec<bool>> {
        let mut all: Vec<Vec<bool>> = Vec::new();
        for node in &self.nodes {
            let (input, columns) = (|number: usize| &all[node.inputs[number]], 0..node.types.len());
            let of = |value: &Formula| value.may_be_null(input(0));
            let own = match &*node.operator {
                Operator::Source(source) => source.columns.iter().map(|column| !column.not_null).collect(),
                Operator::Constant { .. } => vec![true; columns.len()],
                Operator::Gate(_)
                | Operator::Inherited(_)
                | Operator::Latest(_)
                | Operator::Filter(_)
                | Operator::Threshold(_) => input(0).clone(),
                Operator::Rank(_) => [input(0), &[false][..]].concat(),
                Operator::Project(values) => values.iter().map(of).collect(),
                Operator::Union => columns.map(|column| node.inputs.iter().any(|&it| all[it][column])).collect(),
                Operator::Join(join) => {
                    (0..2).flat_map(|side| input(side).iter().map(move |&it| it || join.pads[1 - side])).collect()
                }
                Operator::Aggregate(aggregate) => {
                    let results = aggregate.calls.iter().zip(aggregate.arguments()).map(|(call, argument)| {
                        !matches!(call.function, Function::Count | Function::CountToOne)
                            && (aggregate.keys().is_empty() || of(argument))
                    });
                    aggregate.keys().iter().map(of).chain(results).collect()
                }
            };
            all.push(own);
        }
        all
    }
}
