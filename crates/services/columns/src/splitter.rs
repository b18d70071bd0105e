//! Sorts records by their shapes, and packs them into a block.

use std::ops::Range;

use weir_runtime::faults::planted;

use crate::binary::Cut;
use crate::block::write_head;
use crate::cell::{ABSENT, Cell, FIRST_BINARY, INTEGER, QUOTED, REPEATED, VERBATIM, is_text, range};
use crate::column::ColumnWriter;
use crate::lexer::Text;
use crate::patterns::{Fingerprint, Pattern, Patterns};
use crate::template::Template;
use crate::{
    BINARY_FORMAT, FIRST_SLOT, HEADERS, KEYS, LARGEST_RECORD, MOST_BYTES, MOST_RECORDS, MOST_SHAPES, Parts, SLACK,
};

/// So many records are best taken through one stage of the work, before any goes through the next.
///
/// One record's stages wait for each other, and are too long together for the processor to begin the next record meanwhile.
pub const RUN: usize = 16;

/// So many records may be unlike all before them, and then one in four, before splitting counts as futile.
const FREE_MISFITS: usize = 12;
/// So many of a block's first shapes are tried on a value, before its own template is worked out.
const TRIED_SHAPES: usize = 4;
/// A block may have so many columns, and one more for each so many bytes of its records.
const FREE_COLUMNS: usize = 24;
const BYTES_FOR_A_COLUMN: usize = 12;
/// The next block begins without patterns if over one in so many records has fitted none.
const RECORDS_A_MISS: usize = 4;
/// The work of cutting and packing a cell, of planning a column, and of cutting a byte whose template is not known.
const CELL_WORK: usize = 8;
const COLUMN_WORK: usize = 256;
const STRANGE_BYTE_WORK: usize = 4;

/// Takes any records, and packs them into a [`Block`](crate::Block).
///
/// It keeps its buffers from one block to the next. What it writes depends on nothing but the block's records.
#[derive(Default)]
pub struct Splitter {
    cuts_binary: bool,
    /// Whether the block's values that are no text have fields, once enough of them have been seen to tell.
    has_fields: Option<bool>,
    timestamps: Vec<i64>,
    shape_numbers: Vec<i64>,
    /// The first `shape_count` are this block's.
    shapes: Vec<Rows>,
    shape_count: usize,
    /// The shape to try first.
    latest: Option<usize>,
    patterns: Patterns,
    /// How many of the block's records fitted none of those.
    unpatterned: usize,
    texts: Texts,
    content_bytes: usize,
    misfits: usize,
    work: usize,
    /// The last value that was one piece of text.
    last_whole: Range<usize>,
    /// The last record that did not have the shape which was tried.
    stranger: Rows,
    writer: ColumnWriter,
}

/// The records of one shape.
#[derive(Default)]
pub(crate) struct Rows {
    pub template: Template,
    /// The slot whose token the first record's key repeats.
    pub key_slot: Option<usize>,
    /// Row by row.
    pub cells: Vec<Cell>,
}

/// The bytes to which cells refer.
#[derive(Default)]
struct Texts {
    buffer: Vec<u8>,
    used: usize,
}

impl Splitter {
    /// Says whether it is to cut binary values into their fields. That needs cluster version 3, so at first it does not.
    pub fn cut_binary(&mut self, may: bool) {
        self.cuts_binary = may;
    }

    /// Adds a record. Panics if the block would pass one of the limits: [`MOST_RECORDS`], [`MOST_BYTES`] or [`LARGEST_RECORD`].
    #[inline]
    pub fn push(&mut self, timestamp: i64, parts: Parts<'_>) {
        self.add(timestamp, parts, Fingerprint::of(parts.value));
    }

    /// [Pushes](Self::push) `records`, and stops after one that makes splitting [futile](Self::is_futile).
    pub fn push_until_futile(&mut self, records: &[(i64, Parts<'_>)]) {
        for run in records.chunks(RUN) {
            let mut fingerprints = [Fingerprint::default(); RUN];
            for (fingerprint, (_, parts)) in fingerprints.iter_mut().zip(run) {
                *fingerprint = Fingerprint::of(parts.value);
            }
            for (&fingerprint, &(timestamp, parts)) in fingerprints.iter().zip(run) {
                self.add(timestamp, parts, fingerprint);
                if self.is_futile() {
                    return;
                }
            }
        }
    }

    #[inline(always)]
    fn add(&mut self, timestamp: i64, parts: Parts<'_>, fingerprint: Fingerprint) {
        assert!(parts.size() <= LARGEST_RECORD && self.has_room(1, parts.size()), "the block is too small");
        self.content_bytes += parts.size();
        let headers = parts.headers.map_or(Cell::of(ABSENT), |bytes| Cell::text(VERBATIM, self.texts.add(bytes)));
        let (number, has_key) = self
            .add_by_pattern(parts, headers, fingerprint)
            .unwrap_or_else(|| self.add_any(parts, headers, fingerprint));
        if !has_key {
            self.add_key(number, parts.key.unwrap_or_default());
        }
        self.timestamps.push(timestamp);
        self.shape_numbers.push(number as i64);
    }

    /// Whether the block can take so many more records, with so many bytes in all.
    #[inline]
    pub fn has_room(&self, records: usize, bytes: usize) -> bool {
        self.len() + records <= MOST_RECORDS && self.content_bytes + bytes <= MOST_BYTES
    }

    /// How many records the block has.
    #[inline]
    pub fn len(&self) -> usize {
        self.timestamps.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.timestamps.is_empty()
    }

    /// Whether the values so far have too little in common to gain from columns, as with random bytes or prose.
    #[inline]
    pub fn is_futile(&self) -> bool {
        self.misfits > FREE_MISFITS + self.len() / 4
    }

    /// Appends the block to `output`, and [starts afresh](Self::clear).
    pub fn finish(&mut self, output: &mut Vec<u8>) -> usize {
        let (start, cut) = (output.len(), self.cut_whole_values().filter(|(_, cut)| cut.covers(2)));
        let Splitter { timestamps, content_bytes, shapes, shape_count, shape_numbers, texts, writer, work, .. } = self;
        let mut write = |shapes: &[&Rows], numbers: &[i64], output: &mut Vec<u8>| {
            write_head(timestamps, *content_bytes, shapes.len(), numbers, output);
            shapes.iter().for_each(|rows| *work += rows.write(writer, &texts.buffer, output));
        };
        let mut shapes = Vec::from_iter(&shapes[..*shape_count]);
        if cut.as_ref().is_none_or(|(_, cut)| !cut.is_sure()) {
            write(&shapes, shape_numbers, output);
        }
        if let Some((bare, cut)) = cut {
            let (middle, rest) = (output.len(), shapes[bare].without(&cut));
            // The last of the new shapes takes the place of one that has no record left.
            let mut numbers = Vec::from_iter(shapes.len()..shapes.len() + cut.shapes.len());
            shapes[bare] = &rest;
            shapes.extend(&cut.shapes);
            if rest.cells.is_empty() {
                shapes.swap_remove(bare);
                numbers[cut.shapes.len() - 1] = bare;
            }
            for (number, place) in shape_numbers.iter_mut().filter(|it| **it == bare as i64).zip(&cut.places) {
                *number = place.map_or(bare, |place| numbers[place]) as i64;
            }
            write(&shapes, shape_numbers, output);
            if cut.shapes.iter().flat_map(|rows| &rows.cells).any(|cell| cell.kind >= FIRST_BINARY) {
                output[middle] = BINARY_FORMAT;
            }
            let is_better = middle == start || output.len() - middle < middle - start;
            output.drain(if is_better { start..middle } else { middle..output.len() });
        }
        self.clear()
    }

    /// The number of the shape whose values are one token, and the fields of those.
    fn cut_whole_values(&mut self) -> Option<(usize, Cut)> {
        let shapes = &self.shapes[..self.shape_count];
        let bare = shapes.iter().position(|rows| rows.template.is_bare()).filter(|_| self.cuts_binary)?;
        let cut = Cut::of(&shapes[bare].cells, &self.texts.buffer, MOST_SHAPES - shapes.len(), self.spare_columns());
        self.work += cut.work;
        Some((bare, cut))
    }

    /// Forgets the records so far. Gives the work that they took, in units of about a nanosecond.
    pub fn clear(&mut self) -> usize {
        let cells: usize = self.shapes[..self.shape_count].iter().map(|rows| rows.cells.len()).sum();
        if RECORDS_A_MISS * std::mem::take(&mut self.unpatterned) > self.len() {
            self.patterns.clear();
        }
        self.timestamps.clear();
        self.shape_numbers.clear();
        // Or each of them would keep room for the largest block that it ever had.
        self.shapes.truncate(3);
        (self.shape_count, self.latest, self.texts.used, self.content_bytes, self.misfits) = (0, None, 0, 0, 0);
        (self.last_whole, self.has_fields) = (0..0, None);
        std::mem::take(&mut self.work) + CELL_WORK * cells
    }

    /// Roughly the memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        let cells = self.shapes.iter().map(|rows| rows.cells.capacity()).sum::<usize>() + self.timestamps.capacity();
        cells * size_of::<Cell>() + self.texts.buffer.capacity() + self.writer.memory_bytes()
    }

    /// Does what [`Splitter::add_any`] would, if the value fits a pattern of the latest shape.
    #[inline(always)]
    fn add_by_pattern(
        &mut self,
        Parts { key, value, .. }: Parts<'_>,
        headers: Cell,
        fingerprint: Fingerprint,
    ) -> Option<(usize, bool)> {
        let pattern = self.patterns.find(fingerprint, value?).filter(|pattern| Some(pattern.shape) == self.latest)?;
        Some((pattern.shape, self.shapes[pattern.shape].add_by(pattern, value?, key, headers)?))
    }

    /// Adds a row. Gives the number of its shape, and whether it already says what its key is.
    #[inline(never)]
    fn add_any(&mut self, parts: Parts<'_>, headers: Cell, fingerprint: Fingerprint) -> (usize, bool) {
        self.unpatterned += 1;
        let value = parts.value.map(|bytes| self.texts.add(bytes));
        let (number, Fit { has_text, has_key }) = if let (Some(value), Some(latest)) = (&value, self.latest)
            && let Some(fit) = self.shapes[latest].add(self.texts.text(), value.start, parts.key, headers)
        {
            (latest, fit)
        } else {
            self.add_stranger(value.clone(), parts.key, headers)
        };
        if let Some(value) = value.filter(|_| !has_text) {
            self.texts.used = value.start;
        }
        let rows = &self.shapes[number];
        if let Some(value) = parts.value.filter(|_| !has_text)
            && rows.cells[rows.cells.len() - rows.template.slots()..].iter().all(|cell| cell.kind == INTEGER)
            && self.patterns.wants(self.len(), fingerprint, value)
        {
            self.patterns.add(number, &rows.template, fingerprint, value);
        }
        (number, has_key)
    }

    /// Adds a record that does not have the latest shape, and gives the number of its own.
    #[inline(never)]
    fn add_stranger(&mut self, value: Option<Range<usize>>, key: Option<&[u8]>, headers: Cell) -> (usize, Fit) {
        let Some(value) = value else { return self.add_uncut(Cell::of(ABSENT), key, headers) };
        for (number, rows) in self.shapes[..self.shape_count.min(TRIED_SHAPES)].iter_mut().enumerate() {
            if Some(number) != self.latest
                && !rows.template.is_bare()
                && let Some(fit) = rows.add(self.texts.text(), value.start, key, headers)
            {
                self.latest = Some(number);
                return (number, fit);
            }
        }
        let is_futile = self.is_futile();
        self.work += if is_futile { 0 } else { STRANGE_BYTE_WORK * value.len() };
        let (Rows { template, cells, .. }, text) = (&mut self.stranger, self.texts.text());
        cells.clear();
        if is_futile || template.learn(text, value.start, cells).is_none() {
            return self.add_uncut(Cell::text(VERBATIM, value), key, headers);
        } else if template.is_bare() && is_text(cells[0].kind) {
            let cell = cells[0];
            return self.add_uncut(cell, key, headers);
        }
        let number = match self.find_shape() {
            Some(number) => number,
            // The last place is kept for the bare template.
            None if self.shape_count + 1 >= MOST_SHAPES => {
                return self.add_uncut(Cell::text(VERBATIM, value), key, headers);
            }
            None if self.stranger.width() > self.spare_columns() => {
                return self.add_whole(Cell::text(VERBATIM, value), key, headers);
            }
            None => {
                // Objects may come in dozens of shapes that recur. Other texts that begin so are mostly prose.
                self.misfits += usize::from(text.buffer[value.start] != b'{');
                self.add_shape(key.and_then(|key| find_key(&self.stranger.template, text, value.start, key)))
            }
        };
        self.latest = Some(number);
        let fit = self.shapes[number].add(self.texts.text(), value.start, key, headers);
        (number, fit.expect("a value fits its own template"))
    }

    /// For how many more columns the records so far pay. Each takes a fraction of a microsecond, however short it is.
    fn spare_columns(&self) -> usize {
        let columns = self.shapes[..self.shape_count].iter().map(Rows::width).sum();
        (FREE_COLUMNS + self.content_bytes / BYTES_FOR_A_COLUMN).saturating_sub(columns)
    }

    /// Adds a record whose value is no text. It is a misfit, unless it is like the last such, or those have fields.
    fn add_uncut(&mut self, value: Cell, key: Option<&[u8]>, headers: Cell) -> (usize, Fit) {
        if is_text(value.kind) && self.has_fields != Some(true) {
            let last = std::mem::replace(&mut self.last_whole, range(value.content));
            let [last, own] = [last, range(value.content)].map(|range| &self.texts.buffer[range]);
            self.misfits += usize::from(self.is_futile() || !crate::texts::are_alike(last, own));
            if self.is_futile() && self.has_fields.is_none() {
                self.has_fields = Some(self.cut_whole_values().is_some_and(|(_, cut)| cut.covers(2)));
                self.misfits *= usize::from(self.has_fields != Some(true));
            }
        }
        self.add_whole(value, key, headers)
    }

    /// Adds a record whose value is one token.
    fn add_whole(&mut self, value: Cell, key: Option<&[u8]>, headers: Cell) -> (usize, Fit) {
        let known = self.shapes[..self.shape_count].iter().position(|rows| rows.template.is_bare());
        let number = known.unwrap_or_else(|| {
            self.stranger.template.make_bare();
            self.add_shape(None)
        });
        self.shapes[number].cells.extend([Cell::of(ABSENT), headers, value]);
        (number, Fit { has_text: true, has_key: key.is_none() })
    }

    fn find_shape(&self) -> Option<usize> {
        self.shapes[..self.shape_count].iter().position(|rows| rows.template == self.stranger.template)
    }

    fn add_shape(&mut self, key_slot: Option<usize>) -> usize {
        if self.shape_count == self.shapes.len() {
            self.shapes.push(Rows::default());
        }
        let rows = &mut self.shapes[self.shape_count];
        if rows.template != self.stranger.template {
            self.patterns.forget(self.shape_count);
        }
        std::mem::swap(&mut rows.template, &mut self.stranger.template);
        rows.key_slot = key_slot;
        rows.cells.clear();
        self.shape_count += 1;
        self.shape_count - 1
    }

    /// Gives the last row of a shape a key that its value does not have.
    #[inline(never)]
    fn add_key(&mut self, number: usize, key: &[u8]) {
        let key = self.texts.add(key);
        let token = self.texts.text().token(key.start).filter(|&(_, end)| end == key.end);
        let rows = &mut self.shapes[number];
        let row = rows.cells.len() - rows.width();
        rows.cells[row + KEYS] = token.map_or(Cell::text(VERBATIM, key), |(cell, _)| cell);
    }
}

/// What came of adding a row.
struct Fit {
    /// Whether a cell refers to the value's bytes.
    has_text: bool,
    /// Whether the row already says what its key is.
    has_key: bool,
}

impl Rows {
    #[inline(always)]
    fn width(&self) -> usize {
        FIRST_SLOT + self.template.slots()
    }

    /// Appends the shape and its columns, and gives the work that those took.
    fn write(&self, writer: &mut ColumnWriter, buffer: &[u8], output: &mut Vec<u8>) -> usize {
        self.template.write(self.key_slot, output);
        let cells = |column: usize| self.cells.chunks_exact(self.width()).map(move |row| row[column]);
        (0..self.width()).map(|column| COLUMN_WORK + writer.write(cells(column), buffer, output)).sum()
    }

    /// Those of its whole values that `cut` has left so.
    fn without(&self, cut: &Cut) -> Rows {
        let left = self.cells.chunks_exact(self.width()).zip(&cut.places).filter(|(_, place)| place.is_none());
        let cells = left.flat_map(|(row, _)| row).copied().collect();
        let mut rest = Rows { cells, key_slot: self.key_slot, ..Rows::default() };
        rest.template.make_bare();
        rest
    }

    /// Adds a row, if the value that starts at `start` has this template.
    #[inline(always)]
    fn add(&mut self, value: Text<'_>, start: usize, key: Option<&[u8]>, headers: Cell) -> Option<Fit> {
        let before = self.begin_row(key, headers);
        let Some((has_text, repeated)) = self.add_tokens(value, start) else {
            self.cells.truncate(before);
            return None;
        };
        let is_repeated =
            |key: &[u8]| self.key_slot.is_some() && (value.buffer[repeated] == *key || planted("columns-trust-keys"));
        Some(Fit { has_text, has_key: key.is_none_or(is_repeated) })
    }

    /// Adds a row for a value that fits `pattern`. Says whether the row already tells what its key is.
    #[inline(always)]
    fn add_by(&mut self, pattern: &Pattern, value: &[u8], key: Option<&[u8]>, headers: Cell) -> Option<bool> {
        let before = self.begin_row(key, headers);
        if pattern.cut(value, &mut self.cells).is_none() {
            self.cells.truncate(before);
            return None;
        }
        Some(key.is_none_or(|key| self.key_slot.is_some_and(|slot| are_same(&value[pattern.place_of(slot)], key))))
    }

    /// Adds the cells that come before a value's, and gives the place of the first.
    #[inline(always)]
    fn begin_row(&mut self, key: Option<&[u8]>, headers: Cell) -> usize {
        let before = self.cells.len();
        let mut first = [Cell::of(if key.is_some() { REPEATED } else { ABSENT }); FIRST_SLOT];
        first[HEADERS] = headers;
        for cell in first {
            self.cells.push(cell);
        }
        before
    }

    /// Says whether any is text, and where the one in the key's slot lies.
    #[inline(always)]
    fn add_tokens(&mut self, value: Text<'_>, mut at: usize) -> Option<(bool, Range<usize>)> {
        let (last, literals) = self.template.literals.split_last()?;
        let (mut has_text, mut repeated, key_slot) = (false, 0..0, self.key_slot.unwrap_or(usize::MAX));
        for (slot, literal) in literals.iter().enumerate() {
            let start = self.template.pass(literal, value, at)?;
            let cell;
            (cell, at) = value.token(start)?;
            if slot == key_slot {
                repeated = unquoted(cell, start..at);
            }
            has_text |= is_text(cell.kind);
            self.cells.push(cell);
        }
        (self.template.pass(last, value, at)? == value.end).then_some((has_text, repeated))
    }
}

/// The first slot in which the value that starts at `at` has `key`.
fn find_key(template: &Template, value: Text<'_>, mut at: usize, key: &[u8]) -> Option<usize> {
    template.literals[..template.slots()].iter().position(|literal| {
        let (start, cell) = (at + literal.size, &mut Cell::default());
        (*cell, at) = value.token(start).expect("a value fits its own template");
        value.buffer[unquoted(*cell, start..at)] == *key
    })
}

/// Like `==`, which would call the C library.
#[inline(always)]
fn are_same(one: &[u8], other: &[u8]) -> bool {
    let word = |bytes: &[u8], at: usize| bytemuck::pod_read_unaligned::<u64>(&bytes[at..][..8]);
    match one.len().wrapping_sub(8) {
        last @ 0..=16 if one.len() == other.len() => {
            let differences = |at| word(one, at) ^ word(other, at);
            differences(0) | differences(last.min(8)) | differences(last) == 0
        }
        _ => one == other,
    }
}

#[inline(always)]
fn unquoted(cell: Cell, token: Range<usize>) -> Range<usize> {
    if cell.kind == QUOTED { range(cell.content) } else { token }
}

impl Texts {
    #[inline(always)]
    fn add(&mut self, bytes: &[u8]) -> Range<usize> {
        let (start, end) = (self.used, self.used + bytes.len());
        if self.buffer.len() < end + SLACK {
            self.buffer.resize(2 * (end + SLACK), 0);
        }
        let (text, slack) = self.buffer[start..end + SLACK].split_at_mut(bytes.len());
        text.copy_from_slice(bytes);
        slack[..SLACK].fill(0);
        self.used = end;
        start..end
    }

    /// It ends with what was added last.
    #[inline(always)]
    fn text(&self) -> Text<'_> {
        Text { buffer: &self.buffer[..self.used + SLACK], end: self.used }
    }
}
