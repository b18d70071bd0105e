//! Writes frozen buffers as runs, one after another, and answers the snapshots between them.
//!
//! A snapshot is the list of runs just after its buffer was written. Later puts are still frozen then, out of
//! compaction's reach, so the list holds exactly the puts from before the snapshot.

use std::rc::Rc;

use futures::future::pending;
use tokio::sync::oneshot;

use super::ArchiveSnapshot;
use super::buffer::Buffer;
use super::position::Position;
use super::run::{Probe, Run};
use super::tree::Tree;
use super::writer::{Caching, RunWriter};
use crate::{FileWriter, Haste};

const ENTRIES_BETWEEN_YIELDS: usize = 16_384;

pub async fn run(tree: Rc<Tree>) {
    // These runs are soon merged away, so they share extents with nothing that lives long.
    let file: Rc<dyn FileWriter> = tree.storage.files.writer(Haste::Epoch).into();
    loop {
        let Some(buffer) = tree.frozen.borrow().front().map(|frozen| frozen.buffer.clone()) else {
            tree.froze.notified().await;
            continue;
        };
        if let Some(run) = write(&tree, file.clone(), &buffer).await {
            tree.count(|usage| usage.flushed_bytes += run.saved.bytes);
            tree.runs.borrow_mut().push(Rc::new(run));
        }
        if let Some(waiter) = tree.frozen.borrow_mut().pop_front().and_then(|frozen| frozen.snapshot) {
            // The caller may have given the checkpoint up.
            let _ = waiter.send(ArchiveSnapshot::of(&tree.runs.borrow()));
        }
        tree.runs_changed.notify_waiters();
    }
}

async fn write(tree: &Rc<Tree>, file: Rc<dyn FileWriter>, buffer: &Buffer) -> Option<Run> {
    if buffer.is_empty() {
        return None;
    }
    let caching = Caching { tree: tree.clone(), blocks_too: true };
    let mut writer = RunWriter::new(&tree.schema, file, tree.options.part_bytes, Some(caching));
    for (number, (position, value)) in buffer.in_order().enumerate() {
        if !value.is_empty() || may_be_in_a_run(tree, position) {
            writer.push(position, value);
        }
        if (number + 1) % ENTRIES_BETWEEN_YIELDS == 0 {
            tree.storage.host.yield_now().await;
        }
    }
    let sequence = tree.runs.borrow().last().map_or(0, |newest| newest.saved.sequence) + 1;
    writer.finish(tree.tokens.hull(), sequence).await
}

/// If not, a delete has nothing to hide.
fn may_be_in_a_run(tree: &Tree, position: Position<'_>) -> bool {
    let hash = position.hash();
    tree.runs.borrow().iter().any(|run| !matches!(run.probe(position, hash), Probe::Absent))
}

pub fn snapshot(tree: &Tree) -> impl Future<Output = ArchiveSnapshot> + use<> {
    let (waiter, snapshot) = oneshot::channel();
    tree.freeze(Some(waiter));
    async move {
        match snapshot.await {
            Ok(snapshot) => snapshot,
            Err(_archive_was_dropped) => pending().await,
        }
    }
}

pub async fn wait_for_room(tree: Rc<Tree>) {
    while tree.is_full() {
        tree.runs_changed.notified().await;
    }
}
