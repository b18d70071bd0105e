//! Which stores a round of [witnesses](super::witnesses) calls on, so that it costs no more in a large zone than in a small one.
//!
//! A few stores of each zone are its *jurors*, and the zone has witnessed a change once they all have. While a zone is
//! late, all of its stores are called, and those that have got furthest take the seats.
//!
//! Nobody but the leader needs to know the jurors, since all stores are asked to [vouch](super::vouching) for a catalog.

use std::collections::BTreeMap;

use weir_catalog::Catalog;
use weir_catalog::extents::{Standing, StoreId};
use weir_runtime::faults::{planted, reached};

/// How many jurors a zone has. With fewer than three zones, the jury would be too small without more.
const SEATS: usize = 3;
const SEATS_IN_FEW_ZONES: usize = 5;
/// A zone is late once it has lacked an index for this long.
const LATE_TICKS: u64 = 2;

#[derive(Default)]
pub(super) struct Jury {
    zones: Vec<Zone>,
    /// Each machine's place in `zones`.
    zone_of: BTreeMap<String, usize>,
    /// What `zones` was made from, and the index of the catalog that last agreed with it.
    standings: Vec<Standing>,
    followed: u64,
}

struct Zone {
    /// The jurors are first.
    members: Vec<Member>,
    seats: usize,
    /// The oldest index that a juror lacks, and since when.
    lacking: Option<(u64, u64)>,
    is_late: bool,
}

pub(super) struct Member {
    pub machine: String,
    pub standing: Standing,
    /// The index that it has last said to be synced in its bookmark.
    index: u64,
}

impl Jury {
    /// Takes in the stores of `catalog`, and says whether they have changed. `index_of` gives what a machine has last said.
    pub fn follow(&mut self, catalog: &Catalog, index_of: impl Fn(&str) -> u64) -> bool {
        let (latest, stores) = (catalog.history.timelines.latest().index, || catalog.extents.standings());
        let standings = || stores().map(|(_, _, standing)| standing);
        if std::mem::replace(&mut self.followed, latest) == latest || standings().eq(self.standings.iter().copied()) {
            return false;
        }
        let mut zones = BTreeMap::<&str, Vec<Member>>::new();
        for (machine, zone, standing) in stores() {
            let member = Member { machine: machine.to_owned(), standing, index: index_of(machine) };
            zones.entry(zone).or_default().push(member);
        }
        let seats = if zones.len() < 3 { SEATS_IN_FEW_ZONES } else { SEATS };
        let seats = if planted("one-juror-speaks-for-a-zone") { 1 } else { seats };
        let (before, mut zone_of) = (std::mem::take(&mut self.zones), BTreeMap::new());
        for mut members in zones.into_values() {
            let is_fit = |member: &Member| catalog.sessions.is_fit(member.standing.session);
            members.sort_by_key(|it| std::cmp::Reverse((it.standing.is_counted, is_fit(it), it.index)));
            zone_of.extend(members.iter().map(|member| (member.machine.clone(), self.zones.len())));
            let lacking = members.iter().find_map(|it| before[*self.zone_of.get(&it.machine)?].lacking);
            self.zones.push(Zone { seats: seats.min(members.len()), members, lacking, is_late: false });
        }
        (self.zone_of, self.standings) = (zone_of, standings().collect());
        true
    }

    /// Notes that the bookmark of `machine` is at `index`, and says whether its store is called.
    pub fn hear(&mut self, machine: &str, index: u64) -> bool {
        let Some(zone) = self.zone_of.get(machine).map(|place| &mut self.zones[*place]) else { return false };
        let place = zone.members.iter().position(|member| member.machine == machine).expect("it is in its zone");
        zone.members[place].index = index;
        let hindmost = (0..zone.seats).min_by_key(|seat| zone.members[*seat].index).expect("a zone has a store");
        let may_be_seated = zone.is_late && place >= zone.seats && zone.members[place].standing.is_counted;
        if may_be_seated && zone.members[hindmost].index < index {
            reached("juror-is-replaced");
            zone.members.swap(place, hindmost);
        }
        place < zone.called().len()
    }

    /// Finds the zones that are late at `tick`, when the last round that began is for the index `asked`.
    pub fn review(&mut self, asked: u64, tick: u64) {
        for zone in &mut self.zones {
            let synced = zone.jurors().iter().map(|juror| juror.index).min().unwrap_or(asked);
            zone.lacking.take_if(|(index, _)| *index <= synced);
            zone.lacking = zone.lacking.or((synced < asked).then_some((asked, tick)));
            zone.is_late = zone.lacking.is_some_and(|(_, since)| tick >= since + LATE_TICKS);
        }
    }

    /// The stores that are to move their bookmarks in each round.
    pub fn called(&self) -> impl Iterator<Item = &Member> {
        self.zones.iter().flat_map(Zone::called)
    }

    /// Those of them that have `index`.
    pub fn having(&self, index: u64) -> impl Iterator<Item = StoreId> {
        self.called().filter(move |member| member.index >= index).map(|member| member.standing.id)
    }

    /// The jurors that a round for `index` waits for.
    pub fn awaited_jurors(&self, index: u64) -> impl Iterator<Item = StoreId> {
        let jurors = self.zones.iter().flat_map(Zone::jurors);
        jurors.filter(move |juror| juror.is_awaited(index)).map(|juror| juror.standing.id)
    }

    /// The same, with the stores that could take their seats, and whether each is called yet.
    pub fn awaited(&self, index: u64) -> impl Iterator<Item = (&Member, bool)> {
        let lacking = self.zones.iter().filter(move |zone| zone.jurors().iter().any(|juror| juror.is_awaited(index)));
        let members = lacking.flat_map(|zone| (0..).zip(&zone.members).map(|(at, it)| (it, at < zone.called().len())));
        members.filter(move |(member, _)| member.is_awaited(index))
    }
}

impl Zone {
    fn jurors(&self) -> &[Member] {
        &self.members[..self.seats]
    }

    fn called(&self) -> &[Member] {
        if self.is_late { &self.members } else { self.jurors() }
    }
}

impl Member {
    fn is_awaited(&self, index: u64) -> bool {
        self.standing.is_counted && self.index < index
    }
}
