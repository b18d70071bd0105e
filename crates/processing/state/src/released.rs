//! Tables as release 0.1.0 saved them.
//!
//! A table was a chain of deltas. A delta is a few *sections* by token. A section is its tombstones and then its
//! entries, each as [`encode`] writes it.

use std::any::type_name;

use futures::{Stream, StreamExt, stream};
use indexmap::IndexMap;
use serde::Deserialize;
use weir_catalog::extents::Span;
use weir_catalog::{Token, TokenRange, Tokenizer};

use crate::encoding::{Drift, decode, encode};
use crate::{Data, EncodingError, Key, StateError, Storage};

const READS_IN_FLIGHT: usize = 4;
const ENTRIES_BETWEEN_YIELDS: usize = 8192;

/// Where one worker's table lay at one checkpoint.
#[derive(Clone, Debug, Deserialize)]
pub struct TableManifest {
    /// Oldest first.
    deltas: Vec<Delta>,
}

#[derive(Clone, Debug, Deserialize)]
struct Delta {
    span: Span,
    /// Only these tokens count. The bytes may hold others, from before a change of owners.
    range: TokenRange,
    sections: Vec<Section>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
struct Section {
    /// It holds the tokens after the last section's, up to this one.
    last: Token,
    tombstones: usize,
    entries: usize,
    bytes: u64,
    /// Shows whether the program that reads these keys places them as the one that wrote them did.
    token_sum: u32,
    /// What the program that wrote the entries made of them.
    drift: Drift,
}

/// How many bytes [`read_table`] reads.
pub fn table_bytes(range: TokenRange, manifests: &[TableManifest]) -> u64 {
    sections(range, manifests).map(|(_, section, _)| section.bytes).sum()
}

/// Each entry as a pair of key and value is encoded, by its token and its encoded key, in the order that the table had.
pub type Entries = IndexMap<(Token, Vec<u8>), Vec<u8>>;
/// Takes a tombstone, or else an entry, from the front of some bytes, and gives its token and its encoded key.
type Take = fn(&mut &[u8], bool, &Tokenizer) -> Result<(Token, Vec<u8>), StateError>;

/// The entries in `range`, from the manifests that all workers gave for a table at one checkpoint.
pub fn read_table<K: Key, V: Data>(
    storage: &Storage,
    range: TokenRange,
    manifests: &[TableManifest],
) -> impl Future<Output = Result<Entries, StateError>> {
    let take: Take = |bytes, is_tombstone, tokenizer| {
        let (key, mut encoded) = (if is_tombstone { decode(bytes)? } else { decode::<(K, V)>(bytes)?.0 }, Vec::new());
        encode(&key, &mut encoded);
        Ok((key.token(tokenizer), encoded))
    };
    read_entries(storage, range, manifests, take, [type_name::<K>(), type_name::<(K, V)>()])
}

async fn read_entries(
    storage: &Storage,
    range: TokenRange,
    manifests: &[TableManifest],
    take: Take,
    [key_type, type_name]: [&'static str; 2],
) -> Result<Entries, StateError> {
    let (mut table, mut reads) = (Entries::new(), read_sections(storage, range, manifests));
    while let Some((range, section, read)) = reads.next().await.transpose()? {
        let (mut bytes, mut token_sum) = (&read[..], 0u32);
        for number in 0..section.tombstones + section.entries {
            if number % ENTRIES_BETWEEN_YIELDS == 0 {
                storage.host.yield_now().await;
            }
            let (all, is_tombstone) = (bytes, number < section.tombstones);
            let key @ (token, _) = take(&mut bytes, is_tombstone, &storage.tokenizer)?;
            token_sum = token_sum.wrapping_add((token.0 ^ token.0 >> 32) as u32);
            match is_tombstone {
                _ if !range.contains(token) => None,
                true => table.swap_remove(&key),
                false => table.insert(key, all[..all.len() - bytes.len()].to_vec()),
            };
        }
        if !bytes.is_empty() {
            return Err(StateError::WrongType { type_name, cause: EncodingError::Invalid });
        }
        // A key that has moved would be left out here, and not be looked for by its new owner.
        if token_sum != section.token_sum {
            return Err(StateError::KeysMoved(key_type));
        }
    }
    Ok(table)
}

/// Fails if this program would make something else of an entry in `range` than the one that saved it.
pub async fn check_table<K: Key, V: Data>(
    storage: &Storage,
    range: TokenRange,
    manifests: &[TableManifest],
) -> Result<(), StateError> {
    if crate::Traits::of::<(K, V)>().is_plain {
        return Ok(());
    }
    let mut reads = read_sections(storage, range, manifests);
    while let Some((_, section, read)) = reads.next().await.transpose()? {
        let (mut bytes, mut drift) = (&read[..], Drift::default());
        (0..section.tombstones).try_for_each(|_| decode::<K>(&mut bytes).map(drop))?;
        for number in 0..section.entries {
            if number % ENTRIES_BETWEEN_YIELDS == 0 {
                storage.host.yield_now().await;
            }
            drift.add(Drift::of::<(K, V)>(&mut bytes)?);
        }
        if !drift.is_none() && drift != section.drift {
            return Err(StateError::TypeChanged(type_name::<(K, V)>()));
        }
    }
    Ok(())
}

fn read_sections(
    storage: &Storage,
    range: TokenRange,
    manifests: &[TableManifest],
) -> impl Stream<Item = Result<(TokenRange, Section, bytes::Bytes), StateError>> {
    let read = move |(range, section, span)| async move {
        Ok((range, section, storage.files.read_many(&[span]).await?.remove(0)))
    };
    stream::iter(sections(range, manifests)).map(read).buffered(READS_IN_FLIGHT)
}

/// The sections that an owner of `range` needs, each with the tokens that count in it.
///
/// Owners had no key in common, so only the order within each manifest matters.
fn sections(range: TokenRange, manifests: &[TableManifest]) -> impl Iterator<Item = (TokenRange, Section, Span)> {
    let mut needed = Vec::new();
    for delta in manifests.iter().flat_map(|manifest| &manifest.deltas) {
        let (Some(range), mut start) = (delta.range.intersection(range), 0) else { continue };
        for &section in &delta.sections {
            if section.last >= range.first && section.bytes > 0 {
                needed.push((range, section, delta.span.slice(start..start + section.bytes)));
            }
            start += section.bytes;
            if section.last >= range.last {
                break;
            }
        }
    }
    needed.into_iter()
}
