use serde::{Deserialize, Serialize};

use super::{BrokerId, PartitionId, StagedPage};
use crate::catalog::extents::Span;

const FULL_ENTRY_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partition {
    pub leader: Option<BrokerId>,
    pub bounds: Bounds,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub start: i64,
    pub end: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub level: u8,
    pub span: Span,
    pub base_offset: i64,
    pub next_offset: i64,
    pub max_timestamp: i64,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub partition: PartitionId,
    pub entries: Vec<Entry>,
}

impl Partition {
    pub fn push(&mut self, span: Span, records: u32, max_timestamp: i64) -> i64 {
        let base_offset = self.bounds.end;
        let next_offset = base_offset + i64::from(records);
        self.bounds.end = next_offset;
        match self.entries.last_mut() {
            Some(last) if last.can_grow_by(span) => {
                last.span.length += span.length;
                last.bytes += span.length;
                last.next_offset = next_offset;
                last.max_timestamp = last.max_timestamp.max(max_timestamp);
            }
            _ => {
                self.entries.push(Entry { level: 0, span, base_offset, next_offset, max_timestamp, bytes: span.length })
            }
        }
        base_offset
    }

    pub fn full_pages(&self, page_entries: usize) -> impl Iterator<Item = &[Entry]> {
        let mut rest = &self.entries[..];
        let levels = std::iter::from_fn(move || {
            let level = rest.first().filter(|_| rest.len() >= page_entries)?.level;
            rest.split_off(..rest.partition_point(|entry| entry.level == level))
        });
        levels.flat_map(move |level| level.chunks_exact(page_entries))
    }

    pub fn fold(&mut self, page: &StagedPage, span: Span) {
        let first = self.entries.partition_point(|entry| entry.level > page.level);
        let end = self.entries.partition_point(|entry| entry.next_offset <= page.next_offset);
        let Some(folded @ [oldest, .., newest]) = self.entries.get(first..end) else { return };
        let (base_offset, next_offset) = (oldest.base_offset, newest.next_offset);
        if (newest.level, base_offset, next_offset) == (page.level, page.base_offset, page.next_offset) {
            let max_timestamp = folded.iter().map(|entry| entry.max_timestamp).fold(i64::MIN, i64::max);
            let bytes = folded.iter().map(|entry| entry.bytes).sum();
            let entry = Entry { level: page.level + 1, span, base_offset, next_offset, max_timestamp, bytes };
            self.entries.splice(first..end, [entry]);
        }
    }

    pub fn trim(&mut self, start: i64) {
        self.bounds.start = start;
        self.entries.retain(|entry| entry.next_offset > start);
    }
}

impl Entry {
    fn can_grow_by(&self, span: Span) -> bool {
        let is_adjacent = self.span.extent == span.extent && self.span.offset + self.span.length == span.offset;
        self.level == 0 && is_adjacent && self.bytes < FULL_ENTRY_BYTES
    }
}
