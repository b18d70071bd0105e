//! The record of a cluster's incarnations that outlives its folders.
//!
//! Each is an empty file, whose name has its [`Reservation`](weir_catalog::incarnations::Reservation). A place that cannot
//! be read or written is passed over, since a recovery must not wait for it.

use std::time::Duration;

use weir_catalog::Catalog;
use weir_catalog::incarnations::{Earlier, Reservation};
use weir_runtime::Host;
use weir_runtime::faults::planted;

use crate::Place;
use crate::listing::{Entry, Name};

/// Two commands that have seen each other must not try again in step.
const MOST_PAUSE_MS: u64 = 1000;

/// The places in which a command looks for the incarnations of one cluster, and records its own.
#[derive(Clone, Default)]
pub struct Register(pub Vec<Place>);

/// What a restore has seen of other incarnations before it asks the register.
#[derive(Default)]
pub(crate) struct Signs {
    /// The highest number of which the job's bucket has shown a sign.
    pub in_bucket: Option<u64>,
    /// The entries that the backup's place had when it was opened. It may be out of reach by now.
    pub listed: Vec<Entry>,
}

impl Register {
    /// Gives the number for an incarnation that goes on from `catalog`.
    ///
    /// It `supersedes` final backups if it jumps, and the original's clients may follow it.
    pub async fn reserve(&self, host: &Host, catalog: &Catalog, supersedes: bool) -> Reservation {
        self.reserve_as((host.random(), 0), host, catalog, &Signs::default(), supersedes, false).await
    }

    pub(crate) async fn reserve_as(
        &self,
        author: (u64, u64),
        host: &Host,
        catalog: &Catalog,
        signs: &Signs,
        supersedes: bool,
        is_drill: bool,
    ) -> Reservation {
        self.record_without_rival(host, async || {
            let (reservation, others) = self.propose(author, host, catalog, signs).await;
            // 0.3.0 cannot read a drill's entry, and would then know of no earlier restore at all.
            let is_outdated = |it: &&Entry| (supersedes || !it.supersedes) && (it.is_drill || !is_drill);
            let outdated = others.iter().filter(is_outdated).copied().map(Name::Entry).collect();
            (Entry { reservation, supersedes, is_drill, author }, others, outdated)
        })
        .await
    }

    /// Records what `propose` gives: an entry, those that it has seen, and the names that it outdates.
    async fn record_without_rival(
        &self,
        host: &Host,
        propose: impl AsyncFn() -> (Entry, Vec<Entry>, Vec<Name>),
    ) -> Reservation {
        loop {
            let (own, seen, outdated) = propose().await;
            for place in &self.0 {
                if place.try_to_add(&Name::Entry(own)).await {
                    _ = place.delete(&outdated).await;
                }
            }
            // Of two commands that run at once, at least the later sees the other's entry now, and goes above it.
            let is_rival = |it: &Entry| *it != own && !seen.contains(it) && !it.is_fellow_of(own.author);
            if !self.entries().await.iter().any(is_rival) {
                return own.reservation;
            }
            host.sleep(Duration::from_millis(host.random() % MOST_PAUSE_MS)).await;
        }
    }

    /// What `author` would reserve, and the entries that this is above.
    ///
    /// The machines of one restore begin one incarnation, and so need no room between them. Nothing tells how long the
    /// incarnation that has got to `in_bucket` has run, unless it is on record.
    pub(crate) async fn propose(
        &self,
        author: (u64, u64),
        host: &Host,
        catalog: &Catalog,
        Signs { in_bucket, listed }: &Signs,
    ) -> (Reservation, Vec<Entry>) {
        let (fellows, others): (Vec<_>, Vec<_>) =
            self.entries().await.into_iter().chain(listed.iter().copied()).partition(|it| it.is_fellow_of(author));
        let (mut known, now_ms) = (Vec::from_iter(others.iter().map(Entry::earlier)), host.wall_clock_ms());
        if let Some(number) = *in_bucket {
            // A fellow has looked at the same bucket, and has then deleted the record that it went by.
            let is_on_record = known.iter().any(|other| other.accounts_for(number, now_ms))
                || fellows.iter().any(|fellow| fellow.reservation.number > number);
            // One that is on record has its room by that record.
            let reservation = Reservation { number, at_ms: now_ms.max(0) as u64 };
            known.push(Earlier { reservation, needs_no_stride: is_on_record });
        }
        let mut reservation = catalog.reserve(&known, now_ms, host.random());
        reservation.number = fellows.iter().map(|it| it.reservation.number).fold(reservation.number, u64::max);
        (reservation, others)
    }

    /// Gives the number for the voter `slot`, whose folder was copied with this `word` in it.
    pub async fn renew(&self, host: &Host, word: Reservation, slot: usize) -> Reservation {
        // Two copies of one folder would otherwise make the very same entry in the same millisecond.
        let author = (word.number, host.random() << u32::BITS | slot as u64);
        self.record_without_rival(host, async || {
            let seen = self.entries().await;
            let others = seen.iter().filter(|it| it.reservation != word && !it.is_fellow_of(author));
            let reservation = word.renewed(&Vec::from_iter(others.map(Entry::earlier)), host.wall_clock_ms());
            (Entry { reservation, supersedes: false, is_drill: false, author }, seen, Vec::new())
        })
        .await
    }

    /// Whether the cluster has gone on with a jump since that time.
    pub(crate) async fn is_superseded(&self, since_ms: i64) -> bool {
        self.entries().await.iter().any(|entry| entry.supersedes && entry.reservation.at_ms as i64 > since_ms)
    }

    async fn entries(&self) -> Vec<Entry> {
        let mut entries = Vec::new();
        for place in self.0.iter().filter(|_| !planted("restore-knows-of-no-other")) {
            entries.extend(place.list().await.unwrap_or_default().entries());
        }
        entries
    }
}

impl Entry {
    fn earlier(&self) -> Earlier {
        Earlier { reservation: self.reservation, needs_no_stride: self.is_drill }
    }

    /// Whether it is of another machine in the same restore.
    fn is_fellow_of(&self, author: (u64, u64)) -> bool {
        self.author.0 == author.0 && self.author.1 as u32 != author.1 as u32
    }
}
