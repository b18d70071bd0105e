//! Builds an archive straight from sorted input.

use std::ops::Range;
use std::rc::Rc;

use weir_catalog::{Token, TokenRange};

use super::position::Position;
use super::schema::Schema;
use super::writer::RunWriter;
use super::{ArchiveOptions, ArchiveSnapshot};
use crate::encoding::{Verifier, needs_seals, seal_entry};
use crate::{Data, Key, Storage};

const ENTRIES_BETWEEN_YIELDS: usize = 32_768;

/// Writes the first contents of an [`Archive`](super::Archive) as one run, in a few MB of memory.
///
/// Keys must come in order of token. For input in any other order, `put` it into an archive.
pub struct BulkWriter<K, V> {
    storage: Storage,
    range: TokenRange,
    writer: RunWriter,
    /// The latest token. Its entries are kept until the next, since they may come in any order.
    token: Token,
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    entries_since_yield: usize,
    keys: Verifier<K>,
    values: Verifier<V>,
    needs_seals: bool,
}

struct Entry {
    key: Range<usize>,
    slot: u64,
    value: Range<usize>,
}

impl<K: Key, V: Data> BulkWriter<K, V> {
    /// A writer for the keys in `range`.
    pub fn new(storage: &Storage, range: TokenRange, options: ArchiveOptions) -> BulkWriter<K, V> {
        let schema = Rc::new(Schema::of::<K, V>(storage.tokenizer, options.kind));
        BulkWriter {
            storage: storage.clone(),
            range,
            writer: RunWriter::new(&schema, storage.files.writer(crate::Haste::Epoch).into(), options.part_bytes, None),
            token: range.first,
            entries: Vec::new(),
            bytes: Vec::new(),
            entries_since_yield: 0,
            keys: Verifier::of_keys(),
            values: Verifier::of_values(),
            needs_seals: needs_seals::<K, V>(),
        }
    }

    /// Adds slots of `key`, in any order.
    ///
    /// # Panics
    /// If the key's token is below an earlier key's or outside the range, or, later, if a slot was given twice.
    pub async fn add(&mut self, key: &K, slots: impl IntoIterator<Item = (u64, V)>) {
        let token = key.token(&self.storage.tokenizer);
        assert!((self.token..=self.range.last).contains(&token), "key {key:?} is out of order, or another worker's");
        if token != self.token {
            self.write_token().await;
            self.token = token;
        }
        let key_bytes = append(key, &self.keys, &mut self.bytes);
        for (slot, value) in slots {
            let start = append(&value, &self.values, &mut self.bytes).start;
            if self.needs_seals {
                seal_entry(key, &value, &mut self.bytes);
            }
            self.entries.push(Entry { key: key_bytes.clone(), slot, value: start..self.bytes.len() });
        }
    }

    /// Makes the run durable, and gives it in the form that [`Archive::open`](super::Archive::open) takes.
    pub async fn finish(mut self) -> ArchiveSnapshot {
        self.write_token().await;
        ArchiveSnapshot::of(self.writer.finish(self.range, 0).await.map(Rc::new).as_slice())
    }

    async fn write_token(&mut self) {
        let position = |entry: &Entry| Position::new(self.token, &self.bytes[entry.key.clone()], entry.slot);
        self.entries.sort_unstable_by(|left, right| {
            if left.key == right.key { right.slot.cmp(&left.slot) } else { position(left).cmp(&position(right)) }
        });
        self.entries_since_yield += self.entries.len() + 1;
        for entry in self.entries.drain(..) {
            self.writer.push(position(&entry), &self.bytes[entry.value]);
        }
        self.bytes.clear();
        self.writer.write_if_due().await;
        if self.entries_since_yield >= ENTRIES_BETWEEN_YIELDS {
            self.entries_since_yield = 0;
            self.storage.host.yield_now().await;
        }
    }
}

#[inline]
fn append<T: Data>(value: &T, verifier: &Verifier<T>, out: &mut Vec<u8>) -> Range<usize> {
    let start = out.len();
    verifier.encode(value, out);
    start..out.len()
}
