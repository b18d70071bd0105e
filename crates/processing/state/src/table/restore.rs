//! Rebuilding a table from its old owners' deltas.

use std::cell::OnceCell;
use std::rc::Rc;

use futures::{StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_catalog::{Key, TokenRange};
use weir_runtime::Host;

use super::chain::Label;
use super::snapshot::{SavedDelta, Section, TokenSum};
use super::{Table, TableManifest, WARM_BATCH};
use crate::encoding::{Drift, decode, expect_end, is_plain};
use crate::index::Index;
use crate::{StateError, Storage};

const READS_IN_FLIGHT: usize = 16;
const BATCHES_BETWEEN_YIELDS: usize = 256;

impl<K: Key, V: DeserializeOwned> Table<K, V> {
    /// The keys in `range`, from the manifests that all workers gave for this table at one checkpoint.
    ///
    /// The next snapshot builds on the same deltas, so that checkpoint must stay referenced until a later one is.
    pub async fn restore<'a>(
        storage: &Storage,
        range: TokenRange,
        manifests: impl IntoIterator<Item = &'a TableManifest>,
    ) -> Result<Table<K, V>, StateError> {
        // Owners had no key in common, so only the order within each manifest matters.
        let chains: Vec<Vec<SavedDelta>> = (manifests.into_iter())
            .map(|manifest| manifest.deltas.iter().filter_map(|delta| delta.clip(range)).collect())
            .collect();
        let mut table = Table::new(storage, range);
        table.reserve(chains.iter().filter_map(|chain| chain.iter().map(SavedDelta::records).max()).sum());

        let deltas: Vec<&SavedDelta> = chains.iter().flatten().filter(|delta| delta.records() > 0).collect();
        // After a great fall in the number of workers there are too many to build on, and the next snapshot is whole.
        let inherits = deltas.len() < Label::COUNT;
        if inherits {
            for &delta in &deltas {
                table.chain.push(delta.records(), Rc::new(OnceCell::from(delta.clone())));
            }
        }
        let sections = deltas.iter().enumerate().flat_map(|(number, delta)| {
            let origin = Origin { delta: inherits.then_some(number), range: delta.range };
            delta.located_sections().map(move |(section, span)| (origin, section, span))
        });
        let mut reads = stream::iter(sections)
            .map(async |(origin, section, span)| (origin, section, storage.files.read_many(&[span]).await))
            .buffered(READS_IN_FLIGHT);
        while let Some((origin, section, bytes)) = reads.next().await {
            table.replay(&storage.host, origin, section, &bytes?[0]).await?;
        }
        Ok(table)
    }

    /// Fails if this program would make something else of an entry in `range` than the one that saved it. A restore
    /// checks the keys' tokens.
    pub async fn check(storage: &Storage, range: TokenRange, manifests: &[TableManifest]) -> Result<(), StateError>
    where
        V: Serialize,
    {
        if is_plain::<(K, V)>() {
            return Ok(());
        }
        for delta in manifests.iter().flat_map(|manifest| &manifest.deltas).filter_map(|delta| delta.clip(range)) {
            for (section, span) in delta.located_sections() {
                let read = storage.files.read_many(&[span]).await?;
                let (mut bytes, mut drift) = (&read[0][..], Drift::default());
                (0..section.tombstones).try_for_each(|_| decode::<K>(&mut bytes).map(drop))?;
                for number in 0..section.entries {
                    if number % (WARM_BATCH * BATCHES_BETWEEN_YIELDS) == 0 {
                        storage.host.yield_now().await;
                    }
                    drift.add(Drift::of::<(K, V)>(&mut bytes)?);
                }
                if !drift.is_none() && drift != section.drift {
                    return Err(StateError::TypeChanged(std::any::type_name::<(K, V)>()));
                }
            }
        }
        Ok(())
    }

    fn reserve(&mut self, entries: usize) {
        self.index = Index::with_capacity(entries);
        self.entries.reserve(entries + entries / 16);
    }

    async fn replay(
        &mut self,
        host: &Host,
        origin: Origin,
        section: Section,
        mut bytes: &[u8],
    ) -> Result<(), StateError> {
        let (mut tokens, tokenizer) = (TokenSum::default(), self.tokenizer);
        let mut is_wanted = |key: &K| {
            let token = key.token(&tokenizer);
            tokens.add(token);
            origin.range.contains(token)
        };
        for _ in 0..section.tombstones {
            let key = decode(&mut bytes)?;
            if is_wanted(&key) {
                self.replay_tombstone(origin, key);
            }
        }
        let mut batch: Vec<(K, V)> = Vec::with_capacity(WARM_BATCH);
        for (number, start) in (0..section.entries).step_by(WARM_BATCH).enumerate() {
            if number % BATCHES_BETWEEN_YIELDS == 0 {
                host.yield_now().await;
            }
            for _ in start..section.entries.min(start + WARM_BATCH) {
                batch.push(decode(&mut bytes)?);
            }
            batch.retain(|(key, _)| is_wanted(key));
            self.prefetch(batch.iter().map(|(key, _)| key));
            batch.drain(..).for_each(|(key, value)| self.replay_entry(origin, key, value));
        }
        expect_end::<(K, V)>(bytes)?;
        // A key that has moved would be left out here, and not be looked for by its new owner.
        if tokens == section.tokens { Ok(()) } else { Err(StateError::KeysMoved(std::any::type_name::<K>())) }
    }

    fn replay_tombstone(&mut self, origin: Origin, key: K) {
        if self.take(&key).is_some()
            && let Some(delta) = origin.delta
        {
            self.chain.deltas[delta].tombstones.push(key);
        }
    }

    fn replay_entry(&mut self, origin: Origin, key: K, value: V) {
        let home = origin.delta.map_or(Label::UNSAVED, |delta| self.chain.deltas[delta].label);
        let hash = self.hash(&key);
        let Some(place) = self.find(hash, &key) else {
            self.push(hash, key, value, home);
            return;
        };
        self.entries[place].1 = value;
        self.chain.move_out(std::mem::replace(&mut self.homes[place], home));
        self.chain.move_in(home, 1);
    }
}

/// The delta that a section is from.
#[derive(Clone, Copy)]
struct Origin {
    /// Its place in the new table's chain, if it has one.
    delta: Option<usize>,
    range: TokenRange,
}
