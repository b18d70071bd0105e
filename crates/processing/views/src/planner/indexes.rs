//! `CREATE INDEX ON view`: a plain view that is computed once and whole, and whose state all of its readers share.
//!
//! Without one, each reader has a [lazy](super::lazy) copy of just what it needs, which may be of no use to the next.

use std::collections::BTreeSet;

use weir_dialect::{Result, SqlState};

use super::statements::Statement;
use super::{Planner, folded};

/// The view that `statement` gives an index, if it is such a statement and well formed.
pub(super) fn indexed_by(statement: &Statement) -> Option<String> {
    let is_index = statement.has(0, "create") && statement.has(1, "index") && statement.has(2, "on");
    Some(folded(&statement.word(3).filter(|_| is_index && statement.tokens.len() == 4)?))
}

impl Planner<'_> {
    /// The view's own statement has done the work, so that readers may come before the index.
    pub(super) fn index(&self, statement: &Statement) -> Result<()> {
        let refusal = |message: String| Err(SqlState::NOT_SUPPORTED.error(message));
        let Some(name) = indexed_by(statement) else {
            return refusal("cannot read this index. Write CREATE INDEX ON view, with no name and no columns".into());
        };
        match self.graph.plan.relation(&name).filter(|it| it.is_indexed) {
            None => refusal(format!("\"{name}\" is no plain view. Only those need an index, after their CREATE VIEW")),
            Some(view) if self.graph.plan.reads_the_log(view.node, |_| true) => refusal(format!(
                "an index cannot keep the rows of \"{name}\", which neither groups nor joins all of them for good. Make \
                 it a materialized view"
            )),
            Some(_) => Ok(()),
        }
    }

    /// A plain view that one of these `reads` leads to, and whose index would need no state that the job lacks.
    pub(super) fn free_index(&self, reads: &BTreeSet<String>) -> Option<String> {
        let (plan, running) = (&self.graph.plan, self.earlier.first()?);
        let (mut pending, mut seen) = (Vec::from_iter(reads), BTreeSet::new());
        let kept = BTreeSet::from_iter(running.nodes.iter().map(|node| node.id));
        while let Some(name) = pending.pop() {
            let Some(view) = self.fallible_view(name).filter(|_| seen.insert(name)) else { continue };
            if !plan.reads_the_log(plan.relation(name)?.node, |node| kept.contains(&node.id)) {
                return Some(name.clone());
            }
            pending.extend(&view.reads);
        }
        None
    }
}
