//! Keys that a sender has sent before, and that its receiver still knows.
//!
//! An id of 8 bytes is then sent as the number of its slot, which takes 2 or 3. Both ends have the same table, and change
//! it in the same way after each batch. So every batch must be unpacked, in order, and none can be stored.
//!
//! A column is the batch's number, how many groups the table has after it, each key's packed slot, and the packed keys
//! that have none. Slot 0 stands for those.

use std::hint::select_unpredictable;

use crate::{Error, narrow, pack, prefetch, put_varint, take_varint, unpack};

const GROUP: usize = 8;
/// A table grows when its groups have this many keys on average. A key whose group is full is not learnt.
const MOST_USED: usize = 6;
/// A table stays this small until keys have come back [`FEWEST_HITS`] times, so ids that never do cost next to nothing.
const FIRST_GROUPS: usize = 64;
const FEWEST_HITS: u64 = 256;
const MOST_GROUPS: usize = 1 << 22;
/// A table is judged after this many look-ups, or 8 for each slot. If it has found under a quarter, it begins again.
const FEWEST_JUDGED: u64 = 1 << 22;
/// Keys that lie closer together than this pack about as well by themselves.
const LEAST_DISTANCE: u64 = 1 << 32;
/// So many cache misses overlap.
const STRIDE: usize = 128;
/// A look-up asks for the group of the key that comes this much later.
const AHEAD: usize = 48;

/// One end's table of the keys on one channel.
#[derive(Default)]
pub struct Dictionary {
    groups: Vec<Group>,
    keys: usize,
    batches: u64,
    /// What the last batch has to teach. It waits, since a receiver may unpack that batch again.
    unknown: Vec<i64>,
    next_groups: usize,
    /// The rest is the sender's alone.
    most_groups: usize,
    look_ups: u64,
    hits: u64,
}

/// One cache line. Empty slots are 0, and come last.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Group([i64; GROUP]);

impl Dictionary {
    /// A sender's, which will take at most `bytes`, or 4 KiB. A receiver's is the default, and takes as much as its sender's.
    pub fn within(bytes: usize) -> Dictionary {
        Dictionary { most_groups: (bytes / size_of::<Group>()).min(MOST_GROUPS), ..Dictionary::default() }
    }

    pub(crate) fn suits(keys: &[i64]) -> bool {
        keys.windows(2).take(8).filter(|pair| pair[0].abs_diff(pair[1]) >= LEAST_DISTANCE).count() >= 4
    }

    /// Appends `keys`, and leaves their slots in their place.
    pub(crate) fn pack(&mut self, keys: &mut [i64], out: &mut Vec<u8>) {
        self.learn();
        self.find_slots(keys);
        self.look_ups += keys.len() as u64;
        self.hits += (keys.len() - self.unknown.len()) as u64;
        self.next_groups = self.choose_groups();
        put_varint(self.batches, out);
        put_varint(self.next_groups as u64, out);
        pack(keys, out);
        pack(&self.unknown, out);
    }

    /// Appends the `count` keys of the next batch to `out`, or those of the last again.
    pub(crate) fn unpack(&mut self, bytes: &mut &[u8], count: usize, out: &mut Vec<i64>) -> Result<(), Error> {
        let (batch, groups, start) = (take_varint(bytes)?, narrow(take_varint(bytes)?)?, out.len());
        if batch == self.batches + 1 {
            self.learn();
        }
        unpack(bytes, count, out)?;
        self.unknown.clear();
        unpack(bytes, out[start..].iter().filter(|&&slot| slot == 0).count(), &mut self.unknown)?;
        if batch != self.batches || groups > self.groups_with_room() {
            return Err(Error::Invalid);
        }
        self.next_groups = groups;
        let mut unknown = self.unknown.iter();
        let (keys, groups) = (&mut out[start..], &self.groups[..]);
        let ask_for = |&slot: &i64| prefetch(groups.as_ptr().wrapping_add(slot as usize / GROUP));
        keys.iter().take(AHEAD).for_each(ask_for);
        for turn in 0..keys.len() {
            keys.get(turn + AHEAD).into_iter().for_each(ask_for);
            let slot = keys[turn] as usize;
            let known = || groups.get(slot / GROUP).map(|group| &group.0[slot % GROUP]);
            keys[turn] = *if slot == 0 { unknown.next() } else { known() }.ok_or(Error::Invalid)?;
        }
        Ok(())
    }

    /// Puts each key's slot in its place, and notes those that have none.
    fn find_slots(&mut self, keys: &mut [i64]) {
        let groups = if self.groups.is_empty() { &[Group([0; GROUP])] } else { &self.groups[..] };
        let ask_for = |&key: &i64| prefetch(groups.as_ptr().wrapping_add(home(key, groups.len())));
        keys.iter().take(AHEAD).for_each(ask_for);
        for turn in 0..keys.len() {
            keys.get(turn + AHEAD).into_iter().for_each(ask_for);
            let (key, at) = (keys[turn], home(keys[turn], groups.len()));
            let slots = groups[at].0.iter().enumerate().map(|(place, &known)| (at << GROUP.ilog2() | place, known));
            let slot = slots.rfold(0, |found, (slot, known)| select_unpredictable(known == key, slot, found));
            if slot == 0 {
                self.unknown.push(key);
            }
            keys[turn] = slot as i64;
        }
    }

    /// How many groups the table is to have after this batch. With none, it forgets all.
    fn choose_groups(&mut self) -> usize {
        if self.look_ups >= FEWEST_JUDGED.max((8 * GROUP * self.groups.len()) as u64)
            && 4 * std::mem::take(&mut self.hits) < std::mem::take(&mut self.look_ups)
        {
            return 0;
        }
        let may_grow = self.groups.len() > FIRST_GROUPS || self.hits >= FEWEST_HITS;
        if may_grow { self.groups_with_room().min(self.most_groups.max(FIRST_GROUPS)) } else { FIRST_GROUPS }
    }

    fn groups_with_room(&self) -> usize {
        let needed = (self.keys + self.unknown.len()).div_ceil(MOST_USED);
        if needed <= self.groups.len() { self.groups.len() } else { needed + needed / 2 }.max(FIRST_GROUPS)
    }

    /// Ends the last batch, and begins the next.
    fn learn(&mut self) {
        self.batches += 1;
        if self.next_groups != self.groups.len() {
            self.resize(self.next_groups);
        }
        for some in self.unknown.chunks(STRIDE) {
            some.iter().for_each(|&key| prefetch(self.groups.as_ptr().wrapping_add(home(key, self.groups.len()))));
            for &key in some.iter().filter(|&&key| key != 0) {
                let at = home(key, self.groups.len());
                if let Some(Group(slots @ [.., 0])) = self.groups.get_mut(at)
                    && !slots.iter().fold(false, |any, &known| any | (known == key))
                {
                    slots[slots.iter().filter(|&&known| known != 0).count()] = key;
                    self.keys += 1;
                }
            }
        }
        self.unknown.clear();
    }

    /// Keys keep their order, so this goes through both tables once.
    #[cold]
    fn resize(&mut self, count: usize) {
        let (old, mut used) = (std::mem::replace(&mut self.groups, vec![Group::default(); count]), vec![0u8; count]);
        for key in old.iter().flat_map(|group| group.0).filter(|_| count > 0) {
            let at = home(key, count);
            if let Some(slot) = self.groups[at].0.get_mut(usize::from(used[at])) {
                (*slot, used[at]) = (key, used[at].wrapping_add((key != 0).into()));
            }
        }
        self.keys = used.into_iter().map(usize::from).sum();
    }
}

/// Ids that are chosen to share a group are only sent whole.
#[inline(always)]
fn home(key: i64, groups: usize) -> usize {
    let hash = (key as u64 ^ key as u64 >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    (hash.wrapping_mul(groups as u64) >> 32) as usize
}
