//! What one column of one template holds in many blocks.

use std::sync::Arc;

use weir_packed::{pack, unpack};
use weir_runtime::faults::planted;

use super::dictionary::{Dictionary, Part, Texts};
use super::lists::{Lists, Queue, put_bytes, put_numbers};
use super::{Effort, MOST_CONTENT_BYTES, ids};
use crate::Malformed;
use crate::cell::{FIRST_BINARY, Kind, Span, is_number, is_text};
use crate::column::MIXED;
use crate::texts::{Budget, TextWriter};
use crate::wire::take_byte;

/// Keys that take fewer bytes each than this in their blocks would gain nothing from ids.
pub(super) const WIDE_KEY_BYTES: usize = 2;

const NUMBERS_HAVE_IDS: u8 = 1;
const TEXTS_HAVE_IDS: u8 = 2;

#[derive(Default)]
pub(super) struct LongColumn {
    /// For each block, the kind of all its cells, or [`MIXED`] and then that of each.
    kinds: Vec<i64>,
    numbers: Vec<i64>,
    /// The texts stay as each block has packed them.
    texts: Vec<u8>,
    text_sizes: Vec<i64>,
    text_counts: Vec<usize>,
}

/// How many of so many `records` have numbers, and how many have texts.
fn count_cells(kind: Kind, mixed: &[i64], records: usize) -> [usize; 2] {
    [is_number, is_text].map(|is_wanted: fn(Kind) -> bool| match kind {
        MIXED => mixed.iter().filter(|&&kind| is_wanted(kind as Kind)).count(),
        _ => records * usize::from(is_wanted(kind)),
    })
}

impl LongColumn {
    /// Adds a block's column of so many `records`.
    pub fn add(&mut self, mut packed: &[u8], records: usize) -> Result<(), Malformed> {
        let kind = take_byte(&mut packed)?;
        self.kinds.push(kind.into());
        let start = self.kinds.len();
        unpack(&mut packed, if kind == MIXED { records } else { 0 }, &mut self.kinds)?;
        let [numbers, texts] = count_cells(kind, &self.kinds[start..], records);
        unpack(&mut packed, numbers, &mut self.numbers)?;
        if texts > 0 {
            self.texts.extend_from_slice(packed);
            self.text_sizes.push(packed.len() as i64);
            self.text_counts.push(texts);
        }
        Ok(())
    }

    /// It is given a `dictionary` if it has the records' keys. Says whether it has used that.
    pub fn write(
        &self,
        mut dictionary: Option<&mut Dictionary>,
        effort: Effort,
        output: &mut Vec<u8>,
    ) -> Result<bool, Malformed> {
        put_numbers(&self.kinds, output);
        let (flags, mut has_ids) = (output.len(), false);
        output.push(0);
        if let Some(Dictionary { numbers, room, .. }) = dictionary.as_mut().filter(|_| self.has_wide_numbers()) {
            output[flags] |= NUMBERS_HAVE_IDS;
            has_ids |= ids::write(&self.numbers, numbers, room, effort, output);
        } else {
            put_numbers(&self.numbers, output);
        }
        let has_wide_texts = self.texts.len() > WIDE_KEY_BYTES * self.text_counts.iter().sum::<usize>();
        if let Some(Dictionary { texts, room, .. }) = dictionary.filter(|_| has_wide_texts) {
            let (mut keys, packed, budget) = (Texts::default(), &mut &self.texts[..], Budget::of(MOST_CONTENT_BYTES));
            self.text_counts.iter().try_for_each(|&count| keys.unpack(packed, count, &budget))?;
            output[flags] |= TEXTS_HAVE_IDS;
            has_ids |= ids::write(&keys, texts, room, effort, output);
        } else {
            put_numbers(&self.text_sizes, output);
            put_bytes(&self.texts, output);
        }
        Ok(has_ids)
    }

    fn has_wide_numbers(&self) -> bool {
        let (some, mut packed) = (&self.numbers[..self.numbers.len().min(512)], Vec::new());
        pack(some, &mut packed);
        packed.len() > WIDE_KEY_BYTES * some.len()
    }
}

/// Gives back the columns that a [`LongColumn`] took, one block's at a time.
pub(super) struct Repacker {
    kinds: Queue<i64>,
    numbers: Queue<i64>,
    texts: StoredTexts,
}

enum StoredTexts {
    Packed { sizes: Queue<i64>, bytes: Queue<u8> },
    Unpacked { spans: Queue<Span>, buffer: Vec<u8> },
}

impl Repacker {
    pub fn read(lists: &mut Lists<'_>, parts: &[Arc<Part>]) -> Result<Repacker, Malformed> {
        let (kinds, flags) = (lists.take_numbers()?.into(), take_byte(&mut lists.input)?);
        let numbers = if flags & NUMBERS_HAVE_IDS != 0 { ids::read(lists, parts)? } else { lists.take_numbers()? };
        let texts = if flags & TEXTS_HAVE_IDS != 0 {
            let keys: Texts = ids::read(lists, parts)?;
            StoredTexts::Unpacked { spans: keys.spans().into(), buffer: keys.buffer }
        } else {
            StoredTexts::Packed { sizes: lists.take_numbers()?.into(), bytes: lists.take_bytes()?.into() }
        };
        Ok(Repacker { kinds, numbers: numbers.into(), texts })
    }

    /// Says whether any cell has a binary kind.
    pub fn pack(&mut self, records: usize, writer: &mut TextWriter, output: &mut Vec<u8>) -> Result<bool, Malformed> {
        let kind = self.kinds.pop()? as Kind;
        let mixed = self.kinds.take(if kind == MIXED { records } else { 0 })?;
        let [numbers, texts] = count_cells(kind, mixed, records);
        let is_binary = kind != MIXED && kind >= FIRST_BINARY || mixed.iter().any(|&it| it >= FIRST_BINARY.into());
        if numbers == records && planted("columns-pack-otherwise") {
            output.push(MIXED);
            pack(&Vec::from_iter((0..records).map(|place| mixed.get(place).copied().unwrap_or(kind.into()))), output);
        } else {
            output.push(kind);
            pack(mixed, output);
        }
        pack(self.numbers.take(numbers)?, output);
        match &mut self.texts {
            _ if texts == 0 => {}
            StoredTexts::Packed { sizes, bytes } => output.extend_from_slice(bytes.take(sizes.pop()? as usize)?),
            StoredTexts::Unpacked { spans, buffer } => _ = writer.write(buffer, spans.take(texts)?, output),
        }
        Ok(is_binary)
    }
}
