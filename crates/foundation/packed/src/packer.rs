use serde::Serialize;

use crate::integers::{KNOWN_KEYS, MULTIPLES, pack_with};
use crate::layout::{Layout, Place, ROOT};
use crate::plan::Planner;
use crate::serializer::{Splitter, Target};
use crate::{Dictionary, Error, Multiples, StackLimit, put_varint};

const TILE_COLUMNS: usize = 16;
const TILE_ROWS: usize = 64;
/// A column may be packed as multiples of one among so many before it.
const MOST_SOURCES: usize = 4;

/// Collects values of one type as columns, and packs them into a batch.
///
/// A batch is the number of values and of columns, and then each column: twice its number of cells, plus one if it has
/// text; the [packed](crate::pack) cells, which may be [`Multiples`] of an earlier column; and the length and bytes of any text.
#[derive(Default)]
pub struct Packer {
    layout: Layout,
    columns: Vec<Column>,
    place: Place,
    values: usize,
    unpacked_bytes: usize,
    tile: Option<Box<Tile>>,
    multiples: Multiples,
    stack: StackLimit,
}

#[derive(Default)]
struct Column {
    cells: Vec<i64>,
    text: Vec<u8>,
    planner: Planner,
}

/// Cells of *flat* values: those with no text and no arms, and so with nothing to look up in a layout.
type Tile = [[i64; TILE_ROWS]; TILE_COLUMNS];

impl Packer {
    /// Adds `value`. After an error, all that was added is forgotten.
    #[inline]
    pub fn push<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.stack = StackLimit::for_writing();
        value.serialize(Splitter(self)).inspect_err(|_| self.clear())?;
        self.end_item(ROOT);
        self.values += 1;
        Ok(())
    }

    /// Like [`Packer::push`] for each of `values`, and several times as quick if they are made of numbers alone.
    #[inline]
    pub fn extend<T: Serialize>(&mut self, values: impl IntoIterator<Item = T>) -> Result<(), Error> {
        let (mut values, mut rows, mut width, mut odd) = (values.into_iter(), 0, 0, None);
        let mut tile = self.tile.take().unwrap_or_else(|| Box::new([[0; TILE_ROWS]; TILE_COLUMNS]));
        for value in &mut values {
            let mut row = TileRow { tile: &mut tile, row: rows, cells: 0 };
            let is_flat = value.serialize(Splitter(&mut row)).is_ok() && (1..=TILE_COLUMNS).contains(&row.cells);
            if !is_flat || (rows > 0 && row.cells != width) {
                odd = Some(value);
                break;
            }
            (rows, width) = (rows.wrapping_add(1), row.cells);
            if rows == TILE_ROWS {
                self.add_tile(&tile[..width], std::mem::take(&mut rows));
            }
        }
        self.add_tile(&tile[..width], rows);
        self.tile = Some(tile);
        odd.map_or(Ok(()), |odd| std::iter::once(odd).chain(values).try_for_each(|value| self.push(&value)))
    }

    /// How many values it holds.
    pub fn len(&self) -> usize {
        self.values
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.values == 0
    }

    /// The memory that its values take. The batch is seldom larger.
    pub fn most_bytes(&self) -> usize {
        self.unpacked_bytes
    }

    /// Appends its values to `out` as one batch, and begins the next.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        // The same values give the same bytes, whatever came before.
        self.columns.iter_mut().for_each(|column| column.planner = Planner::default());
        self.finish_with(None, out);
    }

    /// The same for a batch that is sent, and not stored. Its first column may refer to the keys in `dictionary`.
    pub fn finish_with(&mut self, mut dictionary: Option<&mut Dictionary>, out: &mut Vec<u8>) {
        let count = self.layout.columns();
        self.columns.resize_with(self.columns.len().max(count + 1), Column::default);
        put_varint(self.values as u64, out);
        put_varint(count as u64, out);
        for place in 1..=count {
            let (before, rest) = self.columns.split_at_mut(place);
            let Column { cells, text, planner } = &mut rest[0];
            put_varint(2 * cells.len() as u64 + u64::from(!text.is_empty()), out);
            let mut sources = (1..place).rev().take(MOST_SOURCES);
            if let Some(dictionary) = dictionary.take().filter(|_| Dictionary::suits(cells)) {
                out.push(KNOWN_KEYS);
                dictionary.pack(cells, out);
                // They are slots now, which no later column may refer to.
                cells.clear();
            } else if let Some(source) = sources.find(|&source| Multiples::suit(cells, &before[source].cells)) {
                out.extend([MULTIPLES, source as Place]);
                self.multiples.pack(cells, &before[source].cells, out);
            } else {
                pack_with(planner, cells, out);
            }
            if !text.is_empty() {
                put_varint(text.len() as u64, out);
                out.extend_from_slice(text);
            }
        }
        self.clear();
    }

    /// Forgets its values.
    pub fn clear(&mut self) {
        for column in &mut self.columns {
            column.cells.clear();
            column.text.clear();
        }
        self.layout.clear();
        (self.place, self.values, self.unpacked_bytes) = (ROOT, 0, 0);
    }

    fn add_tile(&mut self, tile: &[[i64; TILE_ROWS]], rows: usize) {
        tile.iter().for_each(|cells| self.next_column().cells.extend_from_slice(&cells[..rows]));
        self.place = ROOT;
        self.values += rows;
        self.unpacked_bytes += size_of::<i64>() * rows * tile.len();
    }

    #[inline(always)]
    fn next_column(&mut self) -> &mut Column {
        self.place = self.layout.after(self.place);
        let place = usize::from(self.place);
        if place >= self.columns.len() { self.add_columns() } else { &mut self.columns[place] }
    }

    #[cold]
    fn add_columns(&mut self) -> &mut Column {
        self.columns.resize_with(usize::from(self.place) + 1, Column::default);
        &mut self.columns[usize::from(self.place)]
    }
}

impl Target for Packer {
    #[inline(always)]
    fn put(&mut self, cell: i64) {
        self.next_column().cells.push(cell);
        self.unpacked_bytes = self.unpacked_bytes.wrapping_add(size_of::<i64>());
    }

    #[inline]
    fn put_bytes(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.put(bytes.len() as i64);
        self.columns[usize::from(self.place)].text.extend_from_slice(bytes);
        self.unpacked_bytes += bytes.len();
        Ok(())
    }

    #[inline]
    fn enter(&mut self, tag: i64, arm: u32) -> Result<Place, Error> {
        if self.stack.is_reached() {
            return Err(Error::TooDeep);
        }
        self.put(tag);
        let start = self.layout.arm(self.place, arm);
        Ok(std::mem::replace(&mut self.place, start))
    }

    #[inline(always)]
    fn place(&self) -> Place {
        self.place
    }

    #[inline(always)]
    fn go_to(&mut self, place: Place) {
        self.place = place;
    }
}

/// Takes a flat value. Once its code is inlined, each field is one store to a place that the compiler knows.
struct TileRow<'a> {
    tile: &'a mut Tile,
    row: usize,
    cells: usize,
}

impl Target for TileRow<'_> {
    #[inline(always)]
    fn put(&mut self, cell: i64) {
        self.tile[self.cells % TILE_COLUMNS][self.row % TILE_ROWS] = cell;
        self.cells = self.cells.wrapping_add(1);
    }
}
