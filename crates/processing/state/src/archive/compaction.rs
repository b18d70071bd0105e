//! Chooses runs to merge, and merges them in the background.
//!
//! Neighbouring runs with no token in common count as one *layer*, since a lookup tries only one of them. Layers of
//! like size are merged once there are [`FAN_IN`], and all are merged once the newer ones come to a third of the
//! oldest. Only a merge that takes in the oldest drops expired slots; any other could uncover an older value.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::TokenRange;
use weir_runtime::faults::{planted, reached};

use super::merge::Merge;
use super::position::{OwnedPosition, Position};
use super::run::Run;
use super::tree::Tree;
use super::writer::{Caching, RunWriter};
use crate::{FileWriter, StateError};

/// Small merges go on while a large one takes its minutes.
pub const LANES: usize = 2;
const FAN_IN: usize = 6;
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
    let short_lived: Rc<dyn FileWriter> = tree.storage.files.writer().into();
    loop {
        // Waiting first leaves a restored worker to its catching up.
        tree.runs_changed.notified().await;
        while let Some(plan) = plan(&tree) {
            let inputs = plan.layers.concat();
            inputs.iter().for_each(|run| run.is_being_merged.set(true));
            let is_large = bytes_of(&inputs) >= LONG_LIVED_PARTS * tree.options.part_bytes as u64;
            let file = if is_large { tree.storage.files.writer().into() } else { short_lived.clone() };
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

fn plan(tree: &Tree) -> Option<Plan> {
    let runs = tree.runs.borrow();
    let first_free = runs.iter().rposition(|run| run.is_being_merged.get()).map_or(0, |busy| busy + 1);
    let layers = layers(&runs[first_free..]);
    let sizes: Vec<u64> = layers.iter().map(|layer| bytes_of(layer)).collect();
    let chosen = choose(&sizes, first_free == 0, tree.options.part_bytes as u64)?;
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

/// Which layers to merge, given their sizes, oldest first.
fn choose(sizes: &[u64], includes_oldest: bool, part_bytes: u64) -> Option<Range<usize>> {
    let (&oldest, newer) = sizes.split_first()?;
    // Below this, a merge costs its round trips whatever its size.
    let least_bytes = part_bytes / 32;
    if includes_oldest && newer.iter().sum::<u64>() >= (oldest / 3).max(least_bytes).max(1) {
        return Some(0..sizes.len());
    }
    (1..=sizes.len()).rev().find_map(|end| {
        let mut largest = sizes[end - 1].max(least_bytes);
        let is_alike = |&&size: &&u64| {
            let is_alike = size <= 2 * largest;
            largest = largest.max(size);
            is_alike
        };
        let count = sizes[..end].iter().rev().take_while(is_alike).count();
        (count >= FAN_IN).then(|| end - count..end)
    })
}

async fn merge(tree: &Rc<Tree>, plan: &Plan, file: Rc<dyn FileWriter>) -> Result<Option<Run>, StateError> {
    let (host, inputs) = (&tree.storage.host, plan.layers.concat());
    let caching = Caching { tree: tree.clone(), blocks_too: bytes_of(&inputs) <= tree.block_limit() as u64 / 2 };
    let mut writer = RunWriter::new(file, tree.options.part_bytes, Some(caching));
    let may_expire = plan.includes_oldest || planted("archive-expires-in-any-merge");
    let mut expiry = Expiry { retention: tree.options.retention.filter(|_| may_expire), highest: None };
    let mut merge = Merge::open(&tree.storage, &plan.layers).await?;
    let start = host.now();
    while !merge.is_done() {
        merge.take(ENTRIES_BETWEEN_YIELDS, |position, value| {
            if !expiry.has_expired(position) {
                writer.push(position, value);
            }
        });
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
