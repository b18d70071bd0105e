//! What a checkpoint keeps of an archive.

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use weir_catalog::extents::Span;
use weir_catalog::{TokenRange, Tokenizer};
use weir_runtime::faults::planted;

use super::run::{Run, SavedRun};
use crate::encoding::decode;
use crate::{Holds, Key, StateError, TokenSet};

/// A durable snapshot of an archive.
#[derive(Clone, Default)]
pub struct ArchiveSnapshot {
    /// What the checkpoint keeps.
    pub manifest: ArchiveManifest,
    /// Keep these until the checkpoint is complete or given up: compaction may drop the archive's own at any time.
    pub holds: Holds,
}

/// Where one worker's archive lies at one checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveManifest {
    /// In order of sequence, and oldest first.
    runs: Vec<SavedRun>,
}

impl ArchiveSnapshot {
    pub(super) fn of(runs: &[Rc<Run>]) -> ArchiveSnapshot {
        let mut holds = Holds::default();
        if !planted("archive-snapshot-holds-nothing") {
            runs.iter().for_each(|run| holds.add(&run.holds));
        }
        ArchiveSnapshot {
            manifest: ArchiveManifest { runs: runs.iter().map(|run| run.saved.clone()).collect() },
            holds,
        }
    }
}

impl ArchiveManifest {
    /// The bytes that a checkpoint with this manifest must keep alive, as one span for each extent.
    pub fn spans(&self) -> Vec<Span> {
        Span::cover_by_extent(self.runs.iter().flat_map(|run| run.spans.iter().copied()))
    }

    /// The part of it that lies in one `range` of its worker's `tokens`. A run may span several, and has no key between them.
    pub fn within(&self, range: TokenRange, tokens: &TokenSet) -> ArchiveManifest {
        let clip = |run: &SavedRun| {
            let range = run.range.intersection(range)?;
            let bytes = (u128::from(run.bytes) * tokens.count(range)).div_ceil(tokens.count(run.range)) as u64;
            Some(SavedRun { range, bytes, ..run.clone() })
        };
        ArchiveManifest { runs: self.runs.iter().filter_map(clip).collect() }
    }

    /// The worker's share of its runs' bytes.
    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes).sum()
    }

    /// Fails if a key no longer has the token that it was saved under. It tries one of each run, and reads nothing.
    pub fn check_tokens<K: Key>(&self, tokenizer: &Tokenizer) -> Result<(), StateError> {
        for mut last in self.runs.iter().map(|run| run.last.get()) {
            if decode::<K>(&mut last.key)?.token(tokenizer) != last.token {
                return Err(StateError::KeysMoved(std::any::type_name::<K>()));
            }
        }
        Ok(())
    }

    /// The number of runs.
    pub fn runs(&self) -> usize {
        self.runs.len()
    }
}

/// The runs that a new owner of `tokens` starts with.
pub(super) fn inherit<'a>(
    manifests: impl IntoIterator<Item = &'a ArchiveManifest>,
    tokens: &TokenSet,
) -> Vec<SavedRun> {
    let all = manifests.into_iter().flat_map(|manifest| &manifest.runs);
    let mut clipped = Vec::from_iter(all.flat_map(|run| tokens.ranges().filter_map(|range| run.clip(range))));
    // A stable sort keeps each old owner's order, and brings runs of like age, and so of like size, together.
    clipped.sort_by_key(|run| run.sequence);
    let mut runs: Vec<SavedRun> = Vec::new();
    for run in clipped {
        match earlier_view_to_join(&mut runs, &run) {
            Some(view) => (view.range.last, view.bytes) = (run.range.last, view.bytes + run.bytes),
            None => runs.push(run),
        }
    }
    runs
}

/// The view of the same bytes that ends where `run` starts, if `run` can move back to it without passing an older one.
///
/// Without this, every change of owners would leave the oldest runs in more pieces.
fn earlier_view_to_join<'a>(runs: &'a mut [SavedRun], run: &SavedRun) -> Option<&'a mut SavedRun> {
    (runs.iter_mut().rev())
        .take_while(|other| other.sequence == run.sequence && other.range.intersection(run.range).is_none())
        .find(|other| other.directory == run.directory && other.range.last.0.checked_add(1) == Some(run.range.first.0))
}
