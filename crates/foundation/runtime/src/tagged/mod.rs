//! The encoding of whatever builds of different versions must both read: MessagePack, with fields tagged by their names.
//!
//! A reader skips a field that it does not know, and gives a missing one its `#[serde(default)]`. Renaming a field or a
//! variant changes the format, and moving one does not. `Some(None)` and `Some(())` come back as `None`, so do without them.
//!
//! Names repeat in a long value, so that is compressed, and comes out about as short as it would be without them.
//!
//! The bytes are those of `rmp_serde` with named fields. That crate is not used here, since it is compiled again for each
//! type in each crate, at several times the size. See journal/build-time.md.

mod reader;
mod writer;

use std::fmt::Display;

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::reader::Reader;
use self::writer::Writer;

/// The one byte with which no MessagePack begins. The length follows, and then an LZ4 block.
const COMPRESSED: u8 = 0xc1;
const LONGEST_PLAIN: usize = 256;
/// No block of LZ4 expands by more.
const MOST_EXPANSION: usize = 255;

/// Bytes are not the encoding of the type that was wanted.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Undecodable(Box<str>);

impl Undecodable {
    #[cold]
    #[inline(never)]
    fn new(reason: impl Display) -> Undecodable {
        Undecodable(reason.to_string().into())
    }
}

impl serde::de::Error for Undecodable {
    fn custom<T: Display>(reason: T) -> Undecodable {
        Undecodable::new(reason)
    }
}

/// The bytes of `value`.
#[inline(never)]
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut writer = Writer(Vec::with_capacity(LONGEST_PLAIN));
    value.serialize(&mut writer).expect("a value can always be encoded");
    compress_if_long(writer.0)
}

/// What [`encode`] was given, by this build or another.
#[inline(never)]
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Undecodable> {
    let expanded = bytes.strip_prefix(&[COMPRESSED]).map(expand).transpose()?;
    T::deserialize(&mut Reader::new(expanded.as_deref().unwrap_or(bytes)))
}

fn compress_if_long(plain: Vec<u8>) -> Vec<u8> {
    if plain.len() <= LONGEST_PLAIN {
        return plain;
    }
    [&[COMPRESSED][..], &lz4_flex::compress_prepend_size(&plain)].concat()
}

fn expand(bytes: &[u8]) -> Result<Vec<u8>, Undecodable> {
    let (length, block) = lz4_flex::block::uncompressed_size(bytes).map_err(Undecodable::new)?;
    lz4_flex::decompress(block, length.min(block.len() * MOST_EXPANSION)).map_err(Undecodable::new)
}

#[cfg(test)]
mod tests;
