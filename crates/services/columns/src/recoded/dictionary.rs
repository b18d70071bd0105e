//! The keys of a partition, in the order in which they first came. A key's place in that order is its *id*.
//!
//! Keys that are numbers and keys that are texts are counted apart. A dictionary only grows, and is stored in [`Part`]s.

use std::hash::{BuildHasher, Hash};
use std::ops::Range;
use std::sync::Arc;

use foldhash::quality::RandomState;
use weir_packed::prefetch;
use wide::{CmpEq, i32x8};

use super::lists::{Lists, put_numbers};
use crate::cell::{Span, range, span};
use crate::texts::{self, Budget, TextWriter};
use crate::wire::{put_count, take_byte, take_count};
use crate::{MOST_RECORDS, Malformed, require};

/// No dictionary's keys take more memory than this.
pub const LARGEST_DICTIONARY: usize = 32 << 20;

const FORMAT: u8 = 1;

/// Keys of one type.
pub(super) trait KeyList: Default {
    type Key: ?Sized + Hash + Eq;

    fn of(part: &Part) -> &Run<Self>;
    fn count(&self) -> usize;
    fn key(&self, place: usize) -> &Self::Key;
    /// Asks for the memory that [`Self::key`] needs first. There need be no such key.
    fn prefetch(&self, place: usize);
    fn add(&mut self, key: &Self::Key);
    fn reserve(&mut self, count: usize);
    fn memory_bytes(key: &Self::Key) -> usize;
    fn write(&self, output: &mut Vec<u8>);
    fn read(lists: &mut Lists<'_>) -> Result<Self, Malformed>;

    fn keys(&self, places: Range<usize>) -> impl Iterator<Item = &Self::Key> {
        places.map(|place| self.key(place))
    }
}

impl KeyList for Vec<i64> {
    type Key = i64;

    #[inline(always)]
    fn of(part: &Part) -> &Run<Self> {
        &part.numbers
    }

    #[inline(always)]
    fn count(&self) -> usize {
        self.len()
    }

    #[inline(always)]
    fn key(&self, place: usize) -> &i64 {
        &self[place]
    }

    #[inline(always)]
    fn prefetch(&self, place: usize) {
        prefetch(self.as_ptr().wrapping_add(place));
    }

    #[inline(always)]
    fn add(&mut self, key: &i64) {
        self.push(*key);
    }

    fn reserve(&mut self, count: usize) {
        Vec::reserve(self, count);
    }

    #[inline(always)]
    fn memory_bytes(key: &i64) -> usize {
        size_of_val(key)
    }

    fn write(&self, output: &mut Vec<u8>) {
        put_numbers(self, output);
    }

    fn read(lists: &mut Lists<'_>) -> Result<Self, Malformed> {
        lists.take_numbers()
    }
}

/// Texts, one after another.
#[derive(Default)]
pub(super) struct Texts {
    pub buffer: Vec<u8>,
    ends: Vec<u32>,
}

impl Texts {
    /// Adds the `count` that a [`TextWriter`] wrote.
    pub fn unpack(&mut self, input: &mut &[u8], count: usize, budget: &Budget) -> Result<(), Malformed> {
        let mut buffer = Vec::new();
        for text in texts::read(input, count, &mut buffer, &budget.clone())?.into_iter().map(range) {
            budget.spend(text.len())?;
            self.add(&buffer[text]);
        }
        Ok(())
    }

    /// Where they lie in the buffer.
    pub fn spans(&self) -> Vec<Span> {
        (0..self.count()).map(|place| span(self.range(place))).collect()
    }

    #[inline(always)]
    fn range(&self, place: usize) -> Range<usize> {
        place.checked_sub(1).map_or(0, |before| self.ends[before] as usize)..self.ends[place] as usize
    }
}

impl KeyList for Texts {
    type Key = [u8];

    #[inline(always)]
    fn of(part: &Part) -> &Run<Self> {
        &part.texts
    }

    #[inline(always)]
    fn count(&self) -> usize {
        self.ends.len()
    }

    #[inline(always)]
    fn key(&self, place: usize) -> &[u8] {
        &self.buffer[self.range(place)]
    }

    #[inline(always)]
    fn prefetch(&self, place: usize) {
        prefetch(self.ends.as_ptr().wrapping_add(place));
    }

    #[inline(always)]
    fn add(&mut self, key: &[u8]) {
        self.buffer.extend_from_slice(key);
        self.ends.push(self.buffer.len() as u32);
    }

    fn reserve(&mut self, count: usize) {
        self.ends.reserve(count);
    }

    #[inline(always)]
    fn memory_bytes(key: &[u8]) -> usize {
        key.len() + size_of::<u32>()
    }

    fn write(&self, output: &mut Vec<u8>) {
        put_count(self.count(), output);
        let mut writer = TextWriter::default();
        self.spans().chunks(MOST_RECORDS).for_each(|some| _ = writer.write(&self.buffer, some, output));
    }

    fn read(lists: &mut Lists<'_>) -> Result<Self, Malformed> {
        let (mut texts, count) = (Texts::default(), take_count(&mut lists.input, usize::MAX)?);
        lists.numbers.spend(count)?;
        while texts.count() < count {
            texts.unpack(&mut lists.input, MOST_RECORDS.min(count - texts.count()), &lists.bytes)?;
        }
        texts.buffer.shrink_to_fit();
        texts.ends.shrink_to_fit();
        Ok(texts)
    }
}

/// Keys whose ids follow each other.
pub(super) struct Run<List> {
    pub first_id: usize,
    pub list: List,
}

impl<List: KeyList> Run<List> {
    fn read(lists: &mut Lists<'_>) -> Result<Run<List>, Malformed> {
        Ok(Run { first_id: take_count(&mut lists.input, LARGEST_DICTIONARY)?, list: List::read(lists)? })
    }

    fn keys(&self) -> impl Iterator<Item = &List::Key> {
        self.list.keys(0..self.list.count())
    }

    fn memory_bytes(&self) -> usize {
        self.keys().map(List::memory_bytes).sum()
    }

    /// The id after its last.
    #[inline(always)]
    fn end(&self) -> usize {
        self.first_id.wrapping_add(self.list.count())
    }
}

/// The keys of some parts, which it shares with their other users, and then some of its own.
pub(super) struct Runs<List> {
    parts: Vec<Arc<Part>>,
    /// The id after the last of each part.
    ends: Vec<usize>,
    own: Run<List>,
}

impl<List: KeyList> Runs<List> {
    pub fn new(parts: &[Arc<Part>], own: Run<List>) -> Runs<List> {
        Runs { parts: parts.to_vec(), ends: parts.iter().map(|part| List::of(part).end()).collect(), own }
    }

    /// Fails unless the ids of `parts` count up from 0.
    fn of(parts: &[Arc<Part>]) -> Result<Runs<List>, Malformed> {
        let mut runs = parts.iter().map(|part| List::of(part));
        let first_id = runs.try_fold(0, |end, run| require(run.first_id == end).map(|()| run.end()))?;
        Ok(Runs::new(parts, Run { first_id, list: List::default() }))
    }

    #[inline(always)]
    pub fn count(&self) -> usize {
        self.own.end()
    }

    #[inline(always)]
    pub fn get(&self, id: usize) -> Option<&List::Key> {
        let (list, place) = self.locate(id);
        (place < list.count()).then(|| list.key(place))
    }

    /// There need be no such key.
    #[inline(always)]
    pub fn prefetch(&self, id: usize) {
        let (list, place) = self.locate(id);
        list.prefetch(place);
    }

    #[inline(always)]
    fn locate(&self, id: usize) -> (&List, usize) {
        let part = self.parts.get(self.ends.partition_point(|&end| end <= id));
        let run = part.map_or(&self.own, |part| List::of(part));
        (&run.list, id.wrapping_sub(run.first_id))
    }

    /// All from the id `first` on.
    fn keys_from(&self, first: usize) -> impl Iterator<Item = &List::Key> {
        let runs = self.parts.iter().map(|part| List::of(part)).chain([&self.own]);
        runs.flat_map(move |run| run.list.keys(first.saturating_sub(run.first_id)..run.list.count()))
    }

    fn list_from(&self, first: usize) -> List {
        let mut list = List::default();
        list.reserve(self.count().saturating_sub(first));
        self.keys_from(first).for_each(|key| list.add(key));
        list
    }
}

/// The keys that were added to a dictionary between two moments.
pub struct Part {
    numbers: Run<Vec<i64>>,
    texts: Run<Texts>,
    memory_bytes: usize,
}

impl Part {
    /// Reads what [`Dictionary::write_part`] wrote.
    pub fn read(mut bytes: &[u8]) -> Result<Part, Malformed> {
        require(take_byte(&mut bytes)? == FORMAT)?;
        let lists = &mut Lists::new(bytes, LARGEST_DICTIONARY / size_of::<u32>(), LARGEST_DICTIONARY);
        let (numbers, texts): (Run<Vec<i64>>, Run<Texts>) = (Run::read(lists)?, Run::read(lists)?);
        Ok(Part { memory_bytes: numbers.memory_bytes() + texts.memory_bytes(), numbers, texts })
    }

    /// What its keys take.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }
}

/// A dictionary that finds the ids of keys, and takes new ones.
pub struct Dictionary {
    pub(super) numbers: Index<Vec<i64>>,
    pub(super) texts: Index<Texts>,
    pub(super) room: Room,
}

/// The memory of a dictionary's keys.
#[derive(Default)]
pub(super) struct Room {
    pub taken: usize,
    pub most: usize,
    /// See [`Dictionary::missed_bytes`].
    pub missed: usize,
}

impl Dictionary {
    /// One that has all keys of `parts`, and takes more until they have `most_bytes` in all.
    pub fn new(parts: &[Arc<Part>], most_bytes: usize) -> Result<Dictionary, Malformed> {
        let room = Room { taken: parts.iter().map(|it| it.memory_bytes).sum(), ..Room::default() };
        let mut dictionary = Dictionary { numbers: Index::of(parts)?, texts: Index::of(parts)?, room };
        dictionary.limit_to(most_bytes);
        Ok(dictionary)
    }

    /// Has it take more keys until they have `most_bytes` in all.
    pub fn limit_to(&mut self, most_bytes: usize) {
        self.room.most = most_bytes.min(LARGEST_DICTIONARY);
    }

    /// From now on only the keys of `parts`, which are its first, are replaced with ids. It still takes others.
    pub fn use_only(&mut self, parts: &[Arc<Part>]) -> Result<(), Malformed> {
        self.room.missed = 0;
        self.numbers.use_only(parts).and_then(|()| self.texts.use_only(parts))
    }

    /// The memory of its keys, without their index.
    pub fn key_bytes(&self) -> usize {
        self.room.taken
    }

    /// That of the keys which have come again since [`Self::use_only`], and were not among those that it may use.
    pub fn missed_bytes(&self) -> usize {
        self.room.missed
    }

    /// The part with all its keys that come after the `earlier` parts, unless there are none.
    pub fn write_part(&self, earlier: &[Arc<Part>]) -> Option<Vec<u8>> {
        let mut output = vec![FORMAT];
        let count = self.numbers.write_run(earlier, &mut output) + self.texts.write_run(earlier, &mut output);
        (count > 0).then_some(output)
    }
}

/// A hash table with open addressing. It is ours so that a look-up of many keys can wait for the memory of all at once.
pub(super) struct Index<List> {
    pub keys: Runs<List>,
    /// How many of those may be replaced with their ids, unless all may.
    pub usable: Option<usize>,
    /// From half to three quarters of their slots are taken, so nearly all keys are in the first group that is tried.
    groups: Vec<Group>,
    /// Nobody can aim at its collisions, and no id depends on its seed.
    hasher: RandomState,
}

/// Each slot is [`VACANT`], or has an id and the [tag](tag_of) of its key. Vacant ones come last.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Group([u32; GROUP]);

const GROUP: usize = 8;
const VACANT: u32 = 0;
const ID_MASK: u32 = (1 << 24) - 1;
/// So many cache misses overlap.
const STRIDE: usize = 64;

/// Some bits of `hash`, above those of an id. They are never all zero.
#[inline(always)]
fn tag_of(hash: u64) -> u32 {
    ((hash >> 56) as u32).max(1) << 24
}

impl Group {
    /// The likeliest id for `hash`. It may be any number.
    #[inline(always)]
    fn guess(&self, hash: u64) -> usize {
        (self.0[self.slots_with(tag_of(hash)).trailing_zeros() as usize % GROUP] & ID_MASK) as usize
    }

    fn ids_like(&self, hash: u64) -> impl Iterator<Item = usize> {
        let slots = std::iter::successors(Some(self.slots_with(tag_of(hash))), |it| Some(it & it.wrapping_sub(1)));
        slots.map_while(|slots| Some((self.0.get(slots.trailing_zeros() as usize)? & ID_MASK) as usize))
    }

    #[inline(always)]
    fn vacancy(&self) -> Option<usize> {
        Some(self.slots_with(VACANT).trailing_zeros() as usize).filter(|&slot| slot < GROUP)
    }

    /// A bit for each slot that has `tag`.
    #[inline(always)]
    fn slots_with(&self, tag: u32) -> u32 {
        let tags = bytemuck::cast::<_, i32x8>(self.0) & i32x8::splat(!ID_MASK as i32);
        tags.cmp_eq(i32x8::splat(tag as i32)).move_mask() as u32
    }
}

impl<List: KeyList> Index<List> {
    fn of(parts: &[Arc<Part>]) -> Result<Index<List>, Malformed> {
        let mut index =
            Index { keys: Runs::of(parts)?, usable: None, groups: Vec::new(), hasher: RandomState::default() };
        index.rebuild();
        Ok(index)
    }

    /// It gives up its own copies of the keys that `parts` have.
    fn use_only(&mut self, parts: &[Arc<Part>]) -> Result<(), Malformed> {
        let mut keys = Runs::of(parts)?;
        self.usable = Some(keys.count());
        keys.own.list = self.keys.list_from(keys.count());
        self.keys = keys;
        Ok(())
    }

    /// Appends the id of each of `keys` to `ids`, or calls `lacks` with its place if it has no usable one by then.
    ///
    /// That is also told whether the key is in the list all the same.
    #[inline(always)]
    pub fn find_each(&mut self, keys: &List, ids: &mut Vec<i64>, mut lacks: impl FnMut(&mut Self, usize, bool)) {
        let usable = self.usable.unwrap_or(usize::MAX);
        let hashes = Vec::from_iter(keys.keys(0..keys.count()).map(|key| self.hasher.hash_one(key)));
        for (start, hashes) in (0..).step_by(STRIDE).zip(hashes.chunks(STRIDE)) {
            let mut guesses = [0; STRIDE];
            hashes.iter().for_each(|&hash| prefetch(self.groups.as_ptr().wrapping_add(home(&self.groups, hash))));
            for (guess, &hash) in guesses.iter_mut().zip(hashes) {
                *guess = self.groups[home(&self.groups, hash)].guess(hash);
                self.keys.prefetch(*guess);
            }
            for ((place, &hash), guess) in (start..usize::MAX).zip(hashes).zip(guesses) {
                let key = keys.key(place);
                match if self.keys.get(guess) == Some(key) { Some(guess) } else { self.find(hash, key) } {
                    Some(id) if id < usable => ids.push(id as i64),
                    found => lacks(self, place, found.is_some()),
                }
            }
        }
    }

    #[inline(never)]
    fn find(&self, hash: u64, key: &List::Key) -> Option<usize> {
        let mut place = home(&self.groups, hash);
        loop {
            let group = &self.groups[place];
            let found = group.ids_like(hash).find(|&id| self.keys.get(id) == Some(key));
            if found.is_some() || group.vacancy().is_some() {
                return found;
            }
            place = (place + 1) % self.groups.len();
        }
    }

    /// Adds a key that it lacks.
    pub fn add(&mut self, key: &List::Key) {
        self.keys.own.list.add(key);
        if 4 * self.keys.count() > 3 * GROUP * self.groups.len() {
            self.rebuild();
        } else {
            enter(&mut self.groups, self.keys.count() - 1, self.hasher.hash_one(key));
        }
    }

    fn rebuild(&mut self) {
        // The old table goes first, so that its memory can serve again.
        self.groups = Vec::new();
        self.groups.resize(2 * self.keys.count() / GROUP + 1, Group([VACANT; GROUP]));
        let (mut keys, mut hashes) = (self.keys.keys_from(0), [0; STRIDE]);
        for ids in (0..self.keys.count()).step_by(STRIDE).map(|start| start..self.keys.count().min(start + STRIDE)) {
            for (hash, key) in hashes.iter_mut().zip(&mut keys) {
                *hash = self.hasher.hash_one(key);
                prefetch(self.groups.as_ptr().wrapping_add(home(&self.groups, *hash)));
            }
            ids.zip(hashes).for_each(|(id, hash)| enter(&mut self.groups, id, hash));
        }
    }

    /// Says how many keys it has written.
    fn write_run(&self, earlier: &[Arc<Part>], output: &mut Vec<u8>) -> usize {
        let first = earlier.iter().map(|part| List::of(part).list.count()).sum();
        let list = self.keys.list_from(first);
        put_count(first, output);
        list.write(output);
        list.count()
    }
}

#[inline(always)]
fn enter(groups: &mut [Group], id: usize, hash: u64) {
    let mut place = home(groups, hash);
    loop {
        if let Some(slot) = groups[place].vacancy() {
            return groups[place].0[slot] = tag_of(hash) | id as u32;
        }
        place = (place + 1) % groups.len();
    }
}

/// The first group in which to look.
#[inline(always)]
fn home(groups: &[Group], hash: u64) -> usize {
    (u64::from(hash as u32).wrapping_mul(groups.len() as u64) >> 32) as usize
}
