//! What the directory of views says of their readers at cluster version 3.
//!
//! The console of that version's release sets a floor on any view that has no reader there. Later ones ask the plan.

use weir_views::{Plan, RelationKind};

/// A sink or a materialized view that reads the view `name`, in the words and by the rule of that release.
pub(crate) fn reader_at_version_3(plan: &Plan, name: &str) -> Option<String> {
    if let Some(sink) = plan.sinks.iter().find(|sink| sink.view == name) {
        return Some(format!("the sink to `{}`", sink.topic));
    }
    // A view that only repeats an earlier relation shares its node, whose readers count as that relation's.
    let view = plan.relation(name)?;
    let mut relations = plan.relations.iter().skip_while(|it| it.node != view.node);
    relations.next().filter(|first| first.name == name)?;
    let mut reads = vec![false; plan.nodes.len()];
    for (place, node) in plan.nodes.iter().enumerate() {
        reads[place] = place == view.node_for_readers() || node.inputs.iter().any(|&input| reads[input]);
    }
    let reader = relations.find(|it| it.kind == RelationKind::MaterializedView && reads[it.node])?;
    Some(format!("the view `{}`", reader.name))
}
