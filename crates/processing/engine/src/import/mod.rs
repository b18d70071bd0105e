//! Starting a job from state that was built outside it.
//!
//! The keys are cut into any number of shares, which are built side by side, each by its own session. [`publish`] then
//! makes them the checkpoint of epoch 0, in one command. Until then nothing references what was written, so an import
//! that fails or is interrupted leaves nothing behind, and can simply be run again.
//!
//! Several computers can each build a *part*: a run of shares, which [`stage`] keeps safe. Once all are in,
//! [`join_parts`] makes them the checkpoint, again in one command.

mod exported;
mod publishing;

use std::any::{Any, type_name};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use weir_catalog::job::ImportPart;
use weir_state::{AddedFields, ArchiveOptions, BulkWriter, Holds, Key, Residency};

pub use self::exported::Consent;
pub(crate) use self::publishing::await_import;
pub use self::publishing::{announce, join_parts, publish, stage};
use crate::checkpoint::Manifest;
use crate::dataflow::{Cold, Context, Dataflow, Imported, SavedState, Values, save};
use crate::protocol::WorkerIndex;
use crate::{Data, Environment, Job};

/// Past this many runs, puts wait for compaction, or the job would start with an archive that is slow to search.
const MOST_RUNS: usize = 32;
const COMPACTION_POLL: Duration = Duration::from_millis(20);

/// One share of a job's first state, while it is being built.
///
/// The function that fills it is called once for each share. It should skip the keys that it does not [own](Self::owns).
pub struct Import {
    context: Rc<Context>,
    dataflow: Dataflow,
    progress: Box<dyn Fn(f64)>,
    /// The names of the archives in use.
    opened: RefCell<BTreeSet<String>>,
    /// For each archive in use, whether compaction has fallen behind.
    backlogs: RefCell<Vec<Box<dyn Fn() -> bool>>>,
    holds: RefCell<Holds>,
    /// The offsets of the sources that do not start at their beginning, and the clock.
    start: RefCell<Manifest>,
    /// Whether it gets entries that another program has saved.
    is_foreign: Cell<bool>,
    /// For each state of an export, the fields that its values lack.
    added_fields: RefCell<BTreeMap<String, AddedFields>>,
    imported: RefCell<Imported>,
}

/// A share that is durable, for as long as the [`Holds`] that came with it are kept. It may be sent to another thread.
pub struct BuiltShare(Manifest);

impl Import {
    /// Whether `key` is in this share.
    pub fn owns(&self, key: &impl Key) -> bool {
        self.context.tokens.contains(key.token(&self.context.tokenizer))
    }

    /// The job's [`State`](crate::State) that is called `operator/name`, or its broadcast table of that name.
    ///
    /// Fill a broadcast table whole, in every share.
    pub fn state<K: Key, V: Data>(&self, name: &str) -> Result<ImportedState<K, V>> {
        let values: Rc<Values<K, V>> = self.find(name, "a table", type_name::<(K, V)>())?;
        anyhow::ensure!(values.pages.usage().absent_bytes == 0, "open `{name}` before loading any exported entry");
        values.pages.set_residency(Residency::Always);
        Ok(ImportedState(values))
    }

    /// The job's [`Archive`](crate::Archive) that is called `operator/name`, to be filled in any order.
    pub fn archive<K: Key, V: Data>(&self, name: &str) -> Result<ImportedArchive<K, V>> {
        let cold = self.find_archive::<K, V>(name)?;
        let watched = cold.clone();
        self.backlogs.borrow_mut().push(Box::new(move || {
            let usage = watched.archive.borrow().usage();
            usage.runs > MOST_RUNS && usage.is_compacting
        }));
        Ok(ImportedArchive(cold))
    }

    /// Fills the archive called `operator/name` with the `slots` of those of `keys` that are in this share, and
    /// reports its own progress. This is several times faster than puts, since nothing is written twice.
    ///
    /// # Panics
    /// If a key has a slot twice.
    pub async fn fill_archive<K: Key, V: Data, Slots: IntoIterator<Item = (u64, V)>>(
        &self,
        name: &str,
        keys: impl IntoIterator<Item = K>,
        mut slots: impl FnMut(&K) -> Slots,
    ) -> Result<()> {
        let (Context { storage, tokenizer, .. }, cold) = (&*self.context, self.find_archive::<K, V>(name)?);
        let mut keys: Vec<_> =
            keys.into_iter().filter(|key| self.owns(key)).map(|key| (key.token(tokenizer), key)).collect();
        keys.sort_unstable();
        keys.dedup();
        let mut writer = BulkWriter::new(storage, self.context.tokens.hull(), cold.options);
        for (done, (_, key)) in keys.iter().enumerate() {
            writer.add(key, slots(key)).await;
            (self.progress)(done as f64 / keys.len() as f64);
        }
        let written = writer.finish().await;
        cold.reopen(unlimited(cold.options), [&written.manifest]);
        self.holds.borrow_mut().add(&written.holds);
        Ok(())
    }

    /// Reports the `fraction` of the input that has been read, and waits for the store to keep up.
    ///
    /// Call it every few thousand rows: nothing is written in between.
    pub async fn advance(&self, fraction: f64) {
        let host = &self.context.environment.host;
        (self.progress)(fraction);
        host.yield_now().await;
        for pages in self.dataflow.states.values().filter_map(|state| state.pages()) {
            // The budget remembers a failure until the share is finished.
            _ = pages.make_room().await;
        }
        for room in self.dataflow.states.values().filter_map(|state| state.congestion()) {
            room.await;
        }
        while self.backlogs.borrow().iter().any(|is_behind| is_behind()) {
            host.sleep(COMPACTION_POLL).await;
        }
    }

    fn find_archive<K: Key, V: Data>(&self, name: &str) -> Result<Rc<Cold<K, V>>> {
        let cold: Rc<Cold<K, V>> = self.find(name, "an archive", type_name::<(K, V)>())?;
        anyhow::ensure!(self.opened.borrow_mut().insert(name.to_owned()), "the import opens `{name}` twice");
        cold.reopen(unlimited(cold.options), []);
        Ok(cold)
    }

    fn find<T: Any>(&self, name: &str, kind: &str, types: &str) -> Result<Rc<T>> {
        let state = self.dataflow.states.get(name).with_context(|| {
            let names: Vec<_> = self.dataflow.states.keys().map(|name| format!("`{name}`")).collect();
            format!("the job has no state called `{name}`, only {}", names.join(", "))
        })?;
        self.imported.borrow_mut().states.insert(name.to_owned());
        let state: Rc<dyn Any> = state.clone();
        state.downcast().ok().with_context(|| format!("the job's `{name}` is not {kind} of {types}"))
    }
}

/// With no job running, compaction has nothing to make way for.
fn unlimited(options: ArchiveOptions) -> ArchiveOptions {
    ArchiveOptions { compaction_bytes_per_second: u64::MAX, ..options }
}

/// A table that is being imported.
pub struct ImportedState<K, V>(Rc<Values<K, V>>);

impl<K: Key, V> ImportedState<K, V> {
    /// Sets the value of `key`, which must be in the share, and returns the one before.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if self.0.pages.has_large_page() {
            self.0.pages.split_large();
        }
        self.0.table.borrow_mut().insert(key, value)
    }
}

/// An archive that is being imported.
pub struct ImportedArchive<K, V>(Rc<Cold<K, V>>);

impl<K: Key, V: Data> ImportedArchive<K, V> {
    /// Sets the value of `key`, which must be in the share, at `slot`.
    pub fn put(&mut self, key: &K, slot: u64, value: &V) {
        self.0.archive.borrow_mut().put(key, slot, value);
    }
}

/// The shares that make up `part`, or else the whole, if it is cut into `pieces`: each as a number, and out of how many.
///
/// A part has the same keys for any number of pieces, so each computer may choose its own.
pub fn shares_of(part: Option<ImportPart>, pieces: usize) -> impl Iterator<Item = (usize, usize)> {
    let (index, parts) = part.map_or((0, 1), |part| (part.index as usize, part.plan.parts as usize));
    (0..pieces).map(move |piece| (index * pieces + piece, parts * pieces))
}

/// Builds share number `share` of `shares` with `fill`, and tells `progress` what fraction is done.
pub async fn build_share(
    environment: &Environment,
    job: &Job,
    (share, shares): (usize, usize),
    progress: impl Fn(f64) + 'static,
    fill: impl AsyncFnOnce(&Import) -> Result<()>,
) -> Result<(BuiltShare, Holds)> {
    let context = Context::new(environment, WorkerIndex(share), crate::Owners::equal(shares));
    let shares_of_a_worker = shares.div_ceil(environment.settings.workers.max(1));
    context.budget.limit_to(environment.settings.memory_budget as usize / shares_of_a_worker);
    let (dataflow, (opened, backlogs, holds, start, is_foreign, added_fields, imported)) =
        (job.instantiate(&context)?, Default::default());
    let import = Import {
        context,
        dataflow,
        progress: Box::new(progress),
        opened,
        backlogs,
        holds,
        start,
        is_foreign,
        added_fields,
        imported,
    };
    fill(&import).await?;

    import.context.budget.balance()?;
    for pages in import.dataflow.states.values().filter_map(|state| state.pages()) {
        pages.settle().await?;
    }
    import.dataflow.states.values().for_each(|state| state.freeze());
    let SavedState { parts, mut holds, .. } = save(&import.context, &import.dataflow.states, None).await?;
    holds.add(&import.holds.borrow());
    (import.progress)(1.0);
    import.imported.borrow().note_in(&mut import.start.borrow_mut());
    let manifest = Manifest { state: parts, layout: import.dataflow.layout(environment), ..import.start.take() };
    Ok((BuiltShare(manifest), holds))
}
