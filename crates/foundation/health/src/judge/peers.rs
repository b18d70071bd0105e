//! Who pings whom.
//!
//! In a small cluster each machine pings all others. In a large one it has about 16 peers, which ping it in turn. That
//! shows a slow machine, a slow zone, and a machine that has lost a zone. A cut between just two machines does harm only
//! if the job needs that link, and then the coordinator says so, and the link is pinged too.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

use siphasher::sip::SipHasher13;
use weir_catalog::Catalog;

use super::{Judge, MachineId};
use crate::Peers;
use crate::timeouts::{DOUBT, ticks};

/// The machines lie on so many rings, in an order that their names decide. Neighbours on a ring are peers, so a machine
/// that comes or goes changes the peers of only a few others.
const RINGS: u8 = 8;
/// A machine has at least so many peers in each large zone. If it loses the zone, it then stands out from each of those.
const PEERS_IN_A_ZONE: usize = 2;
/// A zone is large if it has one in so many machines.
const LARGE_ZONE: usize = 10;
/// A machine pings no more than so many links that are in doubt.
const MOST_DOUBTS: usize = 16;

impl Judge {
    /// Gives each machine that has a prober its fixed peers.
    pub(super) fn choose_peers(&mut self) {
        let members = (0..).zip(&self.machines).filter(|(_, it)| it.silence.is_some());
        let members = Vec::from_iter(members.map(|(id, it)| (id, it.name.as_str(), it.zone.as_str())));
        let links = links(&members);
        self.machines.iter_mut().for_each(|machine| machine.peers.clear());
        for [one, other] in links.into_iter().filter(|[one, other]| one != other) {
            self.machines[one].peers.insert(other);
            self.machines[other].peers.insert(one);
        }
        self.forget_former_links();
    }

    /// Has two machines ping each other, since the job waits for one on the other.
    pub(super) fn doubt(&mut self, link: &[String; 2]) {
        let [Some(&one), Some(&other)] = link.each_ref().map(|name| self.ids.get(name)) else { return };
        for (end, peer) in [(one, other), (other, one)] {
            let machine = &mut self.machines[end];
            let has_room = machine.doubts.len() < MOST_DOUBTS || machine.doubts.contains_key(&peer);
            if end != peer && has_room && !machine.peers.contains(&peer) {
                machine.doubts.insert(peer, self.presence.now + ticks(DOUBT));
            }
        }
    }

    /// A link stays in doubt while either end is a suspect, or a probation would not try it.
    pub(super) fn end_doubts(&mut self) {
        let (now, mut has_any_ended) = (self.presence.now, false);
        let is_suspect = Vec::from_iter(self.machines.iter().map(|machine| machine.probation.is_some()));
        for (id, machine) in self.machines.iter_mut().enumerate() {
            let before = machine.doubts.len();
            machine.doubts.retain(|&peer, until| now < *until || is_suspect[id] || is_suspect[peer]);
            has_any_ended |= machine.doubts.len() < before;
        }
        if has_any_ended {
            self.forget_former_links();
        }
    }

    fn forget_former_links(&mut self) {
        let (machines, latest) = (&self.machines, &mut self.comparisons[crate::Resource::Network].latest);
        latest.retain(|[id, peer], _| machines[*id].peers.contains(peer) || machines[*id].doubts.contains_key(peer));
    }

    /// What the prober of `id` is to ping, unless the [digest](Peers::digest) that it `holds` is of the same.
    pub(super) fn peers_of(&self, catalog: &Catalog, id: MachineId, holds: u64) -> Option<Peers> {
        let machine = &self.machines[id];
        let fit = || machine.peers.iter().chain(machine.doubts.keys()).filter_map(|it| self.machines[*it].fit_prober);
        let is_suspect = machine.fit_prober.is_none();
        let digest = hash(&(Vec::from_iter(fit()), is_suspect));
        let probers = fit().filter_map(|session| Some((session, catalog.sessions.get(session)?.address.clone()?)));
        (digest != holds).then(|| Peers { digest, is_suspect, probers: probers.collect() })
    }
}

/// The pairs of `members`, given with their names and zones, that ping each other.
fn links(members: &[(MachineId, &str, &str)]) -> Vec<[MachineId; 2]> {
    if members.len() <= Peers::MOST_FOR_ALL_PAIRS {
        return members.iter().flat_map(|one| members.iter().map(|other| [one.0, other.0])).collect();
    }
    let (mut ring, mut links) = (members.to_vec(), Vec::new());
    for number in 0..RINGS {
        ring.sort_by_cached_key(|(_, name, _)| hash(&(name, number)));
        links.extend(ring.iter().zip(ring.iter().cycle().skip(1)).map(|(one, next)| [one.0, next.0]));
    }
    let zone_of = BTreeMap::from_iter(members.iter().map(|&(id, _, zone)| (id, zone)));
    let (mut sizes, mut peers) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, BTreeSet<_>>::new());
    zone_of.values().for_each(|zone| *sizes.entry(*zone).or_default() += 1);
    sizes.retain(|_, size| *size * LARGE_ZONE >= members.len());
    for (end, peer) in links.iter().flat_map(|&[one, other]| [(one, other), (other, one)]) {
        peers.entry((end, zone_of[&peer])).or_default().insert(peer);
    }
    for (place, &(id, ..)) in ring.iter().enumerate() {
        for &zone in sizes.keys() {
            let (known, onwards) =
                (peers.entry((id, zone)).or_default(), ring[place + 1..].iter().chain(&ring[..place]));
            let new = onwards.filter(|(other, _, its_zone)| *its_zone == zone && !known.contains(other));
            links.extend(new.take(PEERS_IN_A_ZONE.saturating_sub(known.len())).map(|other| [id, other.0]));
        }
    }
    links
}

fn hash(value: &impl Hash) -> u64 {
    let mut hasher = SipHasher13::new();
    value.hash(&mut hasher);
    hasher.finish()
}
