//! The cluster's lives. A founding begins the first *incarnation*, and an operator begins another after a restore, a loss
//! or a move.
//!
//! A former incarnation may have gone on beyond this catalog, and readers remember what it showed them. So after a loss
//! one number, which is above all that it can have reached, says where epochs, offsets and objects go on.
//!
//! No catalog can know of its lost future. So the number exceeds every counter by `STRIDE`, and that needs no clock.
//! Nor can it know of other incarnations that were made from its copies. The operator's commands
//! [keep a record](Reservation) of those. Where there is none, the time of day puts them in order.

mod gaps;
mod jumps;
mod outside;
mod reservations;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;

pub(crate) use self::gaps::Dates;
pub use self::gaps::{EpochGap, FormerGaps, Gaps, Growths, ListGaps, LogGap};
pub use self::jumps::Jumps;
pub use self::outside::{
    IsSystemAwaited, IsSystemHeard, ListSystems, ReportSystem, SYSTEM_TIMEOUT, Standing, System, Trace,
};
pub use self::reservations::{Earlier, Reservation};
use crate::extents::Ownership;
use crate::job::{Epoch, Generation};
use crate::jobs::JobId;
use crate::plan::Membership;
use crate::sessions::Role;
use crate::timelines::VoterRuns;
use crate::{Catalog, Context, Query};

/// Epochs jump by at least this: 30 years of one a second.
pub(crate) const STRIDE: u64 = 1_000_000_000;
/// So offsets jump by at least 10^12, and yet stay below 2^53, which JavaScript's clients need.
const OFFSETS_PER_EPOCH: u64 = 1000;
/// The counter of objects has only 39 bits.
const EPOCHS_PER_OBJECT: u64 = 16;
/// A clock that is past the year 2096 is not believed, since it would use up those bits.
const LATEST_TIME_MS: u64 = 4_000_000_000_000;

/// What the catalog knows of the cluster's incarnations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Incarnations {
    /// How many have begun since the founding.
    count: u64,
    /// The number of the latest.
    #[serde(default)]
    number: u64,
    losses: Vec<Loss>,
    folders: Folders,
    /// The voters run from copies of their folders, and no operator has said what has become of the originals.
    #[serde(default)]
    pub(crate) is_copy: bool,
    /// The outside systems that forerunners had, and that restores have left to them. Only a restore reads or writes it.
    #[serde(default)]
    pub left_systems: BTreeSet<String>,
    #[serde(default)]
    pub(crate) outside: outside::Outside,
    #[serde(default)]
    former_gaps: Vec<FormerGaps>,
    #[serde(default)]
    growths: Growths,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Loss {
    epochs: EpochGap,
    /// Where each partition ended.
    ends: Vec<i64>,
}

/// For each voter that was heard from, a number that its folder keeps when it is renamed, and that no copy of it has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folders(pub Vec<Option<u64>>);

/// What the operator has said of the folders from which the voters start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Succession {
    /// They are the cluster now, and have all that it ever had.
    NothingLost,
    /// They are the cluster now, and whatever came after them is given up.
    AfterLoss,
}

/// Begins an incarnation, and with it a timeline.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reincarnation {
    /// Whether anything may have been lost.
    pub succession: Succession,
    /// The voters' runs.
    pub runs: VoterRuns,
    /// Their folders, which count as the originals from now on.
    pub folders: Folders,
}

impl Catalog {
    /// The timeline has begun already, and gives the random number.
    pub(crate) fn begin_incarnation(&mut self, succession: Succession, folders: Folders, context: Context) {
        let number = self.next_number(context.now_ms, self.history.timelines.latest().timeline);
        let incarnations = &mut self.incarnations;
        (incarnations.count, incarnations.folders, incarnations.is_copy) = (incarnations.count + 1, folders, false);
        incarnations.outside.newer = None;
        incarnations.outside.ask_again(context.running_ms, self.plan.version);
        let kept = self.decided_epoch();
        let ends = self.log.ends();
        self.incarnations.number = number;
        // Until its first generation a job can take an import, so that one jumps only when it is claimed.
        for slot in self.jobs.slots_mut().filter(|slot| slot.job.generation > Generation(0)) {
            slot.job.generation = self.incarnations.first_generation();
        }
        self.jobs
            .slots_mut()
            .filter(|_| !planted("floor-rises-after-a-restore"))
            .for_each(|slot| slot.ledger.stop_floors());
        let ownership = self.extents.set_ownership(Ownership::Shared);
        if succession == Succession::NothingLost {
            // A rehearsal of this restore has jumped, and may have left a voter behind, or objects.
            if self.plan.version >= ClusterVersion::SECOND {
                self.plan.membership.version.incarnation = number;
                if ownership == Ownership::TakenOver {
                    self.extents.inherit_objects(number / EPOCHS_PER_OBJECT, ownership, self.plan.version);
                }
            }
            return;
        }
        self.backups.reopen();
        self.history.timelines.leave_behind(number);
        self.plan.membership.version.incarnation = number;
        self.incarnations.losses.push(Loss { epochs: EpochGap { after: kept, next: Epoch(number) }, ends });
        for slot in self.jobs.slots_mut().skip(1) {
            slot.added.kept_at_losses.insert(Epoch(number), slot.decided_epoch());
        }
        self.log.jump_to(first_offset(Epoch(number)), self.plan.version);
        self.extents.inherit_objects(number / EPOCHS_PER_OBJECT, ownership, self.plan.version);
        self.readers.next_version();
        // A broker that has kept running would go on telling of the old ends.
        let brokers = Vec::from_iter(self.sessions.iter().filter(|it| it.node.role == Role::Log).map(|it| it.id));
        brokers.into_iter().for_each(|session| self.end(Context { session, ..context }));
    }

    fn next_number(&self, now_ms: i64, random: u64) -> u64 {
        let (least, by_clock) = (self.least_number(), believed(now_ms) + self.incarnations.lead());
        if believed(now_ms) > 0 && by_clock >= least { by_clock } else { least + random % STRIDE }
    }

    /// A stride above every counter.
    fn least_number(&self) -> u64 {
        let by_offsets = self.log.ends().into_iter().max().map_or(0, |end| end as u64 / OFFSETS_PER_EPOCH);
        let by_objects = self.extents.objects_named() * EPOCHS_PER_OBJECT;
        let by_job = self.jobs.highest_number();
        let by_outside = self.incarnations.outside.newer.map_or(0, Trace::number).min(2 * LATEST_TIME_MS);
        by_job.max(self.incarnations.number).max(by_offsets).max(by_objects).max(by_outside) + STRIDE
    }

    /// What to note so that the cluster is closed as a copy, if it has run without a record of its folders, as 0.1.0 did.
    ///
    /// No voter has this folder. An entry in the log, unlike a new rule, leaves the meaning of older entries as it was.
    pub fn unknown_folders(&self) -> Option<Folders> {
        // A new cluster is founded before its folders are noted, but does none of this.
        let has_run = self.jobs.first().job.generation > Generation(0)
            || self.extents.objects_named() > 0
            || !self.log.ends().is_empty();
        let is_unknown = has_run && self.incarnations.folders.0.iter().all(Option::is_none);
        is_unknown.then(|| Folders(vec![Some(0)]))
    }

    /// The number of a job's next checkpoint.
    pub(crate) fn next_epoch(&self, job_id: JobId) -> Epoch {
        let slot = &self.jobs[job_id];
        slot.job
            .latest_epoch()
            .next()
            .max(slot.added.first_epoch)
            .max(self.incarnations.first_epoch().unwrap_or_default())
    }
}

/// The time of day, or 0 if it cannot be right.
fn believed(now_ms: i64) -> u64 {
    u64::try_from(now_ms).ok().filter(|&now_ms| STRIDE < now_ms && now_ms < LATEST_TIME_MS).unwrap_or(0)
}

fn first_offset(first_epoch: Epoch) -> i64 {
    (first_epoch.0 * OFFSETS_PER_EPOCH) as i64
}

/// Asks for [`Incarnations::number`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IncarnationNumber;

impl Query for IncarnationNumber {
    type Reply = u64;

    fn answer(&self, catalog: &Catalog) -> u64 {
        catalog.incarnations.number()
    }
}

impl Incarnations {
    /// The number of the present one. That of the first is 0.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Whether the cluster is [closed](crate::backups::Closure) because readers may have seen more than it has.
    pub fn may_be_behind(&self) -> bool {
        self.is_copy || self.outside.newer.is_some()
    }

    /// Whether its bucket or its database has yet to say if that is so.
    pub fn awaits_outside(&self) -> bool {
        self.outside.is_awaited()
    }

    /// How far the next one's number is ahead of the clock.
    fn lead(&self) -> u64 {
        (self.count + 1) * STRIDE
    }

    /// The first epoch after the latest loss.
    pub(crate) fn first_epoch(&self) -> Option<Epoch> {
        self.losses.last().map(|loss| loss.epochs.next)
    }

    /// A sink's fence is a generation, so this is what shuts a former incarnation out of PostgreSQL.
    pub(crate) fn first_generation(&self) -> Generation {
        Generation(self.number)
    }

    pub(crate) fn forget_folders(&mut self) {
        self.folders = Folders::default();
    }

    /// Whether `heard` names a folder that is not on record, or may show that the originals are back.
    pub fn is_news(&self, heard: &Folders) -> bool {
        let is_new =
            |(slot, folder): (usize, &Option<u64>)| folder.is_some() && self.folders.0.get(slot) != Some(folder);
        self.is_copy || heard.0.iter().enumerate().any(is_new)
    }

    /// A vote's successor has another folder as a matter of course, so that is neither a sign of a copy nor against one.
    pub(crate) fn expect_successors(&mut self, heard: &Folders, membership: &Membership) {
        for (slot, (known, heard)) in self.folders.0.iter_mut().zip(&heard.0).enumerate() {
            known.take_if(|known| membership.predecessor(slot).is_some() && heard.is_some_and(|heard| heard != *known));
        }
    }

    /// A minority of the voters may get other folders. If more do, those that have kept theirs may have been switched
    /// off while the originals went on. The record then stays, so that the originals are known if they return.
    pub(crate) fn note_folders(&mut self, Folders(mut heard): Folders, version: ClusterVersion) {
        let known = &self.folders.0;
        let compared = Vec::from_iter(heard.iter().zip(known).filter_map(|(heard, known)| heard.zip(*known)));
        let kept = compared.iter().filter(|(heard, known)| heard == known).count();
        let changed = compared.len() - kept;
        self.is_copy |= kept == 0 && known.iter().any(Option::is_some);
        if version >= ClusterVersion::SECOND {
            self.is_copy = 2 * kept <= heard.len() && (self.is_copy || changed >= kept.max(2));
            if self.is_copy {
                return;
            }
        }
        heard.iter_mut().zip(known).for_each(|(heard, known)| *heard = heard.or(*known));
        self.folders = Folders(heard);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::changes::Change;

    const TODAY_MS: i64 = 1_800_000_000_000;

    fn after_loss(mut catalog: Catalog, now_ms: i64, run: u64) -> (Catalog, u64) {
        let (succession, runs, folders) = (Succession::AfterLoss, VoterRuns(vec![run]), Folders::default());
        let index = catalog.history.timelines.latest().index + 1;
        catalog.apply(index, now_ms, Change::Reincarnate(Reincarnation { succession, runs, folders }));
        let first = catalog.next_epoch(JobId::FIRST).0;
        (catalog, first)
    }

    #[test]
    fn epochs_jump_by_the_stride_whatever_the_clock_says() {
        let (copy, first) = after_loss(Catalog::default(), TODAY_MS, 1);
        for now_ms in [i64::MIN, -1, 0, TODAY_MS - 1, TODAY_MS, TODAY_MS + 1, i64::MAX] {
            let (_, next) = after_loss(copy.clone(), now_ms, 2);
            assert!((first + STRIDE..first + 3 * STRIDE).contains(&next), "{next} follows {first} at {now_ms}");
        }
    }

    #[test]
    fn two_incarnations_from_one_copy_are_in_order_by_the_clock_and_far_apart_without_one() {
        for copy in [Catalog::default(), after_loss(Catalog::default(), TODAY_MS - 1000, 1).0] {
            let [earlier, later] = [0, 5000].map(|ms| after_loss(copy.clone(), TODAY_MS + ms, 2).1);
            assert_eq!(later - earlier, 5000);
            let [one, other] = [2, 3].map(|run| after_loss(copy.clone(), 0, run).1);
            assert!(one.abs_diff(other) > 1_000_000);
        }
    }

    #[test]
    fn each_loss_is_among_the_gaps_of_a_log_without_topics() {
        let (once, first) = after_loss(Catalog::default(), TODAY_MS, 1);
        let (twice, second) = after_loss(once, TODAY_MS, 2);
        let rows =
            Vec::from_iter(twice.gaps().offsets.iter().map(|gap| (gap.epoch.0, gap.next_offset - gap.first_offset)));
        assert_eq!(rows, [(first, 0), (second, 0)]);
    }

    #[test]
    fn only_voters_that_all_have_other_folders_are_a_copy() {
        let mut incarnations = Incarnations::default();
        let mut note = |folders: [u64; 3]| {
            let folders = Folders(folders.map(|folder| (folder > 0).then_some(folder)).into());
            incarnations.note_folders(folders, ClusterVersion::FIRST);
            incarnations.is_copy
        };
        let seen = [[1, 2, 0], [1, 0, 3], [4, 2, 0], [0, 5, 3], [6, 7, 0], [6, 7, 8]].map(&mut note);
        assert_eq!(seen, [false, false, false, false, true, true]);
    }

    #[test]
    fn a_disk_that_is_lost_while_a_vote_moves_makes_no_copy() {
        for (heard, is_copy) in [([4, 5, 3], false), ([4, 5, 6], true)] {
            let mut catalog = Catalog::default();
            catalog.plan.version = ClusterVersion::SECOND;
            catalog.apply(1, TODAY_MS, Change::NoteFolders(Folders([1, 2, 3].map(Some).into())));
            let predecessor = Some(crate::plan::Predecessor { machine: "m1".into(), address: None });
            let (founder, machine, address) = ("m1".into(), "m4".into(), "m4:1".parse().unwrap());
            catalog.plan.membership.members.push(crate::plan::Member {
                founder,
                machine,
                address,
                tenure: 1,
                predecessor,
            });
            catalog.apply(2, TODAY_MS, Change::NoteFolders(Folders(heard.map(Some).into())));
            assert_eq!(catalog.incarnations.is_copy, is_copy, "{heard:?}");
        }
    }

    #[test]
    fn copies_beside_voters_that_were_off_are_closed_until_the_originals_are_back() {
        let mut incarnations = Incarnations::default();
        let steps = [
            ([1, 2, 3, 4, 5], false),
            ([6, 7, 8, 9, 5], true),
            ([1, 2, 0, 9, 0], true),
            ([1, 2, 3, 4, 0], false),
            ([6, 7, 0, 4, 5], true),
            ([6, 7, 8, 4, 5], true),
            ([6, 7, 3, 4, 5], false),
            ([6, 7, 8, 9, 5], false),
        ];
        for (folders, is_copy) in steps {
            let heard = Folders(folders.map(|folder| (folder > 0).then_some(folder)).into());
            incarnations.note_folders(heard, ClusterVersion::SECOND);
            assert_eq!(incarnations.is_copy, is_copy, "{folders:?}");
        }
    }
}
