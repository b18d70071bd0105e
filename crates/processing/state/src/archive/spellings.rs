//! Keys that are equal, though they are encoded otherwise: 1.5 and 1.50, or one instant in two time zones.
//!
//! An archive finds a key by its bytes. So all entries of a key lie under the first *spelling* that it was given, and a
//! second archive lists those by [`Hash`], in which equal keys agree. Another program may hash otherwise. It makes the list
//! anew from the entries, as does one that finds none.
//!
//! A put never waits. One whose key's spelling is not in memory is held back, until a read of that key or a snapshot needs it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use weir_catalog::{Token, Tokenizer};
use weir_runtime::faults::reached;

use super::position::Position;
use super::tree::Tree;
use super::{Archive, ArchiveKind, ArchiveManifest, ArchiveOptions, ArchiveSnapshot, Fetched, Lookup, scan};
use crate::encoding::{decode, encode, seal_entry, try_decode};
use crate::{Data, Key, StateError};

/// About what a put that is held back takes beside its bytes.
const HELD_BYTES: usize = 192;
const OURS: &str = "what is saved comes back";

/// Where a key is listed. The token is its own, so both archives are shared out alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Data)]
pub(super) struct Heading {
    token: u64,
    hash: u32,
}

impl Key for Heading {
    fn token(&self, _: &Tokenizer) -> Token {
        Token(self.token)
    }
}

/// The latest deadline under a heading, and the spelling of each key there with the latest deadline of its own entries.
type Listed = (i64, Vec<(i64, Vec<u8>)>);

/// A put or a delete, encoded.
pub(super) struct Put {
    pub key: Vec<u8>,
    /// What follows the key in a map.
    pub name: Vec<u8>,
    pub slot: u64,
    pub value: Vec<u8>,
}

pub(super) struct Spellings<K> {
    entries: Rc<Tree>,
    pub list: Archive<Heading, Listed>,
    held: BTreeMap<K, Vec<Put>>,
    pub held_bytes: usize,
    /// A seal covers the key as it is spelled.
    reseal: Option<fn(&mut Put)>,
}

impl<K: Key, V: Data> Archive<K, V> {
    /// Makes an archive that was just opened from `entries` take equal keys for one, however they are encoded. A read may
    /// then need two fetches in turn.
    ///
    /// `lists` are what [`Archive::snapshot_spellings`] gave in this very program. Without them, it reads all entries.
    pub async fn unite_spellings(
        &mut self,
        entries: &[ArchiveManifest],
        lists: Option<&[ArchiveManifest]>,
    ) -> Result<(), StateError> {
        let Tree { storage, tokens, options, .. } = &*self.tree;
        let kind = ArchiveKind::Expiring(|mut listed| try_decode(&mut listed).expect(OURS));
        let mut list = Archive::open(
            storage,
            tokens.clone(),
            ArchiveOptions { kind, retention: None, ..*options },
            lists.unwrap_or(&[]),
        );
        list.expire(self.now());
        let reseal = self.needs_seals.then_some(reseal::<K, V> as fn(&mut Put));
        let spellings = Spellings { entries: self.tree.clone(), list, held: BTreeMap::new(), held_bytes: 0, reseal };
        let spellings = self.spellings.insert(Rc::new(RefCell::new(spellings))).clone();
        if lists.is_some() {
            return Ok(());
        }
        let found = RefCell::new(Vec::new());
        let note = |position: Position<'_>, value: &[u8]| {
            let mut name = position.key;
            let (key, spelling) = (decode::<K>(&mut name)?, position.key[..position.key.len() - name.len()].to_vec());
            let put = Put { key: spelling, name: name.to_vec(), slot: position.slot(), value: value.to_vec() };
            found.borrow_mut().extend((!self.tree.schema.is_dead(value, self.now())).then_some((key, put)));
            Ok(())
        };
        let adopt = async || {
            adopt(&spellings, found.take()).await;
            self.room().await;
        };
        scan::scan::<K, StateError>(storage, tokens.clone(), entries, note, adopt).await
    }

    /// Waits until no put is held back, which a snapshot needs. `None` if none is.
    pub fn settle(&self) -> Option<LocalBoxFuture<'static, ()>> {
        let spellings = self.spellings.clone().filter(|spellings| !spellings.borrow().held.is_empty())?;
        Some(Box::pin(async move {
            while !spellings.borrow().held.is_empty() {
                let keys = Vec::from_iter(spellings.borrow().held.keys().cloned());
                let fetch = spellings.borrow_mut().fetch(&keys);
                let _in_memory = fetch.await;
                keys.iter().for_each(|key| _ = spellings.borrow_mut().release(key));
            }
        }))
    }

    /// What goes with a [snapshot](Archive::snapshot) that is taken at the same instant, if spellings are united.
    pub fn snapshot_spellings(&mut self) -> Option<LocalBoxFuture<'static, ArchiveSnapshot>> {
        let mut spellings = self.spellings.as_ref()?.borrow_mut();
        assert!(spellings.held.is_empty(), "an archive was not settled before its snapshot");
        Some(Box::pin(spellings.list.snapshot()))
    }
}

impl<K: Key> Spellings<K> {
    pub fn heading(&self, key: &K) -> Heading {
        let (tokenizer, mut hasher) = (&self.entries.storage.tokenizer, DefaultHasher::new());
        // With a secret, nobody outside can choose ids that crowd one heading.
        (tokenizer.integer(0), key).hash(&mut hasher);
        Heading { token: key.token(tokenizer).0, hash: hasher.finish() as u32 }
    }

    pub fn fetch<'a>(&mut self, keys: impl IntoIterator<Item = &'a K>) -> LocalBoxFuture<'static, Fetched> {
        self.fetch_headings(&Vec::from_iter(keys.into_iter().map(|key| self.heading(key))))
    }

    pub fn fetch_headings(&mut self, headings: &[Heading]) -> LocalBoxFuture<'static, Fetched> {
        self.list.fetch(headings.iter().map(|heading| (heading, 0)))
    }

    /// Appends the bytes under which the entries of `key` lie, if memory knows.
    pub fn spell(&mut self, key: &K, out: &mut Vec<u8>) -> Result<(), Heading> {
        match self.release(key)?.1.into_iter().find(|(_, spelling)| spells(spelling, key)) {
            Some((_, spelling)) => out.extend(spelling),
            None => encode(key, out),
        }
        Ok(())
    }

    pub fn put(&mut self, key: &K, put: Put) {
        match self.release(key) {
            Ok(mut listed) => self.apply(key, put, &mut listed),
            Err(_) => {
                reached("put-waits-for-its-spelling");
                self.held_bytes += put.memory_bytes();
                self.held.entry(key.clone()).or_default().push(put);
            }
        }
    }

    pub fn is_full(&self) -> bool {
        self.list.is_full() || self.held_bytes > self.entries.options.memory_bytes / 8
    }

    /// Applies the puts of `key` that were held back, and gives what is listed with it.
    fn release(&mut self, key: &K) -> Result<Listed, Heading> {
        let heading = self.heading(key);
        let mut listed = match self.list.get(&heading, 0) {
            Lookup::Found(listed) => listed,
            Lookup::Absent => (i64::MIN, Vec::new()),
            Lookup::NotInMemory => return Err(heading),
        };
        listed.1.retain(|&(deadline, _)| deadline > self.list.now());
        for put in self.held.remove(key).unwrap_or_default() {
            self.held_bytes -= put.memory_bytes();
            self.apply(key, put, &mut listed);
        }
        Ok(listed)
    }

    fn apply(&mut self, key: &K, mut put: Put, listed: &mut Listed) {
        self.respell(key, &mut put, listed);
        self.entries.put(Position::new(self.token(key), &put.whole_key(), put.slot), &put.value);
    }

    /// Gives `put` the spelling that is `listed` for `key`, or lists its own, for as long as its value lasts. Returns the
    /// one that it had, if that was another.
    fn respell(&mut self, key: &K, put: &mut Put, listed: &mut Listed) -> Option<Vec<u8>> {
        let deadline = match self.entries.schema.kind {
            _ if put.value.is_empty() => i64::MIN,
            ArchiveKind::Expiring(deadline) => deadline(&put.value),
            ArchiveKind::Slots | ArchiveKind::Maps => i64::MAX,
        };
        let place = listed.1.iter().position(|(_, spelling)| spells(spelling, key)).unwrap_or_else(|| {
            listed.1.push((i64::MIN, put.key.clone()));
            listed.1.len() - 1
        });
        if deadline > listed.1[place].0 {
            (listed.0, listed.1[place].0) = (listed.0.max(deadline), deadline);
            self.list.put(&self.heading(key), 0, listed);
        }
        let spelling = &listed.1[place].1;
        let other = (put.key != *spelling).then(|| std::mem::replace(&mut put.key, spelling.clone()))?;
        self.reseal.filter(|_| !put.value.is_empty()).inspect(|reseal| reseal(put));
        Some(other)
    }

    fn token(&self, key: &K) -> Token {
        key.token(&self.entries.storage.tokenizer)
    }
}

/// Lists the keys of entries that are saved already, and moves those that lie under a second spelling. If both spellings
/// have a value for one entry, nothing says which is newer: the first stays, unless it expires sooner.
async fn adopt<K: Key>(spellings: &RefCell<Spellings<K>>, found: Vec<(K, Put)>) {
    let fetch = spellings.borrow_mut().fetch(found.iter().map(|(key, _)| key));
    let (_in_memory, entries) = (fetch.await, spellings.borrow().entries.clone());
    let (mut strays, mut places) = (Vec::new(), Fetched::new(entries.clone(), None, false));
    for (key, mut put) in found {
        let mut spellings = spellings.borrow_mut();
        let mut listed = spellings.release(&key).expect("it was fetched");
        if let Some(other) = spellings.respell(&key, &mut put, &mut listed) {
            reached("entry-lies-under-a-second-spelling");
            let token = spellings.token(&key);
            entries.put(Position::new(token, &[&other[..], &put.name].concat(), put.slot), &[]);
            let place = Position::new(token, &put.whole_key(), put.slot).into_owned();
            places.add(place.clone());
            strays.push((place, put.value));
        }
    }
    let _in_memory = places.load(Vec::new()).await;
    for (place, value) in strays {
        let is_outlived = |first: &[u8]| matches!(entries.schema.kind, ArchiveKind::Expiring(deadline) if deadline(first) < deadline(&value));
        if entries.get(place.get(), usize::MAX, is_outlived) != Lookup::Found(false) {
            entries.put(place.get(), &value);
        }
    }
}

impl Put {
    fn whole_key(&self) -> Vec<u8> {
        [&self.key[..], &self.name].concat()
    }

    fn memory_bytes(&self) -> usize {
        HELD_BYTES + 2 * self.key.len() + self.name.len() + self.value.len()
    }
}

fn spells<K: Key>(mut spelling: &[u8], key: &K) -> bool {
    try_decode::<K>(&mut spelling).expect(OURS) == *key
}

fn reseal<K: Key, V: Data>(put: &mut Put) {
    let mut seal = &put.value[..];
    let (key, value): (K, V) = try_decode(&mut &put.key[..]).zip(try_decode(&mut seal)).expect(OURS);
    put.value.truncate(put.value.len() - seal.len());
    seal_entry(&key, &value, &mut put.value);
}
