//! Writing a delta, and describing a chain of them.
//!
//! A delta is a few *sections* by token, so that a new owner reads little that is not its own. A section is its
//! tombstones and then its entries, each as [`encode`](crate::encode) writes it.

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_catalog::extents::Span;
use weir_catalog::{Key, Token, TokenRange};
use weir_runtime::faults::planted;

use super::bitmap::Bitmap;
use super::chain::Label;
use super::{Table, WARM_BATCH, warm_entries};
use crate::encoding::{Drift, EntryEncoder, encoder_for_entries, encoder_for_keys};
use crate::storage::cover_by_extent;

const ENTRIES_AT_A_TIME: usize = 8192;
const MOST_SECTIONS: usize = 16;
const LEAST_RECORDS_PER_SECTION: usize = 4096;

/// A snapshot whose bytes are on their way to the store. It does not borrow the table, which may carry on.
#[must_use = "later snapshots build on this one"]
pub struct TableSnapshot {
    chain: Vec<Rc<OnceCell<SavedDelta>>>,
    /// The last delta of the chain, unless nothing had to be written.
    written: Option<WrittenDelta>,
}

struct WrittenDelta {
    /// Where it lies among the caller's parts.
    bytes: Range<u64>,
    range: TokenRange,
    sections: Vec<Section>,
}

/// Where one worker's table lies at one checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableManifest {
    /// Oldest first.
    pub(super) deltas: Vec<SavedDelta>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedDelta {
    pub span: Span,
    /// Only these tokens count. The bytes may hold others, from before a change of owners.
    pub range: TokenRange,
    pub sections: Vec<Section>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Section {
    /// It holds the tokens after the last section's, up to this one.
    pub last: Token,
    pub tombstones: usize,
    pub entries: usize,
    pub bytes: u64,
    /// Shows whether the program that reads these keys places them as the one that wrote them did.
    pub tokens: TokenSum,
    /// What the program that wrote the entries made of them. Only the first release wrote any that had one.
    pub drift: Drift,
}

/// A checksum of some tokens, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TokenSum(u32);

impl TokenSum {
    #[inline]
    pub fn add(&mut self, token: Token) {
        self.0 = self.0.wrapping_add((token.0 ^ token.0 >> 32) as u32);
    }
}

/// A delta whose contents are fixed, though some of its entries have yet to be encoded.
pub(super) struct Frozen<K, V> {
    /// `None` if nothing has to be written.
    delta: Option<(SectionWriter, Label)>,
    entries: usize,
    /// No entry before this place is still to be encoded.
    next_place: usize,
    /// Spares every method that changes an entry the bound `V: Serialize`.
    encode: EntryEncoder<K, V>,
}

impl<K: Key, V> Table<K, V> {
    /// Encodes the entry at `place` if a frozen snapshot still needs it as it is.
    #[inline]
    pub(super) fn before_change(&mut self, place: usize) {
        if self.unencoded.contains(place) && !planted("table-changes-frozen-entry") {
            self.encode_early(place);
        }
    }

    #[inline(never)]
    fn encode_early(&mut self, place: usize) {
        let Some(Frozen { delta: Some((writer, label)), encode, .. }) = &mut self.frozen else { unreachable!() };
        let entry = &self.entries[place];
        writer.add_entry(entry.0.token(&self.tokenizer), entry, *encode);
        self.homes[place] = *label;
        self.unencoded.set(place, false);
    }
}

impl<K: Key, V: Serialize + DeserializeOwned + 'static> Table<K, V> {
    /// Fixes the contents of the next snapshot without encoding them, which is nearly all of the work.
    ///
    /// The table may be used meanwhile: an entry that is about to change is encoded first.
    pub fn freeze(&mut self) {
        assert!(self.frozen.is_none(), "the last snapshot has not been taken");
        let entries = self.choose_what_to_write();
        let spare = std::mem::take(&mut self.last_sections);
        let delta = (entries + self.removed.len() > 0).then(|| self.begin_delta(entries, spare));
        self.unencoded = self.changed.take();
        self.frozen = Some(Frozen { delta, entries, next_place: 0, encode: encoder_for_entries() });
    }

    /// Encodes a fraction of a millisecond's worth of the frozen snapshot, and says whether any is left.
    pub fn encode_some(&mut self) -> bool {
        let Some(Frozen { delta: Some((writer, label)), next_place, encode, .. }) = &mut self.frozen else {
            return false;
        };
        let mut places = Vec::with_capacity(ENTRIES_AT_A_TIME + 64);
        *next_place = self.unencoded.drain_from(*next_place, ENTRIES_AT_A_TIME, &mut places);
        for batch in places.chunks(WARM_BATCH) {
            warm_entries(&self.entries, batch);
            for &place in batch {
                let entry = &self.entries[place];
                writer.add_entry(entry.0.token(&self.tokenizer), entry, *encode);
                self.homes[place] = *label;
            }
        }
        !places.is_empty()
    }

    /// Appends to `parts` what had changed between the last snapshot and [`Table::freeze`], or now if the table is
    /// not frozen. That may be nothing.
    ///
    /// Make all of the parts durable as one span, and then call [`TableSnapshot::finish`]. If that fails, the table
    /// is of no more use: restore another.
    pub fn snapshot(&mut self, parts: &mut Vec<Bytes>) -> TableSnapshot {
        if self.frozen.is_none() {
            self.freeze();
        }
        while self.encode_some() {}
        self.unencoded = Bitmap::default();
        let Frozen { delta, entries, .. } = self.frozen.take().expect("the table is frozen");
        let written = delta.map(|(writer, _)| self.end_delta(writer, entries, parts));
        TableSnapshot { chain: self.chain.deltas.iter().map(|delta| delta.saved.clone()).collect(), written }
    }

    /// Adds the stragglers of deltas that are given up to the changes and removals, and counts the entries to write.
    fn choose_what_to_write(&mut self) -> usize {
        let mut changed = 0;
        for place in self.changed.iter() {
            self.chain.move_out(self.homes[place]);
            changed += 1;
        }
        self.chain.move_in(Label::UNSAVED, changed);

        let mut removed = self.chain.trim(changed + self.removed.len() > 0);
        removed.append(&mut self.removed);
        removed.retain(|key| !self.chain.deltas.is_empty() && self.get(key).is_none());
        self.removed = removed;

        let entries = self.chain.evict_homeless();
        if entries > changed {
            let in_use = self.chain.labels_in_use();
            self.changed.set_where(&self.homes, |home| !in_use[home.index()]);
        }
        entries
    }

    fn begin_delta(&mut self, entries: usize, spare: Vec<Bytes>) -> (SectionWriter, Label) {
        let records = entries + self.removed.len();
        let mut writer = SectionWriter::new(self.range, records, self.record_bytes, spare);
        let delta = self.chain.push(records, Rc::default());
        delta.tombstones = std::mem::take(&mut self.removed);
        let encode = encoder_for_keys::<K>();
        for key in &delta.tombstones {
            let (section, bytes) = writer.section_of(key.token(&self.tokenizer));
            section.tombstones += 1;
            encode(key, bytes);
        }
        let label = delta.label;
        self.chain.move_in(label, entries);
        (writer, label)
    }

    fn end_delta(&mut self, writer: SectionWriter, entries: usize, parts: &mut Vec<Bytes>) -> WrittenDelta {
        let size = |parts: &[Bytes]| parts.iter().map(|part| part.len() as u64).sum();
        let (start, (sections, bytes)) = (size(parts), writer.finish());
        parts.extend(bytes.iter().cloned());
        self.last_sections = bytes;
        let records: usize = sections.iter().map(|section| section.tombstones + section.entries).sum();
        // A few large records must not make the next snapshot reserve as much for each of millions.
        self.record_bytes = ((size(parts) - start) as usize).div_ceil(records).min(size_of::<(K, V)>());
        assert_eq!(sections.iter().map(|section| section.entries).sum::<usize>(), entries, "homes were miscounted");
        WrittenDelta { bytes: start..size(parts), range: self.range, sections }
    }
}

impl TableSnapshot {
    /// Takes the span where all of the parts went, which may be `None` only if there were none.
    ///
    /// # Panics
    /// If an earlier snapshot of the table, on which this one builds, has not been finished.
    pub fn finish(self, parts: Option<Span>) -> TableManifest {
        if let (Some(WrittenDelta { bytes, range, sections }), Some(newest)) = (self.written, self.chain.last()) {
            let span = parts.expect("a snapshot's bytes must be uploaded").slice(bytes);
            newest.get_or_init(|| SavedDelta { span, range, sections });
        }
        let saved = |delta: &Rc<OnceCell<SavedDelta>>| delta.get().expect("snapshots finish in order").clone();
        TableManifest { deltas: self.chain.iter().map(saved).collect() }
    }
}

impl TableManifest {
    /// The bytes that a checkpoint with this manifest must keep alive, as one span for each extent.
    pub fn spans(&self) -> Vec<Span> {
        cover_by_extent(self.deltas.iter().map(|delta| delta.span))
    }

    /// How many bytes a restore of all of it would read.
    pub fn bytes(&self) -> u64 {
        self.deltas.iter().map(|delta| delta.span.length).sum()
    }

    /// How many deltas the table is spread over.
    pub fn deltas(&self) -> usize {
        self.deltas.len()
    }
}

impl SavedDelta {
    /// The part of the delta that an owner of `range` needs.
    pub fn clip(&self, range: TokenRange) -> Option<SavedDelta> {
        let range = self.range.intersection(range)?;
        let first = self.sections.partition_point(|section| section.last < range.first);
        let last = self.sections.partition_point(|section| section.last < range.last);
        let start_of = |index: usize| self.sections[..index].iter().map(|section| section.bytes).sum();
        let span = self.span.slice(start_of(first)..start_of(last + 1));
        Some(SavedDelta { span, range, sections: self.sections[first..=last].to_vec() })
    }

    pub fn records(&self) -> usize {
        self.sections.iter().map(|section| section.tombstones + section.entries).sum()
    }

    /// The sections that hold anything, and where they lie.
    pub fn located_sections(&self) -> impl Iterator<Item = (Section, Span)> {
        let located = self.sections.iter().scan(0, |start, &section| {
            *start += section.bytes;
            Some((section, self.span.slice(*start - section.bytes..*start)))
        });
        located.filter(|(section, _)| section.bytes > 0)
    }
}

/// Sorts records into sections of equal width.
struct SectionWriter {
    first: Token,
    /// A section is 2^`width_bits` tokens wide.
    width_bits: u32,
    sections: Vec<(Section, Vec<u8>)>,
}

impl SectionWriter {
    fn new(range: TokenRange, records: usize, likely_record_bytes: usize, spare: Vec<Bytes>) -> SectionWriter {
        let wanted = (records / LEAST_RECORDS_PER_SECTION).clamp(1, MOST_SECTIONS);
        let spread = range.last.0 - range.first.0;
        let width_bits = (u64::BITS - (spread / wanted as u64).leading_zeros()).min(u64::BITS - 1);
        let count = (spread >> width_bits) + 1;
        // The last section may be narrower than the others, and none gets exactly its share.
        let share = (1u64 << width_bits) as f64 / (spread as f64 + 1.0);
        let room = (records as f64 * share.min(1.0) * 1.05) as usize * likely_record_bytes;
        let mut spare = spare.into_iter().filter_map(|bytes| bytes.try_into_mut().ok()).map(Vec::from);
        let section = |index: u64| {
            let last = Token(range.first.0 + spread.min(index << width_bits | ((1 << width_bits) - 1)));
            let mut bytes = spare.next().unwrap_or_default();
            bytes.clear();
            bytes.shrink_to(room + room / 8);
            bytes.reserve_exact(room);
            (Section { last, ..Section::default() }, bytes)
        };
        SectionWriter { first: range.first, width_bits, sections: (0..count).map(section).collect() }
    }

    /// Counts `token` in its section, and gives that.
    #[inline]
    fn section_of(&mut self, token: Token) -> &mut (Section, Vec<u8>) {
        let section = &mut self.sections[((token.0 - self.first.0) >> self.width_bits) as usize];
        section.0.tokens.add(token);
        section
    }

    #[inline]
    fn add_entry<K, V>(&mut self, token: Token, entry: &(K, V), encode: EntryEncoder<K, V>) {
        let (section, bytes) = self.section_of(token);
        section.entries += 1;
        encode(entry, bytes);
    }

    fn finish(self) -> (Vec<Section>, Vec<Bytes>) {
        let seal = |(section, bytes): (Section, Vec<u8>)| {
            (Section { bytes: bytes.len() as u64, ..section }, Bytes::from(bytes))
        };
        self.sections.into_iter().map(seal).unzip()
    }
}
