//! Importing what another cluster has exported.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use weir_catalog::log::TakeLogTime;
use weir_catalog::plan::ReadPlan;
use weir_runtime::version::ClusterVersion;

use super::Import;
use crate::dataflow::{Imported, add_fields};
use crate::resuming::excused_ends;
use crate::stored::{Entry, Origin};
use crate::time::{Past, ReadingClock};

/// What an operator has said of an import, which Weir cannot see for itself. By default, nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Consent {
    /// A source that is not the savepoint's own will get no record that the savepoint has counted.
    pub is_new_input: bool,
    /// Whatever the old input has beyond the savepoint may be left behind.
    pub allows_incomplete: bool,
    /// Tables with a key may begin without their old rows.
    pub allows_empty_tables: bool,
}

impl Import {
    /// Refuses an export that the job would misread, and decides where each source carries on.
    ///
    /// A source that is the very one which the savepoint has read carries on at the savepoint's offsets. Any other is
    /// read from its beginning. That counts twice whatever it has in common with the old one, and never counts what
    /// the old one has beyond the savepoint. So each needs the operator's `consent`, as does a table that loses its rows.
    pub async fn carry_on_from(&self, origin: &Origin, consent: Consent) -> Result<()> {
        let origin = &origin.apart_from(&self.context.environment.meta.cluster().log_id());
        let layout = self.dataflow.layout(&self.context.environment);
        let past = Past { clock: &origin.clock, former_sources: &origin.former_sources };
        origin.layout.admit(past, &layout, &BTreeSet::new()).context(
            "this program cannot carry on from the savepoint, so import with the one that took it, and then upgrade",
        )?;
        self.is_foreign.set(origin.layout.program != layout.program);
        let added = |name: &String| (name.clone(), origin.layout.added_fields(&layout, name));
        self.added_fields.replace(layout.states.keys().map(added).collect());
        self.start.borrow_mut().clock = origin.clock.restaged(&origin.layout.stages, &layout.stages);
        // Only an identity can show that a source which comes back here is the one that was dropped there.
        let known = origin.former_sources.clone().into_iter().filter(|(_, former)| former.identity.is_some());
        self.start.borrow_mut().former_sources = known.collect();
        let was_read = |name: &String| origin.offsets.contains_key(name) || origin.former_sources.contains_key(name);
        for (name, source) in self.dataflow.outline.sources.iter().filter(|(name, _)| was_read(name)) {
            let identity = source.identity().await.with_context(|| format!("cannot open the source `{name}`"))?;
            let timed = || self.dataflow.timed_sources.iter().filter(|times| times.is_of(name));
            let is_same = identity.is_some() && origin.identities.get(name) == identity.as_ref();
            let mut start = self.start.borrow_mut();
            if start.former_offsets(name, &identity).is_some() {
                continue;
            }
            // An input that is said to be new must stay this one, too.
            start.identities.extend(identity.clone().map(|identity| (name.clone(), identity)));
            if is_same {
                start.offsets.insert(name.clone(), origin.offsets[name].clone());
                start.fingerprints.insert(name.clone(), origin.fingerprints.get(name).cloned().unwrap_or_default());
                start.excuse(name, excused_ends(&origin.identities, name));
                timed().for_each(|times| times.carry_on(origin.offsets[name].keys().copied()));
            } else {
                start.former_sources.remove(name);
                ensure!(
                    consent.is_new_input,
                    "the source `{name}` is not the one that the savepoint has read, so the job would read it from its \
                     beginning. If it will get no record that the savepoint has counted, say so with --new-input"
                );
                if !consent.allows_incomplete {
                    origin.check_complete(name)?;
                }
            }
        }
        // The savepoint has counted nothing of these, so only another input would leave their records behind.
        let falls_short = |name: &String| !was_read(name) && origin.incomplete.iter().any(|all| all.contains_key(name));
        for (name, source) in self.dataflow.outline.sources.iter().filter(|(name, _)| falls_short(name)) {
            let identity = source.identity().await.with_context(|| format!("cannot open the source `{name}`"))?;
            if !consent.allows_incomplete && (identity.is_none() || origin.identities.get(name) != identity.as_ref()) {
                origin.check_complete(name)?;
            }
        }
        let emptied =
            self.dataflow.unrestated_tables().into_iter().filter(|table| origin.layout.tables.contains_key(*table));
        let emptied = Vec::from_iter(emptied.map(|table| format!("`{table}`"))).join(" and ");
        ensure!(
            emptied.is_empty() || consent.allows_empty_tables,
            "{emptied} could begin empty, and lack every key that does not change again. Have the job call `restate` on \
             the state that stands for those rows, in the last operator with state before each such table, once for each \
             output that leads there, or \
             write them with `write_history_to` if no state does. To go on as it is, say so with --allow-empty-tables"
        );
        self.imported.replace(Imported { is_move: true, states: self.dataflow.outline.states.clone() });
        self.note_times().await
    }

    /// Finds out from when the horizons of imported ids run. Each source's records are compared by its own time.
    async fn note_times(&self) -> Result<()> {
        let meta = &self.context.environment.meta;
        for (name, input) in self.dataflow.inputs.iter().filter(|(_, input)| input.gives_append_times()) {
            let identity = self.dataflow.outline.sources[&**name].identity().await?;
            let now_ms = if input.is_timed_by_reading() {
                ReadingClock::ask(meta).await
            } else if identity == Some(meta.cluster().log_id()) {
                ensure!(
                    meta.query(ReadPlan).await.version >= ClusterVersion::SECOND,
                    "run `weir raise-version` first, or repeats could count twice"
                );
                meta.execute(TakeLogTime).await
            } else {
                continue;
            };
            self.context.imported_at_ms.borrow_mut().insert(name.to_string(), now_ms);
        }
        Ok(())
    }

    /// Adds an exported entry to the state `name`, if its key is in this share.
    pub fn load(&self, name: &str, entry: Entry<'_>) -> Result<()> {
        let state = self.dataflow.states.get(name).with_context(|| format!("the job has no state called `{name}`"))?;
        let (contents, added) = (state.contents(), self.added_fields.borrow().get(name).cloned().unwrap_or_default());
        // The first checkpoint counts as this program's own, so no worker will check it.
        if self.is_foreign.get() {
            added
                .without(|| contents.check_entry(entry))
                .with_context(|| format!("this program cannot import `{name}`"))?;
        }
        if !self.imported.borrow().states.contains(name) {
            self.imported.borrow_mut().states.insert(name.to_owned());
        }
        add_fields(contents, entry, &added, &mut |entry| contents.load(entry))
    }
}

impl Origin {
    /// Refuses to leave the input of the source `name` behind, unless the savepoint is known to have counted all of it.
    fn check_complete(&self, name: &str) -> Result<()> {
        match self.incomplete.as_ref().map(|shortfalls| shortfalls.get(name)) {
            Some(None) => Ok(()),
            Some(Some(shortfall)) => bail!(
                "the export is not complete, so acknowledged records could be left behind: {shortfall}. If they will be \
                 sent again, or do not matter, say so with --allow-incomplete"
            ),
            None => bail!(
                "an earlier release made this export, so it does not say whether it has counted all of `{name}`. If it \
                 was made with --complete, add --allow-incomplete. If not, export it again"
            ),
        }
    }

    /// A cluster that can still import has a new log, even if it was founded from the description of the one that took
    /// the savepoint, and so has its id. No offset of the savepoint points into that log.
    fn apart_from(&self, own_log: &str) -> Origin {
        let mut origin = self.clone();
        let former = origin.former_sources.values_mut().filter_map(|former| former.identity.as_mut());
        for identity in origin.identities.values_mut().chain(former).filter(|identity| *identity == own_log) {
            identity.insert_str(0, "an earlier ");
        }
        origin
    }
}
