//! Reads records back before they leave. Only those that change workers would be changed, and a crash changes which do.

use std::hash::{BuildHasher, BuildHasherDefault, Hash, Hasher};

use weir_packed::Packer;
use weir_state::{Given, Proofreader, Unfit, encode_checked};

use crate::Data;

/// The sum of the hashes of the keys of `records`. It shows what serde does not, such as a field that is skipped.
pub(super) fn hash_keys<K: Hash, V>(records: &[(K, V)]) -> u64 {
    let hash = |(key, _): &(K, V)| BuildHasherDefault::<QuickHasher>::default().hash_one(key);
    records.iter().map(hash).fold(0, u64::wrapping_add)
}

#[derive(Default)]
struct QuickHasher(u64);

impl Hasher for QuickHasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        for word in bytes.chunks(8) {
            self.write_u64(word.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)));
        }
    }

    #[inline]
    fn write_u64(&mut self, word: u64) {
        self.0 = (self.0 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes();
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}

pub(super) struct Checker<T> {
    proofreader: Proofreader<T>,
    hash_keys: fn(&[T]) -> u64,
}

/// What the records in a packer must be read as.
#[derive(Default)]
pub(super) struct Expected {
    records: Given,
    keys: u64,
}

impl<T: Data> Checker<T> {
    pub fn new(hash_keys: fn(&[T]) -> u64) -> Checker<T> {
        Checker { proofreader: Proofreader::default(), hash_keys }
    }

    pub fn release_buffers(&mut self) {
        self.proofreader = Proofreader::default();
    }

    pub fn add_row(&self, record: &T, parcel: &mut Vec<u8>) -> Result<(), Unfit> {
        let start = parcel.len();
        let read = [encode_checked(record, parcel)];
        self.proofreader.check_type_by(record, Some(&parcel[start..]))?;
        let is_same = (self.hash_keys)(&read) == (self.hash_keys)(std::slice::from_ref(record));
        is_same.then_some(()).ok_or_else(Unfit::key::<T>)
    }

    #[inline]
    pub fn note(&self, records: &[T], expected: &mut Expected) -> Result<(), Unfit> {
        expected.keys = expected.keys.wrapping_add((self.hash_keys)(records));
        self.proofreader.note(records, &mut expected.records)
    }

    pub fn check(&mut self, packer: &Packer, expected: Expected) -> Result<(), Unfit> {
        let mut keys = 0u64;
        let add_keys = |read: &[T]| keys = keys.wrapping_add((self.hash_keys)(read));
        let were_read = self.proofreader.check(packer, expected.records, add_keys)?;
        (!were_read || keys == expected.keys).then_some(()).ok_or_else(Unfit::key::<T>)
    }
}
