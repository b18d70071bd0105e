//! Importing what another cluster has exported.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};

use super::Import;
use crate::stored::{Entry, Origin};
use crate::time::Past;

impl Import {
    /// Refuses an export that the job would misread, and decides where each source carries on.
    ///
    /// A source that is the very one which the savepoint has read carries on at the savepoint's offsets. Any other is
    /// read from its beginning. That counts twice whatever it has in common with the old one, so it is refused unless
    /// somebody has said that it `is_new_input`.
    pub async fn carry_on_from(&self, origin: &Origin, is_new_input: bool) -> Result<()> {
        let origin = &origin.apart_from(&self.context.environment.meta.cluster().log_id());
        let layout = self.dataflow.layout(&self.context.environment);
        let past = Past { clock: &origin.clock, former_sources: &origin.former_sources };
        origin.layout.admit(past, &layout, &BTreeSet::new()).context(
            "this program cannot carry on from the savepoint, so import with the one that took it, and then upgrade",
        )?;
        self.is_foreign.set(origin.layout.program != layout.program);
        self.start.borrow_mut().clock = origin.clock.restaged(&origin.layout.stages, &layout.stages);
        // Only an identity can show that a source which comes back here is the one that was dropped there.
        let known = origin.former_sources.clone().into_iter().filter(|(_, former)| former.identity.is_some());
        self.start.borrow_mut().former_sources = known.collect();
        let was_read = |name: &String| origin.offsets.contains_key(name) || origin.former_sources.contains_key(name);
        for (name, source) in self.dataflow.outline.sources.iter().filter(|(name, _)| was_read(name)) {
            let identity = source.identity().await.with_context(|| format!("cannot open the source `{name}`"))?;
            let mut start = self.start.borrow_mut();
            if start.former_offsets(name, &identity).is_some() {
                continue;
            }
            // An input that is said to be new must stay this one, too.
            start.identities.extend(identity.clone().map(|identity| (name.clone(), identity)));
            if identity.is_some() && origin.identities.get(name) == identity.as_ref() {
                start.offsets.insert(name.clone(), origin.offsets[name].clone());
                start.fingerprints.insert(name.clone(), origin.fingerprints.get(name).cloned().unwrap_or_default());
            } else {
                start.former_sources.remove(name);
                ensure!(
                    is_new_input,
                    "the source `{name}` is not the one that the savepoint has read, so the job would read it from its \
                     beginning. If it will get no record that the savepoint has counted, say so with --new-input"
                );
            }
        }
        Ok(())
    }

    /// Adds an exported entry to the state `name`, if its key is in this share.
    pub fn load(&self, name: &str, entry: Entry<'_>) -> Result<()> {
        let state = self.dataflow.states.get(name).with_context(|| format!("the job has no state called `{name}`"))?;
        // The first checkpoint counts as this program's own, so no worker will check it.
        if self.is_foreign.get() {
            state.contents().check_entry(entry).with_context(|| format!("this program cannot import `{name}`"))?;
        }
        state.contents().load(entry)
    }
}

impl Origin {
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
