//! The catalog that a voter's snapshot and entries add up to, whichever release wrote them.
//!
//! All entries of the release `b3f16ceb` come before all later ones, since its voters and today's ignore each other, and a
//! journal that today's has opened is one that it refuses. So the old catalog runs until the first later entry, and every
//! voter converts it at that same place, whatever uncommitted entries each had when it was stopped.

use bytes::{Buf, BufMut, Bytes};
use weir_catalog::Catalog;
use weir_catalog::changes::Change;
use weir_consensus::{Event, LogId};
use weir_released::ReleasedCatalog;
use weir_runtime::faults::reached;
use weir_runtime::tagged;
use weir_runtime::version::{ClusterVersion, Versions, WrongVersion};

/// No snapshot of `b3f16ceb` begins so: it would be a number with a needless second byte. The cluster version follows.
const SNAPSHOT_MARK: &[u8] = &[0x80, 0];
const FOREIGN: &str = "the catalog was written by another version of Weir: run that one";

/// Reads snapshots and entries, and keeps to itself those of `b3f16ceb`.
#[derive(Default)]
pub(super) struct Replay {
    /// The true state, if the last snapshot or entry was of that release. The voter's catalog is then only a view of it.
    released: Option<ReleasedCatalog>,
    is_view_stale: bool,
    /// The journal still holds something of that release, which a snapshot would replace.
    has_leftovers: bool,
}

/// An entry of the log, in today's format.
pub(super) struct Entry {
    pub stamp_ms: i64,
    pub running_ms: u64,
    pub change: Change,
}

/// An entry for an encoded change.
pub(super) fn entry(stamp_ms: i64, running_ms: u64, change: &[u8]) -> Vec<u8> {
    [&stamp_ms.to_le_bytes(), &running_ms.to_le_bytes(), change].concat()
}

/// The change that `bytes` hold, if every voter would read them so.
pub(super) fn change(bytes: &[u8]) -> Option<Change> {
    tagged::decode(bytes).ok().filter(|_| !ReleasedCatalog::is_its_change(bytes))
}

/// Fails if the cluster has been raised beyond this build, which might then misread whatever follows.
pub(super) fn check_not_behind(cluster: ClusterVersion) -> Result<(), WrongVersion> {
    let build = Versions::own();
    build.check(cluster.max(build.oldest)).inspect_err(|_| reached("older-voter-stops"))
}

/// The snapshot of `catalog`: the mark, its version, and then each of its pieces after its length.
pub(super) fn snapshot_of(catalog: &Catalog) -> Bytes {
    let mut snapshot = [SNAPSHOT_MARK, &catalog.plan.version.0.to_be_bytes()].concat();
    for piece in catalog.pieces() {
        snapshot.put_u32(piece.len().try_into().expect("a piece is under 4 GiB"));
        snapshot.extend_from_slice(&piece);
    }
    snapshot.into_boxed_slice().into()
}

/// Fails if this build must not [restore](Replay::restore) `snapshot`.
pub(super) fn check_snapshot(snapshot: &[u8]) -> Result<(), WrongVersion> {
    let Some(mut rest) = snapshot.strip_prefix(SNAPSHOT_MARK) else { return Ok(()) };
    check_not_behind(ClusterVersion(rest.try_get_u16().expect(FOREIGN)))
}

/// The catalog that `events` add up to, and the last of them.
pub(super) fn catalog_after(events: impl IntoIterator<Item = Event>) -> Result<(LogId, Catalog), WrongVersion> {
    let (mut last, mut replay, mut catalog) = <(LogId, Replay, Catalog)>::default();
    for event in events {
        match event {
            Event::Restore(snapshot) => {
                check_snapshot(&snapshot.data)?;
                (last, (replay, catalog)) = (snapshot.id, Replay::restore(&snapshot.data));
            }
            Event::Apply(id, entry) => {
                last = id;
                if let Some(Entry { stamp_ms, running_ms, change }) = replay.read(&mut catalog, id.index, &entry) {
                    catalog.pass_time_to(running_ms);
                    catalog.apply(id.index, stamp_ms, change);
                    check_not_behind(catalog.plan.version)?;
                }
            }
            Event::ReadConfirmed { .. } => {}
        }
    }
    replay.refresh(&mut catalog);
    Ok((last, catalog))
}

impl Replay {
    pub fn restore(snapshot: &[u8]) -> (Replay, Catalog) {
        let (mut replay, mut catalog) = <(Replay, Catalog)>::default();
        if let Some([_version, _, rest @ ..]) = snapshot.strip_prefix(SNAPSHOT_MARK) {
            let (mut rest, mut pieces) = (rest, Vec::new());
            while let Ok(length) = rest.try_get_u32() {
                pieces.push(rest.split_off(..length as usize).expect(FOREIGN));
            }
            catalog = Catalog::from_pieces(&pieces).expect(FOREIGN);
        } else {
            *replay.released() = ReleasedCatalog::restore(snapshot).expect(FOREIGN);
            replay.refresh(&mut catalog);
        }
        (replay, catalog)
    }

    /// What to apply to `catalog` for the entry at `index`, if anything.
    pub fn read(&mut self, catalog: &mut Catalog, index: u64, mut entry: &[u8]) -> Option<Entry> {
        // A leader's first entry is empty.
        let (stamp_ms, running_ms) = (entry.try_get_i64_le().ok()?, entry.try_get_u64_le().ok()?);
        if ReleasedCatalog::is_its_change(entry) {
            assert!(self.released.is_some() || catalog.history.timelines.latest().index == 0, "{FOREIGN}");
            self.released().apply(index, stamp_ms, running_ms, entry).expect(FOREIGN);
            return None;
        }
        self.refresh(catalog);
        if self.released.take().is_some() {
            reached("meta-converts-catalog");
            tracing::info!(index, "converted the catalog of an earlier release");
        }
        Some(Entry { stamp_ms, running_ms, change: tagged::decode(entry).expect(FOREIGN) })
    }

    /// Brings `catalog` up to date with the old entries that were read. Converting after each would take too long.
    pub fn refresh(&mut self, catalog: &mut Catalog) {
        if let Some(released) = self.released.as_ref().filter(|_| self.is_view_stale) {
            (*catalog, self.is_view_stale) = (released.convert(), false);
        }
    }

    /// Whether to take a snapshot now: one `is_due`, or would finish a conversion. None is taken while old entries may follow.
    pub fn wants_snapshot(&mut self, is_due: bool) -> bool {
        self.released.is_none() && (std::mem::take(&mut self.has_leftovers) || is_due)
    }

    fn released(&mut self) -> &mut ReleasedCatalog {
        (self.is_view_stale, self.has_leftovers) = (true, true);
        self.released.get_or_insert_default()
    }
}

#[cfg(test)]
mod tests {
    use weir_catalog::Query;
    use weir_catalog::counter::Count;
    use weir_released::catalog as old;

    use super::*;

    /// A session begins and counts to three, sending one command twice. Today's release then ends it.
    fn log() -> (Vec<old::changes::Change>, Vec<Vec<u8>>) {
        use old::changes::{Change::*, Registration, Submission};
        let node = old::sessions::NodeId { machine: "m1".into(), role: old::sessions::Role::Tool, index: 0 };
        let register = Register(Registration { node, zone: "z".into(), address: None, nonce: 1, replaces: None });
        let command = || old::AnyCommand::Increment(old::counter::Increment);
        let session = old::sessions::SessionId(1);
        let count = |sequence| Submit(Submission { session, sequence, settled_below: 0, command: command() });
        let changes = vec![register, count(0), count(1), count(1), count(2)];
        let encoded = changes.iter().map(|change| postcard::to_stdvec(change).unwrap());
        let encoded = encoded.chain([tagged::encode(&Change::End(weir_catalog::sessions::SessionId(1)))]);
        let entries = encoded.map(|change| entry(5, 7, &change)).collect();
        (changes, entries)
    }

    /// The snapshot of a voter that had one of the old release at `snapshot_at`, and that hears of a commit at `pause_at`.
    fn converted(snapshot_at: usize, pause_at: usize) -> Bytes {
        let ((changes, entries), mut replay, mut catalog) = (log(), Replay::default(), Catalog::default());
        if snapshot_at > 0 {
            let mut then = old::Catalog::default();
            then.pass_time_to(7);
            (1..).zip(changes).take(snapshot_at).for_each(|(index, change)| _ = then.apply(index, 5, change));
            (replay, catalog) = Replay::restore(&postcard::to_stdvec(&then).unwrap());
        }
        for (index, bytes) in (1..).zip(&entries).skip(snapshot_at) {
            if index as usize == pause_at + 1 {
                replay.refresh(&mut catalog);
                assert_eq!(catalog.history.timelines.latest().index, index - 1);
                assert!(!replay.wants_snapshot(true), "more old entries may follow");
            }
            if let Some(Entry { stamp_ms, change, .. }) = replay.read(&mut catalog, index, bytes) {
                catalog.apply(index, stamp_ms, change);
            }
        }
        assert_eq!((Count.answer(&catalog), catalog.sessions.iter().count()), (3, 0));
        assert!(replay.wants_snapshot(false), "a conversion ends with a snapshot");
        snapshot_of(&catalog)
    }

    #[test]
    fn every_voter_converts_alike_wherever_its_snapshot_and_its_commits_lay() {
        for (snapshot_at, pause_at) in
            (0..=5).flat_map(|snapshot_at| (1..=6).map(move |pause_at| (snapshot_at, pause_at)))
        {
            assert_eq!(converted(snapshot_at, pause_at), converted(0, 6));
        }
    }
}
