//! Which checkpoint becomes a savepoint: the first that has read all that the sources had when it was asked for.
//!
//! Only one that begins after the request is judged. So none is brought forward in vain, to follow the savepoint.

use std::time::Duration;

use weir_catalog::job::{Epoch, Generation};
use weir_runtime::Moment;
use weir_runtime::faults::planted;

use crate::checkpoint::Offsets;
use crate::coordinator::run::Run;

/// While the job catches up, the time between two attempts grows from the first of these to the second.
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// What the savepoints that wait must hold.
#[derive(Debug)]
pub(in crate::coordinator) struct Wish {
    /// The [number](weir_catalog::job::CheckpointWanted) of the latest request.
    pub request: u64,
    /// Where the sources ended, after that was made.
    pub ends: Offsets,
}

/// The attempts at a checkpoint that meets a [`Wish`].
#[derive(Debug)]
pub(super) struct Pursuit {
    wish: Wish,
    began: Moment,
    due: Moment,
    /// The checkpoint that is being taken, or has met the wish. It may be lost with its generation.
    attempt: Option<(Generation, Epoch)>,
}

impl Pursuit {
    pub fn new(now: Moment, wish: Wish) -> Pursuit {
        Pursuit { wish, began: now, due: now, attempt: None }
    }

    /// When it needs a barrier of `run`.
    pub fn due(&self, run: &Run) -> Option<Moment> {
        self.attempt.is_none_or(|(generation, _)| generation != run.generation).then_some(self.due)
    }

    pub fn note_barrier(&mut self, run: &Run) {
        if self.due(run).is_some() {
            self.attempt = Some((run.generation, run.epoch));
        }
    }

    /// Marks the checkpoint that `run` has just prepared, if that meets the wish.
    pub fn judge(&mut self, now: Moment, run: &mut Run) {
        let newest = run.prepared.back_mut().and_then(|prepared| prepared.manifest.as_mut());
        let Some(manifest) = newest.filter(|it| self.attempt == Some((run.generation, it.epoch))) else { return };
        let read = |source, partition| manifest.offsets.get(source).and_then(|offsets| offsets.get(partition));
        let mut sources = self.wish.ends.iter();
        if sources.all(|(source, ends)| ends.iter().all(|(partition, end)| read(source, partition) >= Some(end)))
            || planted("savepoint-ignores-backlog")
        {
            manifest.answers = self.wish.request;
        } else {
            self.attempt = None;
            self.due = now + ((now - self.began) / 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        }
    }
}
