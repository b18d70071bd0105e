//! Records as templates and columns, from which they come back byte for byte.
//!
//! A value such as `{"meter":17,"site":"north"}` is cut into *tokens*, `17` and `"north"`, and the text around them,
//! which is its *template*. Records with the same template have the same *shape*, and each of its *slots* is a column.
//! So are the key and the headers. The tokens of a [binary](Splitter::cut_binary) value are its fields, and a value that
//! cannot be cut is one token. A [`Splitter`] packs up to a few thousand records into a [`Block`], whose rows can be
//! [printed](Printer) as they were sent, or read [token by token](Row::token).
//!
//! ```
//! use weir_columns::{Block, Parts, Printer, Splitter, Token};
//!
//! let sent = Parts { key: Some(b"17"), value: Some(br#"{"meter":17,"kwh":2.50}"#), headers: None };
//! let (mut splitter, mut bytes) = (Splitter::default(), Vec::new());
//! splitter.push(1_000, sent);
//! splitter.finish(&mut bytes);
//!
//! let block = Block::open(bytes.into())?;
//! assert_eq!(Printer::default().print(block.row(0))?, sent);
//! assert_eq!(block.row(0).token(1)?, Token::Decimal { digits: 250, scale: 2 });
//! # Ok::<(), weir_columns::Malformed>(())
//! ```
//!
//! # The format
//!
//! Counts and sizes are varints, and `integers` is a list as [`weir_packed::pack`] writes it.
//!
//! ```text
//! block:    format (1 or 2) | records | content's size | timestamps: integers | shapes | each record's shape: integers | shape...
//! shape:    slots | the slot that keys repeat, plus one | (size | text) for each literal | column of keys, of headers, of each slot
//! column:   size | the kind of all cells, or 255 and then each one's: integers | the numbers: integers | the texts
//! texts:    method (1) | what that method writes
//! ```
//!
//! Each column states its size and depends on no other. So a reader skips those that it does not need. Blocks that
//! are kept for long are [`recoded`] together.

mod binary;
mod block;
mod cell;
mod column;
mod digits;
pub mod json;
mod lexer;
mod patterns;
mod printer;
pub mod recoded;
mod splitter;
mod template;
mod texts;
mod wire;

pub use block::{Block, Row, Shape};
pub use cell::Token;
pub use printer::{Piece, Pieces, Printer};
pub use splitter::{RUN, Splitter};

/// A block has at most so many records.
pub const MOST_RECORDS: usize = 4096;
/// Its keys, values and headers have at most so many bytes in all. That bounds the work of reading any block.
pub const MOST_BYTES: usize = 512 << 10;
/// Those of one record have at most so many.
pub const LARGEST_RECORD: usize = 64 << 10;

/// A block has the second format only if it needs one of the kinds of cells that came with binary fields.
const FORMAT: u8 = 1;
const BINARY_FORMAT: u8 = 2;
const MOST_SHAPES: usize = 64;
const MOST_SLOTS: usize = 256;
/// Buffers have so many bytes to spare, so that short texts can be read and copied at a fixed size.
pub const SLACK: usize = 32;

// A shape's columns.
const KEYS: usize = 0;
const HEADERS: usize = 1;
const FIRST_SLOT: usize = 2;

/// The bytes of one record. Each part may be null, which is not the same as empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Parts<'a> {
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    /// All of them, in any encoding.
    pub headers: Option<&'a [u8]>,
}

impl Parts<'_> {
    /// The size of all three.
    #[inline]
    pub fn size(&self) -> usize {
        let size = |part: Option<&[u8]>| part.map_or(0, <[u8]>::len);
        size(self.key) + size(self.value) + size(self.headers)
    }
}

/// The bytes are not a block that a [`Splitter`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a block of columns is malformed, or in a later release's format")]
pub struct Malformed;

impl From<weir_packed::Error> for Malformed {
    fn from(_: weir_packed::Error) -> Malformed {
        Malformed
    }
}

fn require(condition: bool) -> Result<(), Malformed> {
    if condition { Ok(()) } else { Err(Malformed) }
}
