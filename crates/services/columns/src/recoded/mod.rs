//! Many blocks of one partition together, in as little room as is worth the time. They come back byte for byte.
//!
//! A [`Recoder`] joins the blocks' columns into long ones, and codes those by their entropy. It replaces keys with their
//! ids in a [`Dictionary`], which can serve a partition for hours.
//!
//! ```
//! use weir_columns::recoded::{Decoder, Dictionary, Lists, MOST_BYTES, MOST_NUMBERS, Part, Recoder};
//! use weir_columns::{Parts, Splitter};
//!
//! let (mut splitter, mut block) = (Splitter::default(), Vec::new());
//! splitter.push(1_000, Parts { key: Some(b"meter-17"), value: Some(br#"{"kwh":2.50}"#), headers: None });
//! splitter.finish(&mut block);
//!
//! let (mut recoder, mut dictionary, mut recoded) = (Recoder::default(), Dictionary::new(&[], 1 << 20)?, Vec::new());
//! assert!(recoder.add(&block.clone().into())?);
//! recoder.finish(&mut dictionary, &mut recoded)?;
//! let parts = [Part::read(&dictionary.write_part(&[]).unwrap())?.into()];
//!
//! let mut decoded = Vec::new();
//! Decoder::new(&mut Lists::new(&recoded, MOST_NUMBERS, MOST_BYTES), &parts)?.next_block(&mut decoded)?;
//! assert_eq!(decoded, block);
//! # Ok::<(), weir_columns::Malformed>(())
//! ```
//!
//! # The format
//!
//! ```text
//! for all blocks: records | content's size | shapes | each shape's template | each record's shape | timestamps
//! templates' sizes | templates | the long columns of each template
//! ```
//!
//! With [`Effort::KeysOnly`] the first list has only a 0, which no block's records are, and `keys_only.rs` has the rest.

mod dictionary;
mod ids;
mod keys_only;
mod lists;
mod long_column;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

pub use self::dictionary::{Dictionary, LARGEST_DICTIONARY, Part};
use self::keys_only::{Cutter, Splicer};
pub use self::lists::{Lists, Queue, put_bytes, put_numbers};
use self::long_column::{LongColumn, Repacker};
use crate::block::write_head;
use crate::texts::TextWriter;
use crate::wire::{put_sized, take_count};
use crate::{BINARY_FORMAT, Block, FIRST_SLOT, MOST_RECORDS, MOST_SHAPES, MOST_SLOTS, Malformed, Shape, require};

/// What a [`Recoder`] writes has at most so many numbers in its lists.
pub const MOST_NUMBERS: usize = 4 * MOST_CELLS;
/// It expands to at most so many bytes of keys, texts and templates.
pub const MOST_BYTES: usize = 4 * MOST_CONTENT_BYTES;

const MOST_CELLS: usize = 1 << 20;
const MOST_CONTENT_BYTES: usize = 16 << 20;
/// A block that is denser than this is not taken. So the time to decode a block is in proportion to its size.
const CELLS_PER_BYTE: usize = 4;
const CONTENT_PER_BYTE: usize = 128;
/// A long column takes the memory of so many cells, however short it is.
const COLUMN_CELLS: usize = 32;

/// What [`Effort::KeysOnly`] has in place of the blocks' counts of records.
const KEYS_ONLY: [i64; 1] = [0];

/// How hard a [`Recoder`] tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// For what is stored.
    Full,
    /// For what is only sent. Most of the gain lies in the keys, and most of the work in the other columns.
    KeysOnly,
}

/// Takes blocks, and writes them together.
#[derive(Default)]
pub struct Recoder {
    /// With [`Effort::KeysOnly`], it takes the place of all lists.
    cutter: Option<Cutter>,
    /// These three have a number for each block.
    records: Vec<i64>,
    content_bytes: Vec<i64>,
    shape_counts: Vec<i64>,
    /// For each shape of each block.
    template_numbers: Vec<i64>,
    /// For each record of a block with several shapes.
    shape_numbers: Vec<i64>,
    timestamps: Vec<i64>,
    /// Each with its number.
    templates: BTreeMap<Vec<u8>, usize>,
    tables: Vec<Table>,
    /// The cells and the bytes so far.
    taken: (usize, usize),
}

/// The records of one template.
struct Table {
    template: Vec<u8>,
    key_slot: Option<usize>,
    columns: Vec<LongColumn>,
}

impl Recoder {
    /// The default takes [`Effort::Full`].
    pub fn new(effort: Effort) -> Recoder {
        Recoder { cutter: (effort == Effort::KeysOnly).then(Cutter::default), ..Recoder::default() }
    }

    /// Says whether it has taken `block`. It does not once it is full, or if the block has next to no bytes for its records.
    ///
    /// After an error it is of no further use.
    pub fn add(&mut self, bytes: &Bytes) -> Result<bool, Malformed> {
        let block = Block::open(bytes.clone())?;
        let (records, shapes) = (block.timestamps().len(), block.shapes());
        let cells = records + shapes.iter().map(|shape| shape.records * shape.packed_columns().len()).sum::<usize>();
        let taken = (self.taken.0 + cells, self.taken.1 + block.content_bytes().max(bytes.len()));
        let is_dense = cells > CELLS_PER_BYTE * bytes.len() || block.content_bytes() > CONTENT_PER_BYTE * bytes.len();
        if is_dense || taken.0 > MOST_CELLS || taken.1 > MOST_CONTENT_BYTES {
            return Ok(false);
        }
        self.taken = taken;
        if let Some(cutter) = &mut self.cutter {
            return cutter.add(bytes, &block).map(|()| true);
        }
        self.records.push(records as i64);
        self.content_bytes.push(block.content_bytes() as i64);
        self.shape_counts.push(shapes.len() as i64);
        self.timestamps.extend_from_slice(block.timestamps());
        if shapes.len() > 1 {
            self.shape_numbers.extend((0..records).map(|index| block.row(index).shape_number() as i64));
        }
        for shape in shapes {
            let mut template = Vec::new();
            shape.template.write(shape.key_slot, &mut template);
            let number = *self.templates.entry(template).or_insert_with_key(|template| {
                let columns = Vec::from_iter(shape.packed_columns().map(|_| LongColumn::default()));
                self.taken.0 += COLUMN_CELLS * columns.len();
                self.tables.push(Table { template: template.clone(), key_slot: shape.key_slot, columns });
                self.tables.len() - 1
            });
            self.template_numbers.push(number as i64);
            let mut columns = self.tables[number].columns.iter_mut().zip(shape.packed_columns());
            columns.try_for_each(|(column, packed)| column.add(packed, shape.records))?;
        }
        Ok(true)
    }

    /// Appends the blocks to `output`, and adds their new keys to `dictionary`. Says whether decoding them needs that.
    pub fn finish(self, dictionary: &mut Dictionary, output: &mut Vec<u8>) -> Result<bool, Malformed> {
        if let Some(cutter) = self.cutter {
            put_numbers(&KEYS_ONLY, output);
            return cutter.finish(dictionary, output);
        }
        let Recoder { records, content_bytes, shape_counts, template_numbers, shape_numbers, timestamps, .. } = self;
        let sizes = Vec::from_iter(self.tables.iter().map(|table| table.template.len() as i64));
        for list in [records, content_bytes, shape_counts, template_numbers, shape_numbers, timestamps, sizes] {
            put_numbers(&list, output);
        }
        put_bytes(&Vec::from_iter(self.tables.iter().flat_map(|table| &table.template).copied()), output);
        let mut needs_dictionary = false;
        for Table { key_slot, columns, .. } in self.tables {
            for (number, column) in columns.iter().enumerate() {
                let dictionary = Shape::has_keys_in(key_slot, number).then_some(&mut *dictionary);
                needs_dictionary |= column.write(dictionary, Effort::Full, output)?;
            }
        }
        Ok(needs_dictionary)
    }
}

/// Gives back the blocks that a [`Recoder`] took.
pub struct Decoder<'a>(Method<'a>);

enum Method<'a> {
    Full(Joiner),
    KeysOnly(Splicer<'a>),
}

/// What a batch's header says of its block.
pub struct Outline {
    /// There is at least one.
    pub records: usize,
    /// That of the first.
    pub first_timestamp: i64,
}

impl<'a> Decoder<'a> {
    /// Reads what a recoder wrote. `parts` are those of its dictionary, which may have grown since.
    pub fn new(lists: &mut Lists<'a>, parts: &[Arc<Part>]) -> Result<Decoder<'a>, Malformed> {
        Ok(Decoder(match lists.take_numbers()? {
            records if records == KEYS_ONLY => Method::KeysOnly(Splicer::new(lists, parts)?),
            records => Method::Full(Joiner::new(records, lists, parts)?),
        }))
    }

    /// Appends the next block to `output`.
    pub fn next_block(&mut self, output: &mut Vec<u8>) -> Result<Outline, Malformed> {
        match &mut self.0 {
            Method::Full(joiner) => joiner.next_block(output),
            Method::KeysOnly(splicer) => splicer.next_block(output),
        }
    }
}

/// Puts blocks together from long columns.
struct Joiner {
    records: Queue<i64>,
    content_bytes: Queue<i64>,
    shape_counts: Queue<i64>,
    template_numbers: Queue<i64>,
    shape_numbers: Queue<i64>,
    timestamps: Queue<i64>,
    tables: Vec<(Vec<u8>, Vec<Repacker>)>,
    writer: TextWriter,
    column: Vec<u8>,
}

impl Joiner {
    fn new(records: Vec<i64>, lists: &mut Lists<'_>, parts: &[Arc<Part>]) -> Result<Joiner, Malformed> {
        let mut next = || lists.take_numbers().map(Queue::from);
        let mut decoder = Joiner {
            records: records.into(),
            content_bytes: next()?,
            shape_counts: next()?,
            template_numbers: next()?,
            shape_numbers: next()?,
            timestamps: next()?,
            tables: Vec::new(),
            writer: TextWriter::default(),
            column: Vec::new(),
        };
        let (sizes, mut templates) = (lists.take_numbers()?, Queue::from(lists.take_bytes()?));
        for size in sizes {
            let template = templates.take(size as usize)?;
            let columns =
                (0..FIRST_SLOT + take_count(&mut { template }, MOST_SLOTS)?).map(|_| Repacker::read(lists, parts));
            decoder.tables.push((template.to_vec(), columns.collect::<Result<_, _>>()?));
        }
        Ok(decoder)
    }

    fn next_block(&mut self, output: &mut Vec<u8>) -> Result<Outline, Malformed> {
        let (records, shapes) = (self.records.pop()? as usize, self.shape_counts.pop()? as usize);
        require((1..=MOST_RECORDS).contains(&records) && (1..=MOST_SHAPES).contains(&shapes))?;
        let shape_numbers = self.shape_numbers.take(if shapes > 1 { records } else { 0 })?;
        let (mut counts, timestamps) = (vec![records - shape_numbers.len(); shapes], self.timestamps.take(records)?);
        for &number in shape_numbers {
            *counts.get_mut(number as usize).ok_or(Malformed)? += 1;
        }
        let start = output.len();
        write_head(timestamps, self.content_bytes.pop()? as usize, shapes, shape_numbers, output);
        for count in counts {
            let (template, columns) = self.tables.get_mut(self.template_numbers.pop()? as usize).ok_or(Malformed)?;
            output.extend_from_slice(template);
            for column in columns {
                self.column.clear();
                if column.pack(count, &mut self.writer, &mut self.column)? {
                    output[start] = BINARY_FORMAT;
                }
                put_sized(&self.column, output);
            }
            require(output.len() - start <= MOST_CONTENT_BYTES)?;
        }
        Ok(Outline { records, first_timestamp: timestamps[0] })
    }
}
