//! What a checkpoint keeps of a table, and reading that without owning it.

use std::any::type_name;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use weir_catalog::TokenRange;
use weir_catalog::extents::Span;

use super::paging::{Codecs, SheetCodec};
use crate::pages::{Addresses, read_spans};
use crate::{Data, Key, StateError, Storage};

const READS_IN_FLIGHT: usize = 4;
const BYTES_IN_A_READ: u64 = 1 << 20;

/// Where one worker's table lies at one checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableManifest {
    pub(super) sheets: Vec<SavedSheet<Span>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedSheet<Patch> {
    /// Only these keys count. The patches may hold others, from before a change of owners.
    pub range: Addresses,
    /// How many entries the patches hold, and the checksum of all their addresses.
    pub len: usize,
    pub checksum: u32,
    /// What those that count take in memory.
    pub bytes: usize,
    pub due: Option<i64>,
    pub keys: Vec<Patch>,
    pub values: Vec<Patch>,
}

impl<Patch> SavedSheet<Patch> {
    pub fn map<Other>(self, mut change: impl FnMut(Patch) -> Other) -> SavedSheet<Other> {
        let SavedSheet { range, len, checksum, bytes, due, keys, values } = self;
        let [keys, values] = [keys, values].map(|patches| patches.into_iter().map(&mut change).collect());
        SavedSheet { range, len, checksum, bytes, due, keys, values }
    }
}

impl SavedSheet<Span> {
    fn spans(&self) -> impl Iterator<Item = Span> {
        self.keys.iter().chain(&self.values).copied()
    }
}

impl TableManifest {
    /// The bytes that a checkpoint with this manifest must keep alive, as one span for each extent.
    pub fn spans(&self) -> Vec<Span> {
        Span::cover_by_extent(self.sheets.iter().flat_map(SavedSheet::spans))
    }

    /// The part of it that lies in one of its worker's ranges.
    pub fn within(&self, tokens: TokenRange) -> TableManifest {
        let is_within = |sheet: &&SavedSheet<Span>| sheet.range.intersection(tokens.into()).is_some();
        TableManifest { sheets: self.sheets.iter().filter(is_within).cloned().collect() }
    }

    /// How many bytes it takes to read all of it.
    pub fn bytes(&self) -> u64 {
        self.sheets.iter().flat_map(SavedSheet::spans).map(|span| span.length).sum()
    }

    /// The most pieces that the values of one page lie in.
    pub fn most_patches(&self) -> usize {
        self.sheets.iter().map(|sheet| sheet.values.len()).max().unwrap_or(0)
    }
}

/// The sheets that a new owner of `tokens` starts with, in order.
pub(super) fn inherit(manifests: &[TableManifest], tokens: TokenRange) -> Vec<SavedSheet<Span>> {
    let clip = |sheet: &SavedSheet<Span>| {
        let range = sheet.range.intersection(tokens.into())?;
        Some(SavedSheet { range, bytes: range.share_of(sheet.range, sheet.bytes), ..sheet.clone() })
    };
    let mut sheets = Vec::from_iter(manifests.iter().flat_map(|manifest| &manifest.sheets).filter_map(clip));
    sheets.sort_unstable_by_key(|sheet| sheet.range);
    // Without this, every change of owners would leave an idle sheet in more pieces.
    sheets.dedup_by(|next, sheet| {
        let is_next = next.range.after(sheet.range) == Some(next.range);
        let is_same = is_next && (&next.keys, &next.values) == (&sheet.keys, &sheet.values);
        let is_same = is_same && (next.len, next.checksum) == (sheet.len, sheet.checksum);
        if is_same {
            (sheet.range.last, sheet.bytes) = (next.range.last, sheet.bytes + next.bytes);
            sheet.due = sheet.due.into_iter().chain(next.due).min();
        }
        is_same
    });
    sheets
}

/// Gives `visit` each entry that `manifests` have in `tokens`. This keeps only a few pages in memory.
pub async fn scan_table<K: Key, V: Data, E: From<StateError>>(
    storage: &Storage,
    tokens: TokenRange,
    manifests: &[TableManifest],
    visit: impl FnMut(K, V) -> Result<(), E>,
) -> Result<(), E> {
    scan(storage, tokens, manifests, false, visit).await
}

/// Reads all that `manifests` have in `tokens`, and fails if this program would look for a key in another place, or
/// would make something else of an entry than the one that saved it.
pub async fn check_table<K: Key, V: Data>(
    storage: &Storage,
    tokens: TokenRange,
    manifests: &[TableManifest],
) -> Result<(), StateError> {
    scan(storage, tokens, manifests, true, |_: K, _: V| Ok(())).await
}

async fn scan<K: Key, V: Data, E: From<StateError>>(
    storage: &Storage,
    tokens: TokenRange,
    manifests: &[TableManifest],
    checks_types: bool,
    mut visit: impl FnMut(K, V) -> Result<(), E>,
) -> Result<(), E> {
    let (mut codecs, mut reads) = (Codecs::<K, V>::new(), read_sheets(storage, inherit(manifests, tokens)));
    while let Some((sheet, read)) = reads.next().await.transpose()? {
        let (keys, values) = read.split_at(sheet.keys.len());
        let unpacked = codecs.read(sheet.len, (keys, values))?;
        if checks_types {
            let are_same = keys.iter().all(|patch| codecs.keys.reads_as_saved(patch))
                && values.iter().all(|patch| codecs.values.reads_as_saved(patch));
            are_same.then_some(()).ok_or(StateError::TypeChanged(type_name::<(K, V)>()))?;
        }
        let addresses = unpacked.addresses(&storage.tokenizer, sheet.checksum)?;
        for (address, (key, value)) in addresses.into_iter().zip(unpacked.keys.0.into_iter().zip(unpacked.values.0)) {
            if sheet.range.contains(address) {
                visit(key, value)?;
            }
        }
        storage.host.yield_now().await;
    }
    Ok(())
}

fn read_sheets(
    storage: &Storage,
    sheets: Vec<SavedSheet<Span>>,
) -> impl Stream<Item = Result<(SavedSheet<Span>, Vec<Bytes>), StateError>> {
    let (mut groups, mut bytes) = (Vec::<Vec<_>>::new(), BYTES_IN_A_READ);
    for sheet in sheets {
        if bytes >= BYTES_IN_A_READ {
            groups.push(Vec::new());
            bytes = 0;
        }
        bytes += sheet.spans().map(|span| span.length).sum::<u64>();
        groups.last_mut().expect("there is a group").push(sheet);
    }
    let read = move |group: Vec<SavedSheet<Span>>| async move {
        let mut read =
            read_spans(storage, &Vec::from_iter(group.iter().flat_map(SavedSheet::spans))).await?.into_iter();
        Ok::<_, StateError>(stream::iter(group).map(move |sheet| {
            let patches = read.by_ref().take(sheet.spans().count()).collect();
            Ok((sheet, patches))
        }))
    };
    stream::iter(groups).map(read).buffered(READS_IN_FLIGHT).try_flatten()
}
