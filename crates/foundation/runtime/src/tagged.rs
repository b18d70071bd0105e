//! The encoding of whatever builds of different versions must both read: MessagePack, with fields tagged by their names.
//!
//! A reader skips a field that it does not know, and gives a missing one its `#[serde(default)]`. Renaming a field or a
//! variant changes the format, and moving one does not. `Some(None)` and `Some(())` come back as `None`, so do without them.
//!
//! Names repeat in a long value, so that is compressed, and comes out about as short as it would be without them.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The one byte with which no MessagePack begins. The length follows, and then an LZ4 block.
const COMPRESSED: u8 = 0xc1;
const LONGEST_PLAIN: usize = 256;
/// No block of LZ4 expands by more.
const MOST_EXPANSION: usize = 255;
/// Far more than any type needs. Skipping an unknown field takes stack for each level.
const DEEPEST: usize = 64;

/// Bytes are not the encoding of the type that was wanted.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Undecodable(String);

/// The bytes of `value`.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut plain = Vec::with_capacity(LONGEST_PLAIN);
    rmp_serde::encode::write_named(&mut plain, value).expect("a value can always be encoded");
    if plain.len() <= LONGEST_PLAIN {
        return plain;
    }
    [&[COMPRESSED][..], &lz4_flex::compress_prepend_size(&plain)].concat()
}

/// What [`encode`] was given, by this build or another.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Undecodable> {
    let expanded = bytes.strip_prefix(&[COMPRESSED]).map(expand).transpose()?;
    let mut reader = rmp_serde::Deserializer::from_read_ref(expanded.as_deref().unwrap_or(bytes));
    reader.set_max_depth(DEEPEST);
    T::deserialize(&mut reader).map_err(|error| Undecodable(error.to_string()))
}

fn expand(bytes: &[u8]) -> Result<Vec<u8>, Undecodable> {
    let undecodable = |error: lz4_flex::block::DecompressError| Undecodable(error.to_string());
    let (length, block) = lz4_flex::block::uncompressed_size(bytes).map_err(undecodable)?;
    lz4_flex::decompress(block, length.min(block.len() * MOST_EXPANSION)).map_err(undecodable)
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Older {
        offset: u64,
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Newer {
        #[serde(default)]
        added: Vec<String>,
        offset: u64,
    }

    #[test]
    fn each_of_two_builds_reads_what_the_other_writes() {
        for count in [1, 1000] {
            let (older, newer) = (Older { offset: 7 }, Newer { added: vec!["this".into()], offset: 7 });
            assert_eq!(decode::<Vec<Older>>(&encode(&vec![newer; count])).unwrap(), vec![older.clone(); count]);
            let lacking = Newer { added: Vec::new(), offset: 7 };
            assert_eq!(decode::<Vec<Newer>>(&encode(&vec![older; count])).unwrap(), vec![lacking; count]);
        }
    }

    #[test]
    fn rubbish_is_refused_cheaply() {
        let deep = [&b"\x81\xa1x"[..], &[0x91; 100_000]].concat();
        for rubbish in [&[][..], &[COMPRESSED], &[COMPRESSED, 0xff, 0xff, 0xff, 0xff, 0], &deep] {
            assert!(decode::<Older>(rubbish).is_err());
        }
    }
}
