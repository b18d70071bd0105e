//! An ordered map for each key.
//!
//! An entry's position has the encoded key, a zero and the [name](super::name), so a key's entries lie together and in order.

use std::ops::{Bound, RangeBounds};

use futures::future::LocalBoxFuture;
use weir_runtime::faults::planted;

use super::position::{OwnedPosition, Position};
use super::range::{self, SLOT, Wanted};
use super::spellings::Heading;
use super::{Archive, Fetched, LARGEST_FETCH_BYTES, Lookup, Name, WORTH_A_FETCH_BYTES, spell};
use crate::encoding::decode;
use crate::{Data, EncodingError, Key, StateError};

const BEFORE_NAME: u8 = 0;

/// Something that only the store knows. Give it to [`Archive::fetch_missed`], and ask again.
pub struct Miss(Missed);

enum Missed {
    Entry(OwnedPosition),
    Range(Wanted),
    Spelling(Heading),
}

/// What is left of a range of one key's entries, which [`Archive::read_range`] takes from either end.
#[derive(Clone)]
pub struct NameRange(Result<Wanted, Heading>);

impl NameRange {
    /// Asks for its first `entries`, or its last.
    pub fn miss(&self, is_backward: bool, entries: usize) -> Miss {
        Miss(self.0.clone().map_or_else(Missed::Spelling, |all| Missed::Range(Wanted { is_backward, entries, ..all })))
    }
}

/// These are for an archive of [maps](super::ArchiveKind::Maps), and all of them must be given one type of name.
impl<K: Key, V: Data> Archive<K, V> {
    /// The value of the entry `name` of `key`, if memory knows.
    pub fn get_named(&mut self, key: &K, name: &impl Name) -> Result<Option<V>, Miss> {
        spell(&self.spellings, key, &mut self.scratch).map_err(|heading| Miss(Missed::Spelling(heading)))?;
        add_name(name, &mut self.scratch);
        let position = Position::new(key.token(&self.tree.storage.tokenizer), &self.scratch, SLOT);
        match self.tree.get(position, usize::MAX, |bytes| self.decode_value(bytes)) {
            Lookup::Found(value) => Ok(Some(value)),
            Lookup::Absent => Ok(None),
            Lookup::NotInMemory => Err(Miss(Missed::Entry(position.into_owned()))),
        }
    }

    /// Sets the entry `name` of `key`, or deletes it. See [`Archive::put`].
    pub fn set_named(&mut self, key: &K, name: &impl Name, value: Option<&V>) {
        self.write(key, |out| add_name(name, out), SLOT, value);
    }

    /// The entries of `key` that have these `names`. It reads nothing yet.
    pub fn range<N: Name>(&self, key: &K, names: impl RangeBounds<N>) -> NameRange {
        let mut low = Vec::with_capacity(64);
        if let Err(heading) = spell(&self.spellings, key, &mut low) {
            return NameRange(Err(heading));
        }
        let (key_bytes, mut high) = (low.len(), Vec::with_capacity(64));
        high.extend_from_slice(&low);
        for (bound, out, is_high) in [(names.start_bound(), &mut low, false), (names.end_bound(), &mut high, true)] {
            match bound {
                Bound::Included(name) | Bound::Excluded(name) => {
                    add_name(name, out);
                    // Nothing lies between a name, and that name followed by a zero.
                    out.extend((matches!(bound, Bound::Included(_)) == is_high).then_some(0));
                }
                Bound::Unbounded => out.push(BEFORE_NAME + u8::from(is_high)),
            }
        }
        let token = key.token(&self.tree.storage.tokenizer);
        NameRange(Ok(Wanted { token, key_bytes, bounds: [low, high], is_backward: false, entries: 0 }))
    }

    /// Takes up to so many `entries` from the front of `range`, or from its back, and gives them to `visit`, each with its
    /// size in bytes. Says whether memory had all that this took. If it did and they were fewer, there are no more.
    pub fn read_range<N: Name>(
        &self,
        NameRange(wanted): &mut NameRange,
        is_backward: bool,
        entries: usize,
        mut visit: impl FnMut(N, V, usize),
    ) -> bool {
        let Ok(wanted) = wanted else { return false };
        (wanted.is_backward, wanted.entries) = (is_backward, entries);
        let key_bytes = wanted.key_bytes;
        range::read(&self.tree, wanted, &mut (), |position, value| {
            let name = take_name(&position.key[key_bytes..]).unwrap_or_else(|error| panic!("{error}"));
            visit(name, self.decode_value(value), position.key.len() + value.len());
        })
    }

    /// Like [`Archive::fetch_some_to_keep`].
    pub fn fetch_missed(&mut self, misses: Vec<Miss>) -> LocalBoxFuture<'static, Fetched> {
        let most_bytes = (self.tree.options.memory_bytes / 16).clamp(WORTH_A_FETCH_BYTES, LARGEST_FETCH_BYTES);
        let (mut fetched, mut ranges) = (Fetched::new(self.tree.clone(), Some(most_bytes), true), Vec::new());
        let mut headings = Vec::new();
        for Miss(missed) in misses.into_iter().filter(|_| !planted("map-fetches-nothing")) {
            match missed {
                Missed::Entry(position) => fetched.add(position),
                Missed::Range(wanted) => ranges.push(wanted),
                Missed::Spelling(heading) => headings.push(heading),
            }
        }
        self.load(fetched, ranges, &headings)
    }
}

/// The key and the name in what a [scan](super::scan_archive) of maps gives as a key.
pub fn split_name<K: Key, N: Name>(mut bytes: &[u8]) -> Result<(K, N), StateError> {
    Ok((decode(&mut bytes)?, take_name(bytes)?))
}

#[inline]
fn add_name(name: &impl Name, out: &mut Vec<u8>) {
    out.push(BEFORE_NAME);
    name.write_sortable(true, out);
}

#[inline]
fn take_name<N: Name>(bytes: &[u8]) -> Result<N, StateError> {
    let take = |mut rest| N::take_sortable(&mut rest, true).filter(|_| rest.is_empty());
    let wrong_type = || StateError::WrongType { type_name: std::any::type_name::<N>(), cause: EncodingError::Invalid };
    bytes.strip_prefix(&[BEFORE_NAME]).and_then(take).ok_or_else(wrong_type)
}
