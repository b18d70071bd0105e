//! Writing a delta, and describing a chain of them.
//!
//! A delta is a few *sections* by token, so that a new owner reads little that is not its own. A section is its
//! tombstones and then its entries, each as [`encode`] writes it.

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::extents::Span;
use weir_catalog::{Key, Token, TokenRange};

use super::chain::Label;
use super::{Table, warm_entries};
use crate::encoding::encode;
use crate::storage::cover_by_extent;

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
}

impl<K: Key, V: Serialize> Table<K, V> {
    /// Appends to `parts` what changed since the last snapshot, which may be nothing.
    ///
    /// Make all of the parts durable as one span, and then call [`TableSnapshot::finish`]. If that fails, the table is of no more
    /// use: restore another.
    pub fn snapshot(&mut self, parts: &mut Vec<Bytes>) -> TableSnapshot {
        let spare = std::mem::take(&mut self.last_sections);
        let entries = self.choose_what_to_write();
        let written = (entries + self.removed.len() > 0).then(|| self.write_delta(entries, spare, parts));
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

    fn write_delta(&mut self, entries: usize, spare: Vec<Bytes>, parts: &mut Vec<Bytes>) -> WrittenDelta {
        let records = entries + self.removed.len();
        let mut writer = SectionWriter::new(self.range, records, size_of::<(K, V)>(), spare);
        let delta = self.chain.push(records, Rc::default());
        delta.tombstones = std::mem::take(&mut self.removed);
        for key in &delta.tombstones {
            let (section, bytes) = writer.section_of(key.token(&self.tokenizer));
            section.tombstones += 1;
            encode(key, bytes);
        }
        let label = delta.label;
        self.changed.for_each_batch(|places| {
            warm_entries(&self.entries, places);
            for &place in places {
                let entry = &self.entries[place];
                let (section, bytes) = writer.section_of(entry.0.token(&self.tokenizer));
                section.entries += 1;
                encode(entry, bytes);
                self.homes[place] = label;
            }
        });
        self.chain.move_in(label, entries);
        self.changed.clear();

        let size = |parts: &[Bytes]| parts.iter().map(|part| part.len() as u64).sum();
        let (start, (sections, bytes)) = (size(parts), writer.finish());
        parts.extend(bytes.iter().cloned());
        self.last_sections = bytes;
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
        let room = records / count as usize * likely_record_bytes;
        let spare = spare.into_iter().filter_map(|bytes| bytes.try_into_mut().ok()).map(Vec::from);
        let mut spare = spare.filter(|bytes| bytes.len() <= 4 * room);
        let section = |index: u64| {
            let last = Token(range.first.0 + spread.min(index << width_bits | ((1 << width_bits) - 1)));
            let mut bytes = spare.next().unwrap_or_else(|| Vec::with_capacity(room));
            bytes.clear();
            (Section { last, ..Section::default() }, bytes)
        };
        SectionWriter { first: range.first, width_bits, sections: (0..count).map(section).collect() }
    }

    #[inline]
    fn section_of(&mut self, token: Token) -> &mut (Section, Vec<u8>) {
        &mut self.sections[((token.0 - self.first.0) >> self.width_bits) as usize]
    }

    fn finish(self) -> (Vec<Section>, Vec<Bytes>) {
        let seal = |(section, bytes): (Section, Vec<u8>)| {
            (Section { bytes: bytes.len() as u64, ..section }, Bytes::from(bytes))
        };
        self.sections.into_iter().map(seal).unzip()
    }
}
