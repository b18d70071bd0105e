//! What the engine asks of the systems that a job reads from and writes to.

use std::collections::BTreeMap;
use std::ops::Range;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir_catalog::incarnations::Gaps;
use weir_catalog::job::{Epoch, Generation};
use weir_runtime::Moment;

use crate::{Offsets, Transaction};

/// An input that can be read again from any offset that a checkpoint holds.
pub trait Source: Partitions {
    /// What it yields.
    type Record: 'static;
    /// Reads one worker's share.
    type Reader: Reader<Self::Record>;

    /// Starts to read each of some partitions at its offset.
    fn open(&self, offsets: BTreeMap<u32, i64>) -> Self::Reader;

    /// Gives the [identity](Partitions::identity) that the offsets belong to, if there is one, before [`Source::open`].
    /// A reader must then fail rather than yield a record of any other input.
    fn insist_on(&self, _identity: &str) {}

    /// Gives the [fingerprints](Reader::fingerprint) that were kept with the offsets, before [`Source::open`].
    /// A reader must then fail if the records before an offset are no longer those that were read.
    fn resume_after(&self, _fingerprints: BTreeMap<u32, String>) {}

    /// For an input that [can be compacted](Partitions::can_be_compacted), before [`Source::open`]: a reader must fail
    /// rather than pass a record that has been removed, unless its offset is among the `excused` of its partition.
    fn insist_on_all_but(&self, _excused: BTreeMap<u32, Range<i64>>) {}

    /// Before [`Source::open`]: of the excused records, a reader may do without only those that this
    /// [census](Partitions::take_census) has found missing.
    #[doc(hidden)]
    fn insist_on_census(&self, _census: &str) {}

    /// For a source that [can replay](Partitions::can_replay), before [`Source::open`]: an upgrade has given up the
    /// records before these offsets, and no others.
    #[doc(hidden)]
    fn excuse_before(&self, _starts: BTreeMap<u32, i64>) {}

    /// Whether [`dedup_by`](crate::Keyed::dedup_by) should go by when the job reads the records, and not ask
    /// [`Reader::poll_appended`]. It then keeps an id until, a horizon later, each partition has been [at its end](Reader::is_at_end).
    fn is_timed_by_reading(&self) -> bool {
        false
    }
}

/// The coordinator's side of a [`Source`].
#[async_trait(?Send)]
pub trait Partitions: 'static {
    /// Every partition, with the offset at which a new job begins. All from there on is kept until it is released.
    async fn start(&self) -> anyhow::Result<BTreeMap<u32, i64>>;

    /// What [`Partitions::start`] would give, or nothing if it would create the input. It is for a check, which must
    /// change nothing.
    async fn would_start(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        self.start().await
    }

    /// Says that nothing before `offsets` will be read again, and that all from there on may be.
    async fn release(&self, offsets: &BTreeMap<u32, i64>) -> anyhow::Result<()>;

    /// Whether an upgrade can have its readers go through old records again.
    #[doc(hidden)]
    fn can_replay(&self) -> bool {
        false
    }

    /// For a source whose readers begin at offsets that have to be looked up once: adds those to `starts`, under names of
    /// its own. Checkpoints hand them on for as long as the input is the same.
    ///
    /// `offsets` has each partition. It is what [`Partitions::start`] gave, if this `is_first_read`.
    #[doc(hidden)]
    async fn fix_starts(
        &self,
        _starts: &mut crate::Offsets,
        _offsets: &BTreeMap<u32, i64>,
        _is_first_read: bool,
    ) -> anyhow::Result<()> {
        Ok(())
    }

    /// The first offset of a partition for which its readers have any use, given those `starts`.
    #[doc(hidden)]
    fn first_wanted(&self, _starts: &crate::Offsets, _partition: u32) -> i64 {
        i64::MIN
    }

    /// The first offset of a partition from which they need all records, even if the job has never read the input.
    #[doc(hidden)]
    fn first_insisted(&self, _starts: &crate::Offsets, _partition: u32) -> i64 {
        i64::MAX
    }

    /// Whether, if it comes back to an input, it does without what compaction has removed meanwhile.
    #[doc(hidden)]
    fn allows_compaction(&self) -> bool {
        false
    }

    /// Whether a record may delete or replace an earlier one's row.
    #[doc(hidden)]
    fn has_deletions(&self) -> bool {
        true
    }

    /// What is left of a `fingerprint` once the job has skipped the `lost` offsets, at whose start it stood.
    #[doc(hidden)]
    fn after_skipping(&self, fingerprint: &str, _lost: &std::ops::Range<i64>) -> Option<String> {
        self.without_proof(fingerprint)
    }

    /// The offset to release, for a reader that has got to `offset` and left this [fingerprint](Reader::fingerprint). It
    /// is an earlier one while the reader goes through old records again.
    fn still_needs(&self, offset: i64, _fingerprint: &str) -> i64 {
        offset
    }

    /// What remains of `fingerprint` when an operator gives up its proof: where a reader of old records has got to.
    #[doc(hidden)]
    fn without_proof(&self, _fingerprint: &str) -> Option<String> {
        None
    }

    /// The partitions that have appeared beside `known`. The coordinator asks twice in an interval, and an error ends
    /// the generation.
    ///
    /// Each comes with the offset of its very first record, even if that is gone: its reader must then fail.
    async fn added(&self, _known: &BTreeMap<u32, i64>) -> anyhow::Result<BTreeMap<u32, i64>> {
        Ok(BTreeMap::new())
    }

    /// Like [`Partitions::added`], but it must not miss a partition that had a record when it was asked. The coordinator
    /// asks before it moves the watermark.
    async fn surely_added(&self, known: &BTreeMap<u32, i64>) -> anyhow::Result<BTreeMap<u32, i64>> {
        self.added(known).await
    }

    /// The offset that the next record of each of the `known` partitions will get, and of any that were
    /// added, so that lag can include what waits unread. The coordinator asks twice in an interval. Without it,
    /// lag is only the age of the last commit.
    async fn ends(&self, _known: &BTreeMap<u32, i64>) -> anyhow::Result<BTreeMap<u32, i64>> {
        Ok(BTreeMap::new())
    }

    /// Tells this input from any that could take its place under the same name, if one could. Checkpoints keep it,
    /// and the job stops if it changes.
    async fn identity(&self) -> anyhow::Result<Option<String>> {
        Ok(None)
    }

    /// Tells it from earlier inputs of the same [identity](Partitions::identity), if it can be deleted and made again,
    /// but only while the job does without it.
    #[doc(hidden)]
    async fn edition(&self) -> Option<Edition> {
        None
    }

    /// Whether records can be removed from among others. The job then does without those that were before the
    /// [ends](Partitions::ends) when it began, and [insists](Source::insist_on_all_but) on all later ones.
    fn can_be_compacted(&self) -> bool {
        false
    }

    /// Before an upgrade that would read from `offsets`: fails if it finds within seconds that a record from there on
    /// has been removed. It need not find all, since the reader does.
    async fn look_for_gaps(&self, _offsets: &BTreeMap<u32, i64>) -> anyhow::Result<()> {
        Ok(())
    }

    /// Describes which records have been removed by now, from `offsets` on or also in their past. `None` if no more can
    /// be while the job reads the input.
    #[doc(hidden)]
    async fn take_census(&self, _offsets: &BTreeMap<u32, i64>, _with_past: bool) -> anyhow::Result<Option<String>> {
        Ok(None)
    }

    /// By partition, from the first record after `offsets` that has been removed to just after the last. A `census` has
    /// just been [taken](Partitions::take_census), if any.
    #[doc(hidden)]
    async fn span_gaps(
        &self,
        _offsets: &BTreeMap<u32, i64>,
        _census: Option<&str>,
    ) -> anyhow::Result<BTreeMap<u32, std::ops::Range<i64>>> {
        Ok(BTreeMap::new())
    }

    /// The topic of Weir's own log that it keeps from expiring, if that is not named like the source. The job lets go
    /// of all topics that none of its sources names.
    fn held_topic(&self) -> Option<String> {
        None
    }

    /// Whether it lies outside Weir's own log. A topic there that has its name then takes no notice of the job.
    fn is_outside(&self) -> bool {
        false
    }
}

/// See [`Partitions::edition`].
#[doc(hidden)]
#[derive(Clone, Debug)]
pub struct Edition {
    /// No other edition has it.
    pub id: String,
    /// Whether it is certain that there was none before it.
    pub is_first: bool,
    /// Where each of its partitions ends.
    pub ends: BTreeMap<u32, i64>,
}

/// Every name under which the source `name` may hold a topic of Weir's own log.
pub(crate) fn held_topics(name: &str, source: &dyn Partitions) -> impl Iterator<Item = String> + use<> {
    source.held_topic().into_iter().chain((!source.is_outside()).then(|| name.to_owned()))
}

/// One worker's side of a [`Source`].
pub trait Reader<T>: 'static {
    /// Adds the next records, a few thousand at most, in the order of each partition. It must never skip any.
    fn poll_read(&mut self, task: &mut Context<'_>, records: &mut Vec<T>) -> Poll<anyhow::Result<()>>;

    /// For each partition, the first offset that has not been yielded, leaving out the last `unused` records of
    /// the latest read. Those fall after the barrier, so that it need not wait for them.
    fn offsets(&self, unused: usize) -> BTreeMap<u32, i64>;

    /// If no reader could go on from those offsets, how many more records must come before the barrier, at least.
    /// It is asked again after each helping, and must have the records at hand.
    fn owed(&self, _unused: usize) -> usize {
        0
    }

    /// If it is reading older records of `partition` beside the newest: an append time that those have reached.
    #[doc(hidden)]
    fn lags_at_ms(&self, _partition: u32) -> Option<i64> {
        None
    }

    /// For an input that can lose its newest records and give their offsets to others: what tells the records before
    /// `offset`, which is one of [`Reader::offsets`], from any such others. Checkpoints keep it.
    fn fingerprint(&self, _partition: u32, _offset: i64) -> Option<String> {
        None
    }

    /// When the input appended the first of the last `unused` records of the latest read, if it knows. That must be the
    /// same whenever the record is read, and come from no producer's clock. [`dedup_by`](crate::Keyed::dedup_by) goes by it,
    /// so it should leave out any jumps of the input's own.
    fn poll_appended(&mut self, _task: &mut Context<'_>, _unused: usize) -> Poll<Option<Appended>> {
        Poll::Ready(None)
    }

    /// Says that no barrier is expected soon. Until `moment` it may let records gather, each for a second at most, so as
    /// to fetch less often. From then on it should yield them as soon as it can.
    fn gather_until(&self, _moment: Moment) {}

    /// How many records are known to be waiting. `None` while it cannot tell.
    fn backlog(&self) -> Option<u64>;

    /// The partitions whose servers do not answer this reader, each with its next offset. If that lasts while the
    /// input answers others, the job goes on without this machine.
    fn unanswered(&self) -> Vec<(u32, i64)> {
        Vec::new()
    }

    /// Whether `partition` is known to have no record at `offset` or later. Only then can it count as idle.
    ///
    /// A reader should answer for each partition if it can, or a busy one keeps a quiet one from ever being idle.
    fn is_at_end(&self, partition: u32, offset: i64) -> bool {
        self.backlog() == Some(0) && self.offsets(0).get(&partition) == Some(&offset)
    }

    /// For how long it has seen no fault that may have kept producers from writing to `partition`. Only that time counts
    /// towards going idle. Each barrier asks, so it is enough to say zero while a fault lasts.
    fn writable_for(&self, partition: u32) -> Duration {
        let is_silent = self.unanswered().iter().any(|(number, _)| *number == partition);
        let is_at_end = || self.offsets(0).get(&partition).is_some_and(|&offset| self.is_at_end(partition, offset));
        if is_silent || self.backlog().is_none() && !is_at_end() { Duration::ZERO } else { Duration::MAX }
    }
}

/// Records in a row that were appended together. See [`Reader::poll_appended`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Appended {
    /// The partition that holds them.
    pub partition: u32,
    /// When, in milliseconds since 1970.
    pub at_ms: i64,
    /// How many they are.
    pub records: usize,
}

/// An output store with two-phase commit.
///
/// Each worker has one transaction in each epoch, even if it wrote nothing. A call that cannot tell whether
/// it succeeded must keep trying, or fail: it is then repeated, so every call here must be harmless twice.
#[async_trait(?Send)]
pub trait Sink: 'static {
    /// On a worker: takes all that was written since the last call, at once, and then makes it durable and
    /// invisible as `transaction`. From then on it must never expire. Fails if the generation is fenced.
    /// The epoch before it is already visible, or was [skipped](Sink::skip), unless the sink [can overlap](Sink::can_overlap).
    ///
    /// Only this and [`Sink::check_prepared`] may refuse the output. After them, the commit must be able to succeed.
    fn pre_commit(&self, transaction: Transaction) -> LocalBoxFuture<'static, anyhow::Result<()>>;

    /// Whether an epoch may be pre-committed while the one before it is still being committed. If all of a job's sinks
    /// say so, a slow commit does not delay the next barrier.
    ///
    /// Each worker's pre-commits still come one at a time, and commits come in order. A failure may then leave
    /// transactions of two epochs for [`Sink::abort_before`].
    fn can_overlap(&self) -> bool {
        false
    }

    /// Whether each [commit](Sink::commit) is a command to the cluster's catalog, and shows nothing before its reply.
    #[doc(hidden)]
    fn commits_in_catalog(&self) -> bool {
        false
    }

    /// On a worker: the memory taken by what was written since the last pre-commit.
    fn buffered_bytes(&self) -> u64;

    /// On a worker whose epoch has far more output than its budget: moves that out of memory, if the sink can. It stays
    /// part of the next pre-commit. Nothing is written to the sink until the future ends.
    fn make_room(&self) -> Option<LocalBoxFuture<'static, ()>> {
        None
    }

    /// Before an upgrade: fails if the store would not take what this program writes. It must change nothing.
    ///
    /// Other machines also call it before a coordinator that is stuck gives way to them.
    async fn check(&self) -> anyhow::Result<()> {
        Ok(())
    }

    /// Tells this kind of store from any that could take its place under the same name. Checkpoints keep it, and the
    /// job stops if it changes.
    fn identity(&self) -> Option<String> {
        None
    }

    /// Before the job is led to this store by another address: fails unless it is the one that has the job's output up
    /// to `latest`, of which the last epoch may still be pre-committed, as all of `transactions`. It must change nothing.
    async fn check_holds(&self, _latest: Epoch, _transactions: &[Transaction]) -> anyhow::Result<()> {
        Ok(())
    }

    /// Asked at the same time: the generation of the store's last [fence](Sink::fence), if it knows that. One that the
    /// job has not reached shows that the store is a copy's.
    async fn last_fence(&self) -> anyhow::Result<Option<Generation>> {
        Ok(None)
    }

    /// Before a job that has done without this sink begins to use it: the last of the job's epochs that the store has
    /// committed, if it knows that. One that the job never gave it is from a future that a restore has undone.
    async fn last_epoch(&self) -> anyhow::Result<Option<Epoch>> {
        Ok(None)
    }

    /// On the coordinator, just before an epoch is decided: fails unless it could commit all of `transactions`, which
    /// the workers have pre-committed. This is for a store whose address may lead a worker somewhere else.
    async fn check_prepared(&self, _transactions: &[Transaction]) -> anyhow::Result<()> {
        Ok(())
    }

    /// On the coordinator, before any other call of a generation: fails, having destroyed nothing, if the store has been
    /// written to by a later state of the job than `recovery` describes. The cluster then runs from old disks.
    ///
    /// Otherwise it may already commit what is decided and abort what never can be, if that could block the fence.
    async fn settle(&self, _recovery: Recovery<'_>) -> anyhow::Result<()> {
        Ok(())
    }

    /// On the coordinator: refuses every later pre-commit of a generation before `generation`.
    async fn fence(&self, generation: Generation) -> anyhow::Result<()>;

    /// On the coordinator: shows an epoch to readers, whole. The epoch before it is already visible, or was skipped.
    async fn commit(&self, commit: Commit<'_>) -> anyhow::Result<()>;

    /// On the coordinator: finds and aborts what is still pre-committed by generations before `generation`.
    async fn abort_before(&self, generation: Generation) -> anyhow::Result<()>;

    /// On the coordinator, after an upgrade has added this sink, or the cluster was restored: says which epochs it will never get. A store that
    /// insists on epochs without gaps must note that durably, or fail. It must ignore a generation that is fenced.
    ///
    /// If the upgrade is undone before its first checkpoint, a later one may skip further.
    async fn skip(&self, _skip: Skip) -> anyhow::Result<()> {
        Ok(())
    }
}

/// What the job knows of its own history as a generation begins.
#[derive(Clone, Copy, Debug)]
pub struct Recovery<'a> {
    /// The generation that begins.
    pub generation: Generation,
    /// The last one whose workers were let to write. Unlike `generation`, it does not grow while recovery fails.
    pub last_opened: Generation,
    /// The latest complete checkpoint.
    pub epoch: Epoch,
    /// Its transactions in this sink, of which some or all may be committed already.
    pub transactions: &'a [Transaction],
    /// How many workers the cluster is meant to have.
    pub workers: usize,
    /// The epochs and offsets that were passed over, if the cluster has ever been restored.
    pub gaps: &'a Gaps,
}

/// The epochs that the job completed without a [`Sink`].
#[derive(Clone, Copy, Debug)]
pub struct Skip {
    /// The generation that says so.
    pub generation: Generation,
    /// The last epoch that the sink was given, or 0 if it is new.
    pub after: Epoch,
    /// The last that it has missed. It gets the next.
    pub through: Epoch,
}

/// The output of one complete checkpoint.
#[derive(Clone, Copy, Debug)]
pub struct Commit<'a> {
    /// Its number. The first is 1, and each is one more than the last, apart from those that were [skipped](Sink::skip).
    pub epoch: Epoch,
    /// All of its transactions, of which some or all may be committed already.
    pub transactions: &'a [Transaction],
    /// How far it covers the input.
    pub offsets: &'a Offsets,
}

/// Where a stream's records go: a part of a [`Sink`], such as one table.
pub trait Destination<T>: 'static {
    /// Names it in errors.
    fn name(&self) -> String;

    /// Describes its columns, if it has any. A program that describes them otherwise cannot take over the job.
    fn columns(&self) -> Option<String> {
        None
    }

    /// Whether it describes them as the ledger does, and nullable ones at the end may come and go.
    #[doc(hidden)]
    fn can_add_columns(&self) -> bool {
        false
    }

    /// Whether a record replaces the one that has its key, so that the destination shows each key's latest.
    fn has_key(&self) -> bool {
        false
    }

    /// Adds `records` to the open transaction.
    fn write(&mut self, records: &[T]) -> anyhow::Result<()>;
}
