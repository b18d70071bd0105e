//! Codes pieces before they leave the broker.
//!
//! It uses only those keys of a dictionary that the catalog holds, and leaves the others as they are. It remembers them
//! though, and once they are seen to come again the [learner](super::learner) stores them. Nothing here waits for that,
//! nor for a dictionary to be read.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::log::PartitionId;
use weir_columns::recoded::Effort;
use weir_kafka::Batch;
use weir_runtime::faults::{planted, reached};
use weir_runtime::{Moment, version::ClusterVersion};

use super::keys::{self, Keys};
use super::piece::{self, Head};
use crate::{broker::Broker, sequencer::note};

/// A core takes about 2 ms for so many bytes, and so many cores may work for one call.
const JOB_BYTES: usize = 256 << 10;
const CORES: usize = 8;
/// Beyond this size, the bytes that [`Effort::Full`] saves between zones are worth more than the time that it takes.
const SMALL_PIECE_BYTES: usize = 4 << 10;
/// The keys of all partitions have so much memory. With their index they take about twice that.
const BROKER_KEY_BYTES: usize = 192 << 20;
/// A partition rests for so long, once so many of its bytes in a row have neither shrunk by an eighth nor had new keys.
const REST: Duration = Duration::from_secs(600);
const FUTILE_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Encoder {
    pub(super) partitions: RefCell<BTreeMap<PartitionId, Slot>>,
    /// Wakes the learner.
    pub(super) wanted: Notify,
}

/// What the broker keeps for a partition whose pieces it codes.
#[derive(Default)]
pub(super) struct Slot {
    /// None until the learner has read them.
    pub keys: Option<Arc<Mutex<HeldKeys>>>,
    pub key_bytes: usize,
    /// Whether it has keys that are worth storing.
    pub is_due: bool,
    pub used_at: Moment,
    pub rests_until: Moment,
    futile_bytes: usize,
}

/// Keys, and where the catalog holds their parts.
pub(super) struct HeldKeys {
    pub keys: Keys,
    pub spans: Vec<Span>,
}

/// What has become of one partition's pieces.
#[derive(Default)]
pub(crate) struct Coded {
    /// Those that would not shrink are as they were.
    pub pieces: Vec<Bytes>,
    /// Where the parts lie that they need.
    pub dictionary: BTreeSet<ExtentId>,
    /// About how many of their bytes a dictionary may yet save.
    pub unlearned_bytes: usize,
}

/// One partition's part of the work.
struct Task {
    place: usize,
    partition: PartitionId,
    held: OwnedMutexGuard<HeldKeys>,
    pieces: Vec<Bytes>,
}

/// Codes the pieces of each partition, on other cores unless they are few. None is coded unless it has been decoded again and compared.
///
/// The partitions must be in order, and none may come twice. A piece has stored batches, perhaps after a note.
/// `effort` is that for a piece of one small batch. Others always get the full one, which writes a template only once.
pub(crate) async fn encode(broker: &Broker, ranges: Vec<(PartitionId, Vec<Bytes>)>, effort: Effort) -> Vec<Coded> {
    let Broker { host, encoder, settings, .. } = broker;
    let least_bytes = settings.least_coded_bytes;
    let may_code = broker.meta.version() >= ClusterVersion::THIRD && !planted("log-codes-no-flush");
    let room = encoder.spare_bytes() / ranges.len().max(1);
    let (mut all, mut jobs, mut job_bytes) = (Vec::new(), Vec::<Vec<Task>>::new(), JOB_BYTES);
    for (place, (partition, pieces)) in ranges.into_iter().enumerate() {
        let bytes: usize = pieces.iter().filter(|piece| is_worth_coding(piece, least_bytes)).map(Bytes::len).sum();
        all.push(Coded { pieces: pieces.clone(), ..Coded::default() });
        if bytes == 0 || !may_code || encoder.rests(partition, host.now()) {
            continue;
        }
        let Some(keys) = encoder.keys_for(partition, host.now()) else {
            all[place].unlearned_bytes = bytes / 2;
            continue;
        };
        let mut held = keys.lock_owned().await;
        let most_bytes =
            if broker.view.borrow().leads(partition) { held.keys.dictionary.key_bytes() + room } else { 0 };
        held.keys.dictionary.limit_to(most_bytes.min(keys::most_bytes(broker, partition)));
        if job_bytes >= JOB_BYTES {
            jobs.push(Vec::new());
            job_bytes = 0;
        }
        jobs.last_mut().expect("there is one").push(Task { place, partition, held, pieces });
        job_bytes += bytes;
    }
    let code = move |mut task: Task| (task.held.code(&task.pieces, least_bytes, effort), task);
    let all_bytes = jobs.iter().flatten().flat_map(|task| &task.pieces).map(Bytes::len).sum();
    let run = |tasks: Vec<Task>| super::compute(host, all_bytes, move || Vec::from_iter(tasks.into_iter().map(code)));
    let mut results = stream::iter(jobs).map(run).buffer_unordered(CORES).flat_map(stream::iter);
    while let Some((coded, task)) = results.next().await {
        encoder.note_outcome(&task, &coded, least_bytes, host.now());
        all[task.place] = coded;
    }
    all
}

/// Ordinary batches are mostly noise, which the [rewriter](crate::rewriter) can try while nobody waits.
fn is_worth_coding(piece: &Bytes, least_bytes: usize) -> bool {
    let batches = Batch::all_in(piece.slice(note::size_in(piece)..)).filter(Batch::has_columns);
    piece.len() > least_bytes && batches.map(|it| it.bytes().len()).sum::<usize>() > least_bytes.max(piece.len() / 4)
}

impl Encoder {
    /// Drops its keys, since the catalog may no longer hold them.
    pub fn forget(&self, partition: PartitionId) {
        self.partitions.borrow_mut().remove(&partition);
    }

    /// If there is no room for the keys, the partition rests instead. Those that it relays leave half for those that it leads.
    pub(super) fn install(&self, partition: PartitionId, held: HeldKeys, is_led: bool, now: Moment) {
        self.forget(partition);
        let key_bytes = held.keys.dictionary.key_bytes();
        let slot = match key_bytes + if is_led { 0 } else { BROKER_KEY_BYTES / 2 } <= self.spare_bytes() {
            true => Slot { keys: Some(Arc::new(Mutex::new(held))), key_bytes, used_at: now, ..Slot::default() },
            false => Slot { rests_until: now + REST, ..Slot::default() },
        };
        self.partitions.borrow_mut().insert(partition, slot);
    }

    fn spare_bytes(&self) -> usize {
        BROKER_KEY_BYTES.saturating_sub(self.partitions.borrow().values().map(|slot| slot.key_bytes).sum())
    }

    fn rests(&self, partition: PartitionId, now: Moment) -> bool {
        self.partitions.borrow().get(&partition).is_some_and(|slot| now < slot.rests_until)
    }

    /// If it lacks them, the learner gets them for a later time.
    fn keys_for(&self, partition: PartitionId, now: Moment) -> Option<Arc<Mutex<HeldKeys>>> {
        let mut partitions = self.partitions.borrow_mut();
        let slot = partitions.entry(partition).or_default();
        slot.used_at = now;
        if slot.keys.is_none() {
            self.wanted.notify_one();
        }
        slot.keys.clone()
    }

    fn note_outcome(
        &self,
        Task { partition, held, pieces, .. }: &Task,
        coded: &Coded,
        least_bytes: usize,
        now: Moment,
    ) {
        let mut partitions = self.partitions.borrow_mut();
        let Some(slot) = partitions.get_mut(partition) else { return };
        let [before, after] = [pieces, &coded.pieces].map(|it| it.iter().map(Bytes::len).sum::<usize>());
        let is_futile = after > before / 8 * 7 && coded.unlearned_bytes == 0;
        slot.futile_bytes = if is_futile { slot.futile_bytes + before } else { 0 };
        (slot.key_bytes, slot.is_due) = (held.keys.dictionary.key_bytes(), held.is_due(least_bytes));
        if slot.futile_bytes >= FUTILE_BYTES {
            reached("log-rests-from-coding");
            *slot = Slot { rests_until: now + REST, ..Slot::default() };
        } else if slot.is_due {
            self.wanted.notify_one();
        }
    }
}

impl HeldKeys {
    /// Keys that never come again are not worth storing. Nor are a few, since each piece has to name each part.
    fn is_due(&self, least_bytes: usize) -> bool {
        let dictionary = &self.keys.dictionary;
        dictionary.missed_bytes() > least_bytes + dictionary.key_bytes() / 64
    }

    fn code(&mut self, pieces: &[Bytes], least_bytes: usize, effort: Effort) -> Coded {
        let left_out = |it: &HeldKeys| it.keys.dictionary.key_bytes() + it.keys.dictionary.missed_bytes();
        let (before, mut dictionary) = (left_out(self), BTreeSet::new());
        let code = |plain: Bytes| {
            let Some((piece, spans)) = is_worth_coding(&plain, least_bytes)
                .then(|| self.code_piece(&plain, least_bytes == 0, effort))
                .flatten()
            else {
                return plain;
            };
            dictionary.extend(spans.iter().map(|span| span.extent));
            piece
        };
        let pieces = pieces.iter().cloned().map(code).collect();
        Coded { pieces, dictionary, unlearned_bytes: left_out(self) - before }
    }

    /// Its note stays as it is, since the next leader reads that by itself. Also gives the parts that it needs.
    fn code_piece(&mut self, plain: &Bytes, may_grow: bool, effort: Effort) -> Option<(Bytes, Vec<Span>)> {
        let batches = plain.slice(note::size_in(plain)..);
        let base_offset = Batch::all_in(batches.clone()).next()?.base_offset();
        let is_small = batches.len() <= SMALL_PIECE_BYTES && Batch::size_of_first(&batches) == Some(batches.len());
        let effort = if is_small { effort } else { Effort::Full };
        let (body, needs_dictionary) = piece::encode(&batches, base_offset, &mut self.keys.dictionary, effort).ok()?;
        let (spans, parts) =
            if needs_dictionary { (&self.spans[..], &self.keys.parts[..]) } else { Default::default() };
        let note = plain.slice(..plain.len() - batches.len());
        let head = Head { note, base_offset, decoded_bytes: plain.len(), parts: spans.to_vec() };
        let coded = head.with_body(&body);
        ((may_grow || coded.len() < plain.len()) && piece::comes_back(&coded, parts, plain))
            .then_some((coded, head.parts))
    }
}
