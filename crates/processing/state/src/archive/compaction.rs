//! Chooses runs to merge, and merges them in the background.
//!
//! Neighbouring runs with no token in common count as one *layer*, since a lookup tries only one of them. Layers of
//! like size are merged once there are [`FAN_IN`], so an entry is rewritten once for each eightfold growth. Beyond that,
//! the oldest layers are merged only if their [summaries](super::summary) show that much of them is dead.
//!
//! Only a merge that takes in the oldest layer drops deletes and expired entries. Any other could uncover an older value.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::TokenRange;
use weir_runtime::faults::{planted, reached};

use super::merge::Merge;
use super::position::{OwnedPosition, Position};
use super::run::Run;
use super::summary::{Summary, deadline_of_slot, replaced_share};
use super::tree::Tree;
use super::writer::{Caching, RunWriter};
use crate::{FileWriter, Haste, StateError};

/// Small merges go on while a large one takes its minutes.
pub const LANES: usize = 2;
const FAN_IN: usize = 8;
/// A lookup may ask every layer. From this many on, half as many of like size are merged.
const MANY_LAYERS: usize = 22;
/// Layers are merged once this share of their entries has been replaced or deleted, as when three have the same keys.
const MOST_REPLACED: f64 = 0.6;
const ENTRIES_BETWEEN_YIELDS: usize = 8192;
/// Output of this many parts has extents to itself, since it will outlive whatever would lie beside it.
const LONG_LIVED_PARTS: u64 = 16;
const RETRY_PAUSE: Duration = Duration::from_secs(5);

struct Plan {
    /// Oldest first.
    layers: Vec<Vec<Rc<Run>>>,
    includes_oldest: bool,
}

pub async fn run(tree: Rc<Tree>) {
    let short_lived: Rc<dyn FileWriter> = tree.storage.files.writer(Haste::Background).into();
    loop {
        // Waiting first leaves a restored worker to its catching up.
        tree.runs_changed.notified().await;
        drop_dead_runs(&tree);
        while let Some(plan) = plan(&tree) {
            let inputs = plan.layers.concat();
            inputs.iter().for_each(|run| run.is_being_merged.set(true));
            let is_large = bytes_of(&inputs) >= LONG_LIVED_PARTS * tree.options.part_bytes as u64;
            let file = if is_large { tree.storage.files.writer(Haste::Background).into() } else { short_lived.clone() };
            match merge(&tree, &plan, file).await {
                Ok(output) => replace(&tree, &inputs, output),
                Err(error) => {
                    tracing::warn!(%error, "compaction of archived state will be tried again");
                    tree.storage.host.sleep(RETRY_PAUSE).await;
                    inputs.iter().for_each(|run| run.is_being_merged.set(false));
                }
            }
        }
    }
}

/// The oldest runs need not be read if everything in them has expired.
fn drop_dead_runs(tree: &Tree) {
    let is_dead = |run: &&Rc<Run>| {
        !run.is_being_merged.get() && run.saved.directory.summary().is_some_and(|it| it.is_dead(tree.now.get()))
    };
    let dead = Vec::from_iter(tree.runs.borrow().iter().take_while(is_dead).cloned());
    if !dead.is_empty() {
        reached("archive-drops-a-run-unread");
        replace(tree, &dead, None);
    }
}

fn plan(tree: &Tree) -> Option<Plan> {
    let runs = tree.runs.borrow();
    let first_free = runs.iter().rposition(|run| run.is_being_merged.get()).map_or(0, |busy| busy + 1);
    let layers = layers(&runs[first_free..]);
    let sizes: Vec<u64> = layers.iter().map(|layer| bytes_of(layer)).collect();
    // Below this, a merge costs its round trips whatever its size.
    let least_bytes = tree.options.part_bytes as u64 / 32;
    let may_be_wasteful = first_free == 0 && sizes.iter().sum::<u64>() >= least_bytes.max(1);
    let wasteful = may_be_wasteful.then(|| wasteful_layers(tree, &layers, &sizes, least_bytes)).flatten();
    let chosen = wasteful.map(|count| 0..count).or_else(|| alike_layers(&sizes, least_bytes))?;
    Some(Plan { includes_oldest: first_free == 0 && chosen.start == 0, layers: layers[chosen].to_vec() })
}

/// The size of all layers but the oldest.
pub fn unmerged_bytes(runs: &[Rc<Run>]) -> u64 {
    layers(runs).iter().skip(1).map(|layer| bytes_of(layer)).sum()
}

pub fn layers(runs: &[Rc<Run>]) -> Vec<Vec<Rc<Run>>> {
    let mut layers: Vec<Vec<Rc<Run>>> = Vec::new();
    for run in runs {
        let is_apart = |other: &Rc<Run>| other.saved.range.intersection(run.saved.range).is_none();
        match layers.last_mut() {
            Some(layer) if layer.iter().all(is_apart) => layer.push(run.clone()),
            _ => layers.push(vec![run.clone()]),
        }
    }
    layers
}

/// How many of the oldest layers to merge for the room that it gives back.
fn wasteful_layers(tree: &Tree, layers: &[Vec<Rc<Run>>], sizes: &[u64], least_bytes: u64) -> Option<usize> {
    let (runs, all_bytes) = (|| layers.iter().flatten().map(|run| &run.saved), sizes.iter().sum::<u64>());
    let has_grown = all_bytes - sizes[0] >= (sizes[0] / 3).max(least_bytes).max(1);
    // Nothing is known of what 0.1.0 wrote.
    let Some(summaries) = runs().map(|run| run.directory.summary()).collect::<Option<Vec<&Summary>>>() else {
        return has_grown.then_some(layers.len());
    };
    if replaced_share(&summaries) >= MOST_REPLACED {
        return Some(layers.len());
    }
    // Each key has a highest slot of its own, so fewer may have expired than this suggests, and none at all.
    let highest = runs().map(|run| *run.slots.end()).max()?;
    let by_slots = tree.options.retention.map(|retention| deadline_of_slot(highest.saturating_sub(retention)) - 1);
    let expired_bytes = |run: &Rc<Run>| {
        let summary = run.saved.directory.summary().expect("all have one");
        run.saved.bytes as f64 * summary.expired(by_slots.unwrap_or(tree.now.get())) as f64 / summary.entries as f64
    };
    let expired = Vec::from_iter(layers.iter().map(|layer| layer.iter().map(expired_bytes).sum::<f64>()));
    let share = expired.iter().sum::<f64>() / all_bytes as f64;
    match by_slots {
        // The newest layers have the slots that expire the others.
        Some(_) => (has_grown && share >= 1.0 / 5.0).then_some(layers.len()),
        None => expired.iter().rposition(|&bytes| bytes > 0.0).filter(|_| share >= 1.0 / 3.0).map(|last| last + 1),
    }
}

/// The newest series of enough layers of like size, given the sizes of all, oldest first.
fn alike_layers(sizes: &[u64], least_bytes: u64) -> Option<Range<usize>> {
    let fan_in = if sizes.len() >= MANY_LAYERS { FAN_IN / 2 } else { FAN_IN };
    (1..=sizes.len()).rev().find_map(|end| {
        let mut largest = sizes[end - 1].max(least_bytes);
        let is_alike = |&&size: &&u64| {
            let is_alike = size <= 2 * largest;
            largest = largest.max(size);
            is_alike
        };
        let count = sizes[..end].iter().rev().take_while(is_alike).count();
        (count >= fan_in).then(|| end - count..end)
    })
}

async fn merge(tree: &Rc<Tree>, plan: &Plan, file: Rc<dyn FileWriter>) -> Result<Option<Run>, StateError> {
    let (host, inputs) = (&tree.storage.host, plan.layers.concat());
    let caching = Caching { tree: tree.clone(), blocks_too: bytes_of(&inputs) <= tree.block_limit() as u64 / 2 };
    let mut writer = RunWriter::new(&tree.schema, file, tree.options.part_bytes, Some(caching));
    let may_expire = plan.includes_oldest || planted("archive-expires-in-any-merge");
    let mut expiry = Expiry { retention: tree.options.retention.filter(|_| may_expire), highest: None };
    let mut merge = Merge::open(&tree.storage, &tree.schema, &plan.layers).await?;
    let (start, keeps_deletes) = (host.now(), !may_expire && !planted("archive-merge-forgets-deletes"));
    while !merge.is_done() {
        merge.take(ENTRIES_BETWEEN_YIELDS, |position, value| {
            let is_dead = tree.schema.is_dead(value, tree.now.get());
            if (keeps_deletes || !is_dead) && !expiry.has_expired(position) {
                writer.push(position, if is_dead { &[] } else { value });
            }
        })?;
        merge.refill().await?;
        writer.write_if_due().await;
        let due =
            start + Duration::from_secs_f64(writer.bytes() as f64 / tree.options.compaction_bytes_per_second as f64);
        if due > host.now() { host.sleep_until(due).await } else { host.yield_now().await }
    }
    let ranges = inputs.iter().map(|run| run.saved.range);
    let hull =
        ranges.reduce(|left, right| TokenRange { first: left.first.min(right.first), last: left.last.max(right.last) });
    let (hull, newest) = hull.zip(inputs.last()).expect("a plan has inputs");
    Ok(writer.finish(hull, newest.saved.sequence).await)
}

fn replace(tree: &Tree, inputs: &[Rc<Run>], output: Option<Run>) {
    tree.count(|usage| usage.compacted_bytes += output.as_ref().map_or(0, |run| run.saved.bytes));
    let mut runs = tree.runs.borrow_mut();
    let first = runs.iter().position(|run| Rc::ptr_eq(run, &inputs[0])).expect("only its merge removes a run");
    let removed: Vec<_> = runs.splice(first..first + inputs.len(), output.map(Rc::new)).collect();
    assert!(removed.iter().zip(inputs).all(|(run, input)| Rc::ptr_eq(run, input)), "a merge's inputs moved apart");
    tree.cache.borrow_mut().forget(inputs);
    reached("archive-compacted");
}

fn bytes_of(runs: &[Rc<Run>]) -> u64 {
    runs.iter().map(|run| run.saved.bytes).sum()
}

/// Tells which of a series of sorted positions are beyond the retention.
struct Expiry {
    retention: Option<u64>,
    /// The current key's first position.
    highest: Option<OwnedPosition>,
}

impl Expiry {
    #[inline]
    fn has_expired(&mut self, position: Position<'_>) -> bool {
        let Some(retention) = self.retention else { return false };
        let highest = self.highest.get_or_insert_with(|| position.into_owned());
        if !position.has_key_of(highest.get()) {
            highest.set(position);
        }
        highest.get().slot() - position.slot() > retention
    }
}
