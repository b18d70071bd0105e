//! A table as checkpoints and tools see it.

use std::any::Any;
use std::rc::Rc;

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use serde_json::Value;
use weir_catalog::{Token, TokenRange};
use weir_runtime::version::ClusterVersion;
use weir_state::Key;
use weir_state::{
    AddedFields, Pages, Residency, Table, TableManifest, Unfit, Verifier, check_table, decode, needs_seals, scan_table,
    seal_entry,
};

use super::released::{Released, pieces};
use super::{Kind, Values};
use crate::Data;
use crate::dataflow::contents::{check_entry, check_types, has_key, locate, show, value_with_fields};
use crate::dataflow::{Contents, Durable, Entry, Saved, Snapshot, Visit, decode_all, encode, scan_adding_fields};
use crate::layout::StateLayout;

/// A description begins with this. None of 0.1.0 does: it would be a zero in two bytes.
const TAG: [u8; 2] = [0x80, 0];
/// An `Option` follows the tag. From cluster version 3 on, a [packed](TableManifest::pack) manifest follows this.
const PACKED_TAG: [u8; 3] = [TAG[0], TAG[1], 2];

/// What the workers of a checkpoint have described.
enum Described {
    Pages(Vec<TableManifest>),
    Released(Released),
}

/// Whether 0.1.0 has saved a table.
pub(crate) fn are_released(descriptions: &[Bytes]) -> bool {
    !descriptions.iter().all(|description| description.starts_with(&TAG))
}

fn encode_manifest(manifest: Option<&TableManifest>, version: ClusterVersion) -> Bytes {
    match manifest {
        Some(manifest) if version >= ClusterVersion::THIRD => {
            let mut description = PACKED_TAG.to_vec();
            manifest.pack(&mut description);
            description.into()
        }
        _ => encode(&(TAG, manifest)),
    }
}

impl<K, V> Values<K, V> {
    /// All workers have the same broadcast table, so one saves it.
    fn is_saved_here(&self) -> bool {
        matches!(self.kind, Kind::Keyed | Kind::Spilling) || self.context.here.0 == 0
    }

    fn decode(&self, descriptions: &[Bytes]) -> Result<Described> {
        if are_released(descriptions) {
            return Ok(Described::Released(Released::decode(self.kind, descriptions)?));
        }
        let decode = |description: &Bytes| match description.strip_prefix(&PACKED_TAG) {
            Some(packed) => TableManifest::unpack(packed).context("its list of pages is damaged").map(Some),
            None => Ok(decode_all::<([u8; 2], Option<TableManifest>)>(std::slice::from_ref(description))?.remove(0).1),
        };
        descriptions.iter().filter_map(|it| decode(it).transpose()).collect::<Result<_>>().map(Described::Pages)
    }
}

#[async_trait(?Send)]
impl<K: Key, V: Data> Saved for Values<K, V> {
    fn contents(&self) -> &dyn Contents {
        self
    }

    async fn restore(&self, descriptions: Vec<Bytes>, _memory: usize) -> Result<()> {
        match self.decode(&descriptions)? {
            Described::Pages(manifests) => Table::restore(&self.table, &manifests),
            Described::Released(released) => released.convert(self).await?,
        }
        if self.pages.residency() == Residency::Always {
            self.pages.load_all().await?;
        }
        Ok(())
    }

    async fn restore_with_added_fields(
        &self,
        descriptions: Vec<Bytes>,
        memory: usize,
        added: &AddedFields,
    ) -> Result<()> {
        self.restore(Vec::new(), memory).await?;
        let described = self.decode(&descriptions)?;
        let pieces_of = |range| {
            let (bytes, most_pieces) = match &described {
                Described::Pages(manifests) => (manifests.iter().map(|it| it.within(range).bytes()).sum(), usize::MAX),
                Described::Released(released) => released.size(range),
            };
            pieces(&self.context, range, bytes, most_pieces)
        };
        let mut insert =
            |mut entry: Entry<'_>| self.insert_restored(decode(&mut entry.key)?, decode(&mut entry.value)?);
        for piece in self.pages.tokens().ranges().flat_map(pieces_of) {
            scan_adding_fields(self, (&descriptions, added), piece, &mut insert).await?;
            self.pages.settle().await?;
        }
        Ok(())
    }

    async fn add_seals(&self) -> Result<()> {
        if needs_seals::<K, V>() {
            self.pages.load_in_turn().await?;
        }
        Ok(())
    }

    fn leave(&self) -> Option<Box<dyn Any>> {
        Some(Box::new(self.table.try_borrow_mut().ok()?.leave()?))
    }

    fn take_over(&self, remains: Box<dyn Any>) {
        if let Ok(remains) = remains.downcast() {
            Table::take_over(&self.table, *remains);
        }
    }

    fn pages(&self) -> Option<&Rc<Pages>> {
        Some(&self.pages)
    }

    fn freeze(&self) {
        self.firing.take();
        let mut table = self.table.borrow_mut();
        if self.is_saved_here() { table.freeze() } else { table.forget_changes() }
    }

    fn encode_some(&self) -> bool {
        self.table.borrow_mut().encode_some()
    }

    /// All copies of a broadcast table are restored from one. The others name their files too, since they still use them.
    fn snapshot(&self, _bytes: &mut Vec<Bytes>) -> Option<Snapshot> {
        let (snapshot, is_saved_here) = (self.table.borrow_mut().snapshot(), self.is_saved_here());
        let (tokens, version) = (self.pages.tokens().clone(), self.context.environment.meta.version());
        (is_saved_here || !snapshot.is_empty()).then_some(())?;
        Some(Box::new(move |_| {
            let (manifest, holds) = snapshot.finish();
            let describe = |range| {
                let manifest = manifest.within(range);
                (range, encode_manifest(is_saved_here.then_some(&manifest), version), manifest.spans())
            };
            Box::pin(std::future::ready(Durable { ranges: tokens.ranges().map(describe).collect(), holds }))
        }))
    }
}

#[async_trait(?Send)]
impl<K: Key, V: Data> Contents for Values<K, V> {
    fn layout(&self) -> StateLayout {
        StateLayout::of::<K, V>(match self.kind {
            Kind::Keyed => "a table",
            Kind::Spilling => "a table that spills",
            Kind::Broadcast => "a broadcast table",
            Kind::SpillingBroadcast => "a broadcast table that spills",
        })
    }

    fn check_types(&self) -> Result<(), Unfit> {
        check_types::<K, V>()
    }

    async fn check_saved(&self, descriptions: &[Bytes]) -> Result<()> {
        let (storage, described) = (&self.context.storage, self.decode(descriptions)?);
        for range in self.pages.tokens().ranges() {
            match &described {
                Described::Pages(manifests) => check_table::<K, V>(storage, range, manifests).await?,
                Described::Released(released) => released.check::<K, V>(storage, range).await?,
            }
        }
        Ok(())
    }

    fn check_entry(&self, entry: Entry<'_>) -> Result<()> {
        check_entry::<K, V>(entry)
    }

    fn add_fields(&self, entry: Entry<'_>, added: &AddedFields) -> Result<Vec<u8>> {
        value_with_fields::<K, V>(entry, added)
    }

    fn locate(&self, key: &Value) -> Option<Token> {
        locate::<K>(key, &self.context.tokenizer)
    }

    fn has_key(&self, entry: Entry<'_>, key: &Value) -> bool {
        has_key::<K>(entry, key)
    }

    async fn scan(&self, descriptions: &[Bytes], range: TokenRange, visit: Visit<'_>) -> Result<()> {
        let (mut bytes, needs_seals) = (Vec::new(), needs_seals::<K, V>());
        let (keys, values) = (Verifier::of_keys(), Verifier::of_values());
        let mut visit = |key: K, value: V| {
            bytes.clear();
            keys.encode(&key, &mut bytes);
            let key_bytes = bytes.len();
            values.encode(&value, &mut bytes);
            if needs_seals {
                seal_entry(&key, &value, &mut bytes);
            }
            let (key, value) = bytes.split_at(key_bytes);
            visit(Entry { key, slot: None, value })
        };
        match self.decode(descriptions)? {
            Described::Pages(manifests) => scan_table(&self.context.storage, range, &manifests, visit).await,
            Described::Released(released) => released.scan(&self.context, range, &mut visit, None).await,
        }
    }

    fn show(&self, entry: Entry<'_>) -> Result<(Value, String)> {
        show::<K, V>(entry)
    }

    fn load(&self, mut entry: Entry<'_>) -> Result<()> {
        let key: K = decode(&mut entry.key)?;
        if self.is_saved_here() && self.pages.tokens().contains(key.token(&self.context.tokenizer)) {
            self.table.borrow_mut().insert_later(key, decode(&mut entry.value)?);
        }
        Ok(())
    }
}
