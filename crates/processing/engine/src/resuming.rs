//! Where a source goes on, and whether its input is still what the job takes it for.
//!
//! An input may have been replaced, cut or compacted since the job last read it. Each such loss has a name, and the job
//! goes on only if an upgrade drops that, or an operator has it skip what is gone.
//!
//! This needs some *notes* in a checkpoint. They lie among its identities, which every release hands on untouched.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use weir_catalog::job::Program;
use weir_catalog::log::HeldPartition;

use crate::checkpoint::{FormerSource, Identities, Manifest, Offsets};
use crate::{Edition, Partitions, Waiver};

type ByPartition = BTreeMap<u32, i64>;

/// For each source that the job has ever read, what it has yet to read again of any partitions.
pub type Replays = BTreeMap<String, BTreeMap<u32, Range<i64>>>;

/// The note of the upgrade whose drops have had their effect.
const SPENT_DROPS: &str = "spent drops";

/// The note of the [edition](Partitions::edition) that the offsets of the source `name` point into.
pub(crate) fn edition_note(name: &str) -> String {
    format!("edition of {name}")
}

/// The note of its [`excused_ends`], as `PARTITION:OFFSET` with spaces between.
fn excuse_note(name: &str) -> String {
    format!("excused gaps of {name}")
}

/// The note of its [`excused_starts`], in the same form.
fn start_note(name: &str) -> String {
    format!("excused start of {name}")
}

/// The note of its [starts](Partitions::fix_starts), as JSON.
fn starts_note(name: &str) -> String {
    format!("starts of {name}")
}

pub(crate) fn starts(notes: &Identities, name: &str) -> Offsets {
    notes.get(&starts_note(name)).map(|note| serde_json::from_str(note).expect("it is JSON")).unwrap_or_default()
}

/// The note of its [census](Partitions::take_census), from when an upgrade last dropped its compacted records.
pub(crate) fn census_note(name: &str) -> String {
    format!("census of {name}")
}

/// An empty note: a source that can replay goes on from an earlier checkpoint's offsets, whichever program took that.
pub(crate) fn resumption_note(name: &str) -> String {
    format!("resumption of {name}")
}

/// For partitions of the source `name`, the offset before which the job does without what compaction removes.
pub(crate) fn excused_ends(notes: &Identities, name: &str) -> ByPartition {
    read_offsets(notes, &excuse_note(name))
}

/// Where partitions of the source `name` began when an upgrade last dropped its expired records.
pub(crate) fn excused_starts(notes: &Identities, name: &str) -> ByPartition {
    read_offsets(notes, &start_note(name))
}

/// The note of the [marks](crate::Pipeline::marks) called `name`.
fn marks_note(name: &str) -> String {
    format!("marks of {name}")
}

pub(crate) fn marks(notes: &Identities, name: &str) -> ByPartition {
    read_offsets(notes, &marks_note(name))
}

/// Notes the marks that one worker has `raised`. No other has any in those partitions.
pub(crate) fn raise_marks(notes: &mut Identities, raised: &Offsets) {
    for (name, raised) in raised {
        let mut all = marks(notes, name);
        all.extend(raised);
        write_offsets(notes, marks_note(name), all.into_iter());
    }
}

fn write_offsets(notes: &mut Identities, note: String, offsets: impl Iterator<Item = (u32, i64)>) {
    let text = Vec::from_iter(offsets.map(|(partition, offset)| format!("{partition}:{offset}"))).join(" ");
    notes.remove(&note);
    notes.extend((!text.is_empty()).then_some((note, text)));
}

fn read_offsets(notes: &Identities, note: &str) -> ByPartition {
    let pairs = notes.get(note).into_iter().flat_map(|note| note.split(' '));
    let parse = |(partition, end): (&str, &str)| Some((partition.parse().ok()?, end.parse().ok()?));
    pairs.filter_map(|pair| parse(pair.split_once(':')?)).collect()
}

impl Manifest {
    /// What the upgrade to `program` drops, unless that is in this checkpoint already. A drop excuses no later loss.
    pub fn spend_drops(&mut self, program: Option<Program>) -> BTreeSet<String> {
        let spent = self.identities.remove(SPENT_DROPS);
        let Some(Program { digest, drops, .. }) = program.filter(|it| !it.drops.is_empty()) else {
            return BTreeSet::new();
        };
        let upgrade = drops.iter().fold(digest, |text, name| text + "\n" + name);
        let is_spent = spent.as_ref() == Some(&upgrade);
        self.identities.insert(SPENT_DROPS.to_owned(), upgrade);
        if is_spent { BTreeSet::new() } else { drops }
    }

    /// The offsets from which a job with these `sources` reads, if it goes on from here.
    pub fn needed_offsets(&self, sources: &BTreeMap<String, Rc<dyn Partitions>>) -> Offsets {
        let mut offsets = self.offsets.clone();
        for (name, source) in sources {
            for (partition, fingerprint) in self.fingerprints.get(name).into_iter().flatten() {
                if let Some(offset) = offsets.get_mut(name).and_then(|offsets| offsets.get_mut(partition)) {
                    *offset = source.still_needs(*offset, fingerprint);
                }
            }
        }
        offsets
    }

    /// From those up to its own.
    pub fn replays(&self, sources: &BTreeMap<String, Rc<dyn Partitions>>) -> Replays {
        let mut replays = Replays::from_iter(self.former_sources.keys().map(|name| (name.clone(), BTreeMap::new())));
        for (name, needed) in self.needed_offsets(sources) {
            let all =
                needed.into_iter().map(|(partition, offset)| (partition, offset..self.offsets[&name][&partition]));
            replays.insert(name.clone(), all.filter(|(_, offsets)| !offsets.is_empty()).collect());
        }
        replays
    }

    /// Replaces the [`excused_ends`] of the source `name`, which has offsets here.
    pub fn excuse(&mut self, name: &str, ends: ByPartition) {
        let read = &self.offsets[name];
        let ahead = ends.into_iter().filter(|(partition, end)| end > read.get(partition).unwrap_or(&0));
        write_offsets(&mut self.identities, excuse_note(name), ahead);
    }
}

/// One source of a program that takes up a checkpoint.
pub(crate) struct Resuming<'a> {
    pub name: &'a str,
    pub source: &'a dyn Partitions,
    /// What the upgrade to that program gives up.
    pub drops: &'a BTreeSet<String>,
    /// Whether an operator has let it go on without all that is gone.
    pub skips_lost: bool,
    /// Its partitions, if the job has stopped since this checkpoint, so that the log no longer held them.
    pub held: &'a [HeldPartition],
}

/// By partition, from the first record that the job goes on without to just after the last.
pub(crate) type Lost = BTreeMap<u32, Range<i64>>;

/// What a reader misses that has `read` so far, and goes on at the `next` offsets.
fn passed(read: &ByPartition, next: &ByPartition) -> Lost {
    let ranges = next.iter().map(|(partition, &next)| (*partition, read.get(partition).copied().unwrap_or(0)..next));
    ranges.filter(|(_, range)| !range.is_empty()).collect()
}

/// Has the source `name` go on in `partition` with only the `rest` of its fingerprint, and no proof that it still has what was read.
fn give_up_proof(checkpoint: &mut Manifest, name: &str, partition: u32, rest: impl Fn(&str) -> Option<String>) {
    if let Some(fingerprints) = checkpoint.fingerprints.get_mut(name) {
        let rest = fingerprints.remove(&partition).and_then(|it| rest(&it));
        fingerprints.extend(rest.map(|rest| (partition, rest)));
    }
}

impl Resuming<'_> {
    /// Before an upgrade: refuses a source that `checkpoint` lacks, if it could not go on where the job once left it.
    pub async fn check_addition_to(&self, checkpoint: &Manifest) -> Result<()> {
        let Some(former) = self.former(checkpoint, &self.source.identity().await?).await? else { return Ok(()) };
        let (oldest, mut starts) = (self.source.would_start().await?, starts(&checkpoint.identities, self.name));
        let offsets = self.go_on(&self.skip(&former.offsets, &oldest, &mut starts, false).await?, oldest)?;
        if offsets.is_empty() {
            return Ok(());
        }
        let ends = self.source.ends(&offsets).await?;
        for (partition, offset) in &offsets {
            ensure!(ends.get(partition).is_none_or(|end| end >= offset), self.lost(*partition, *offset));
        }
        match Waiver::Compacted(self.name).is_in(self.drops) || self.source.allows_compaction() {
            true => Ok(()),
            false => self.source.look_for_gaps(&offsets).await,
        }
    }

    /// Gives `checkpoint` all that the source's readers need, and says which records they skip.
    pub async fn enter_in(&self, checkpoint: &mut Manifest) -> Result<Lost> {
        let Resuming { name, source, drops, .. } = *self;
        let identity = source.identity().await.with_context(|| self.failure())?;
        checkpoint.check_source(name, identity.as_ref())?;
        let (is_added, mut starts) = (!checkpoint.offsets.contains_key(name), starts(&checkpoint.identities, name));
        let lost = if is_added { self.add(checkpoint, identity, &mut starts).await? } else { Some(Lost::new()) };
        let (was_read, mut lost) = (lost.is_some(), lost.unwrap_or_default());
        source.fix_starts(&mut starts, &checkpoint.offsets[name], false).await.with_context(|| self.failure())?;
        // A job that has stopped at records which are gone may have no use for them any more.
        let read = checkpoint.offsets[name].clone();
        let offsets = self.skip(&read, &read, &mut starts, false).await?;
        if let Some(fingerprints) = checkpoint.fingerprints.get_mut(name) {
            fingerprints.retain(|partition, _| offsets.get(partition) == read.get(partition));
        }
        checkpoint.offsets.insert(name.to_owned(), offsets);
        checkpoint.identities.remove(&starts_note(name));
        if !starts.is_empty() {
            checkpoint.identities.insert(starts_note(name), serde_json::to_string(&starts)?);
        }
        if !checkpoint.identities.contains_key(&edition_note(name)) {
            checkpoint.identities.extend(source.edition().await.map(|edition| (edition_note(name), edition.id)));
        }

        if self.skips_lost {
            lost.extend(self.skip_expired(checkpoint).await?);
        }
        let offsets = &checkpoint.offsets[name].clone();
        for (&partition, &offset) in offsets {
            if Waiver::Fingerprint(name, partition, offset).is_in(drops) {
                tracing::warn!("partition {partition} of `{name}` is read from {offset} without proof");
                give_up_proof(checkpoint, name, partition, |it| source.without_proof(it));
            }
        }
        let takes_what_is_left = !was_read || is_added && source.allows_compaction();
        let mut excused = match source.can_be_compacted() && (takes_what_is_left || self.skips_compacted()) {
            true => source.ends(offsets).await.with_context(|| self.failure())?,
            false => excused_ends(&checkpoint.identities, name),
        };
        for (&partition, end) in excused.iter_mut().filter(|_| takes_what_is_left) {
            *end = source.first_insisted(&starts, partition).min(*end);
        }
        // Nothing tells the gaps that were excused from those that compaction has made while the job stood still.
        // Even a source that allows compaction must not miss the deletion of a row that it has already read.
        if !self.skips_compacted() {
            excused.retain(|partition, _| {
                let has_no_rows =
                    |start| !source.has_deletions() || offsets.get(partition).is_none_or(|&it| it <= start);
                let held = self.held.get(*partition as usize);
                held.is_none_or(|it| !it.is_compacted || source.allows_compaction() && has_no_rows(it.start))
            });
        }
        checkpoint.excuse(name, excused);
        if source.can_replay() && Waiver::Expired(name).is_in(drops) {
            let starts = source.would_start().await.with_context(|| self.failure())?;
            write_offsets(&mut checkpoint.identities, start_note(name), starts.into_iter());
        }
        checkpoint.identities.remove(&resumption_note(name));
        checkpoint.identities.extend((was_read && source.can_replay()).then(|| (resumption_note(name), String::new())));
        self.renew_census(checkpoint, was_read).await?;
        if (was_read || self.held.iter().any(|it| it.is_compacted)) && self.skips_compacted() {
            let census = checkpoint.identities.get(&census_note(name)).map(String::as_str);
            for (partition, gaps) in source.span_gaps(offsets, census).await.with_context(|| self.failure())? {
                lost.entry(partition).or_insert(gaps.clone()).end = gaps.end;
            }
        }
        Ok(lost)
    }

    fn skips_compacted(&self) -> bool {
        self.skips_lost || Waiver::Compacted(self.name).is_in(self.drops)
    }

    /// Moves the source past the records that have expired before the job has read them.
    async fn skip_expired(&self, checkpoint: &mut Manifest) -> Result<Lost> {
        let oldest = self.source.would_start().await.with_context(|| self.failure())?;
        let lost = passed(&checkpoint.offsets[self.name], &oldest);
        for (&partition, range) in &lost {
            checkpoint.offsets.entry(self.name.to_owned()).or_default().insert(partition, range.end);
            give_up_proof(checkpoint, self.name, partition, |it| self.source.after_skipping(it, range));
        }
        Ok(lost)
    }

    /// Takes one for a drop of compacted records, and keeps that for as long as a reader has any use for the drop.
    async fn renew_census(&self, checkpoint: &mut Manifest, was_read: bool) -> Result<()> {
        let Resuming { name, source, .. } = *self;
        let (former, offsets) = (checkpoint.identities.remove(&census_note(name)), &checkpoint.offsets[name]);
        let census = if !was_read {
            None
        } else if self.skips_compacted() {
            source.take_census(offsets, source.can_replay()).await.with_context(|| self.failure())?
        } else {
            let is_replaying = checkpoint.fingerprints.get(name).into_iter().flatten().any(|(partition, kept)| {
                offsets.get(partition).is_some_and(|&offset| source.still_needs(offset, kept) < offset)
            });
            former.filter(|_| is_replaying || checkpoint.identities.contains_key(&excuse_note(name)))
        };
        checkpoint.identities.extend(census.map(|census| (census_note(name), census)));
        Ok(())
    }

    /// Gives `checkpoint` the offsets of a source that it lacks. If the job has read this input before, says what has expired since.
    async fn add(
        &self,
        checkpoint: &mut Manifest,
        identity: Option<String>,
        starts: &mut Offsets,
    ) -> Result<Option<Lost>> {
        let former = self.former(checkpoint, &identity).await?.cloned();
        let mut offsets = self.source.start().await.with_context(|| self.failure())?;
        let mut lost = None;
        if let Some(mut former) = former {
            let read = self.skip(&former.offsets, &offsets, starts, false).await?;
            offsets = self.go_on(&read, offsets)?;
            lost = Some(passed(&read, &offsets));
            // A fingerprint says nothing of any other offset than its own.
            former.fingerprints.retain(|partition, _| offsets.get(partition) == former.offsets.get(partition));
            checkpoint.fingerprints.insert(self.name.to_owned(), former.fingerprints);
        } else {
            starts.clear();
            // It begins as it would have before the job stopped, so what has expired since is a loss like any other.
            offsets.extend((0..).zip(self.held.iter().map(|it| it.start)));
            offsets = self.skip(&offsets, &offsets, starts, true).await?;
        }
        checkpoint.former_sources.remove(self.name);
        checkpoint.identities.remove(&edition_note(self.name));
        checkpoint.identities.extend(identity.map(|identity| (self.name.to_owned(), identity)));
        checkpoint.offsets.insert(self.name.to_owned(), offsets);
        Ok(lost)
    }

    /// Moves `offsets` past the records that the source does not want. Its input now has these `oldest`.
    async fn skip(
        &self,
        offsets: &ByPartition,
        oldest: &ByPartition,
        starts: &mut Offsets,
        is_first_read: bool,
    ) -> Result<ByPartition> {
        let (source, mut offsets) = (self.source, offsets.clone());
        if !oldest.is_empty() {
            source.fix_starts(starts, oldest, is_first_read).await.with_context(|| self.failure())?;
        }
        let mut wanted = ByPartition::from_iter(oldest.keys().map(|&it| (it, source.first_wanted(starts, it))));
        wanted.retain(|partition, first| *first > offsets.get(partition).copied().unwrap_or(0));
        if !wanted.is_empty() {
            let ends = source.ends(oldest).await.with_context(|| self.failure())?;
            for (partition, first) in wanted {
                let offset = offsets.entry(partition).or_default();
                *offset = first.min(ends[&partition]).max(*offset);
            }
        }
        Ok(offsets)
    }

    /// How far the job had read this very input when an upgrade dropped the source. Refuses another input in its place,
    /// which may hold the same records again.
    async fn former<'a>(
        &self,
        checkpoint: &'a Manifest,
        identity: &Option<String>,
    ) -> Result<Option<&'a FormerSource>> {
        let Resuming { name, source, drops, .. } = *self;
        let Some(former) = checkpoint.former_sources.get(name) else { return Ok(None) };
        let is_same = former.identity == *identity
            && match (source.edition().await, checkpoint.identities.get(&edition_note(name))) {
                (None, _) => true,
                (Some(edition), Some(noted)) => edition.id == *noted,
                (Some(edition), None) => self.is_unnoted_edition(&edition, &former.offsets)?,
            };
        ensure!(
            is_same || Waiver::FormerInput(name).is_in(drops),
            "the source `{name}` is not the one that the job read before it was dropped, so the job would read it from \
             its beginning. If it holds no record that the job has counted, use `weir upgrade {}`",
            Waiver::FormerInput(name).option()
        );
        Ok(is_same.then_some(former))
    }

    /// Whether `edition` is the one that a program of 0.2.0 or earlier has `read`. Those noted none.
    fn is_unnoted_edition(&self, edition: &Edition, read: &ByPartition) -> Result<bool> {
        if read.iter().any(|(partition, offset)| offset > edition.ends.get(partition).unwrap_or(&0)) {
            return Ok(false);
        } else if edition.is_first || read.values().all(|&offset| offset == 0) {
            return Ok(true);
        }
        let (name, same, other) = (self.name, Waiver::Identity(self.name), Waiver::FormerInput(self.name));
        ensure!(
            same.is_in(self.drops) != other.is_in(self.drops),
            "an earlier release of Weir last read the source `{name}`, and did not note which topic that was. If it has \
             not been deleted since, go on where the job stopped with `weir upgrade {}`. If it was made \
             anew, and holds no record that the job has counted, use `{}` instead",
            same.option(),
            other.option()
        );
        Ok(same.is_in(self.drops))
    }

    /// Where to go on in an input that the job has `read` so far, and that now has these `oldest` records.
    fn go_on(&self, read: &ByPartition, mut oldest: ByPartition) -> Result<ByPartition> {
        let name = self.name;
        for (partition, &offset) in read {
            ensure!(offset == 0 || oldest.contains_key(partition), self.lost(*partition, offset));
        }
        for (partition, oldest) in &mut oldest {
            let unread = read.get(partition).copied().unwrap_or(0);
            ensure!(
                unread >= *oldest || self.skips_lost || Waiver::Expired(name).is_in(self.drops),
                "offsets {unread} to {} of partition {partition} expired while the job did without the source \
                 `{name}`. To carry on without all such records, use `weir upgrade {}`",
                *oldest - 1,
                Waiver::Expired(name).option()
            );
            *oldest = unread.max(*oldest);
        }
        Ok(oldest)
    }

    fn lost(&self, partition: u32, offset: i64) -> String {
        format!(
            "the source `{}` has lost records of partition {partition} before offset {offset}, which the job has \
             counted. Bring them back at their offsets, or use a new topic",
            self.name
        )
    }

    fn failure(&self) -> String {
        format!("cannot open the source `{}`", self.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A compacted topic whose two partitions have the offsets below 100.
    struct Compacted {
        is_allowed: bool,
        has_deletions: bool,
    }

    #[async_trait::async_trait(?Send)]
    impl Partitions for Compacted {
        async fn start(&self) -> Result<ByPartition> {
            Ok([(0, 0), (1, 0)].into())
        }

        async fn release(&self, _: &ByPartition) -> Result<()> {
            Ok(())
        }

        async fn ends(&self, _: &ByPartition) -> Result<ByPartition> {
            Ok([(0, 100), (1, 100)].into())
        }

        fn can_be_compacted(&self) -> bool {
            true
        }

        fn allows_compaction(&self) -> bool {
            self.is_allowed
        }

        fn has_deletions(&self) -> bool {
            self.has_deletions
        }
    }

    fn excused_after(checkpoint: &mut Manifest, held: &[HeldPartition], skips_lost: bool) -> ByPartition {
        excused_for(&Compacted { is_allowed: false, has_deletions: false }, checkpoint, held, skips_lost)
    }

    fn excused_for(
        source: &Compacted,
        checkpoint: &mut Manifest,
        held: &[HeldPartition],
        skips_lost: bool,
    ) -> ByPartition {
        let resuming = Resuming { name: "topic", source, drops: &BTreeSet::new(), skips_lost, held };
        futures::executor::block_on(resuming.enter_in(checkpoint)).unwrap();
        excused_ends(&checkpoint.identities, "topic")
    }

    #[test]
    fn a_first_read_excuses_no_gap_in_a_partition_that_was_compacted_while_the_job_stood_still() {
        let held = [false, true].map(|is_compacted| HeldPartition { start: 0, is_compacted });
        let (both, first) = (ByPartition::from([(0, 100), (1, 100)]), ByPartition::from([(0, 100)]));
        assert_eq!(excused_after(&mut Manifest::default(), &held, false), first);

        let mut begun = Manifest::default();
        assert_eq!(excused_after(&mut begun, &[], false), both);
        assert_eq!(excused_after(&mut begun, &held, false), first);
        assert_eq!(excused_after(&mut begun, &held, true), both);
    }

    #[test]
    fn a_source_that_allows_compaction_is_excused_only_where_it_had_no_row_to_delete_when_the_job_stopped() {
        let (source, mut begun) = (Compacted { is_allowed: true, has_deletions: true }, Manifest::default());
        excused_for(&source, &mut begun, &[], false);
        begun.offsets.insert("topic".to_owned(), [(0, 0), (1, 40)].into());
        let held = [HeldPartition { start: 0, is_compacted: true }; 2];
        let appended = Compacted { has_deletions: false, ..source };
        assert_eq!(excused_for(&appended, &mut begun, &held, false), [(0, 100), (1, 100)].into());
        assert_eq!(excused_for(&source, &mut begun, &held, false), [(0, 100)].into());
        assert_eq!(excused_for(&source, &mut begun, &held, true), [(0, 100), (1, 100)].into());
    }
}
