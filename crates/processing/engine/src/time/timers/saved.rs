//! Timers as checkpoints and tools see them.
//!
//! A key's timers are one value, so that they lie in the key's page. But layouts, exports and the checkpoints of 0.1.0
//! know a table with one entry for each pair of key and time.

use std::any::Any;
use std::rc::Rc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use serde_json::Value;
use weir_catalog::{Token, TokenRange};
use weir_state::Key;
use weir_state::{Pages, decode, encode, needs_seals, seal_entry};

use super::Times;
use crate::dataflow::{Contents, Entry, Saved, Snapshot, Values, Visit, are_released};
use crate::layout::StateLayout;

pub(super) struct SavedTimers<K> {
    times: Rc<Values<K, Times>>,
    /// It stays empty, and only lends its types.
    pairs: Values<(K, i64), ()>,
}

impl<K: Key> SavedTimers<K> {
    pub fn new(name: &str, times: Rc<Values<K, Times>>) -> SavedTimers<K> {
        times.table.borrow_mut().set_merge(|times, one_more| times.insert(one_more.first));
        SavedTimers { pairs: Values::resident(&times.context, name), times }
    }
}

#[async_trait(?Send)]
impl<K: Key> Saved for SavedTimers<K> {
    fn contents(&self) -> &dyn Contents {
        self
    }

    async fn restore(&self, descriptions: Vec<Bytes>, memory: usize) -> Result<()> {
        if !are_released(&descriptions) {
            return self.times.restore(descriptions, memory).await;
        }
        let pages = &self.times.pages;
        let mut load = |entry: Entry<'_>| self.load(entry).inspect(|()| pages.split_large());
        for range in pages.tokens().ranges() {
            self.pairs.scan(&descriptions, range, &mut load).await?;
        }
        Ok(pages.settle().await?)
    }

    async fn add_seals(&self) -> Result<()> {
        self.times.add_seals().await
    }

    fn pages(&self) -> Option<&Rc<Pages>> {
        self.times.pages()
    }

    fn leave(&self) -> Option<Box<dyn Any>> {
        self.times.leave()
    }

    fn take_over(&self, remains: Box<dyn Any>) {
        self.times.take_over(remains);
    }

    fn freeze(&self) {
        self.times.freeze();
    }

    fn encode_some(&self) -> bool {
        self.times.encode_some()
    }

    fn snapshot(&self, bytes: &mut Vec<Bytes>) -> Option<Snapshot> {
        self.times.snapshot(bytes)
    }
}

#[async_trait(?Send)]
impl<K: Key> Contents for SavedTimers<K> {
    fn layout(&self) -> StateLayout {
        self.pairs.layout()
    }

    async fn check_saved(&self, descriptions: &[Bytes]) -> Result<()> {
        let saved: &dyn Contents = if are_released(descriptions) { &self.pairs } else { &*self.times };
        saved.check_saved(descriptions).await
    }

    fn check_entry(&self, entry: Entry<'_>) -> Result<()> {
        self.pairs.check_entry(entry)
    }

    fn locate(&self, key: &Value) -> Option<Token> {
        self.pairs.locate(key)
    }

    fn has_key(&self, entry: Entry<'_>, key: &Value) -> bool {
        self.pairs.has_key(entry, key)
    }

    async fn scan(&self, descriptions: &[Bytes], range: TokenRange, visit: Visit<'_>) -> Result<()> {
        if are_released(descriptions) {
            return self.pairs.scan(descriptions, range, visit).await;
        }
        let needs_seals = needs_seals::<K, ()>();
        let mut visit_each = |mut entry: Entry<'_>| {
            let (key, Times { first, later }): (K, _) = (decode(&mut entry.key)?, decode(&mut entry.value)?);
            [first].into_iter().chain(later).try_for_each(|time| {
                let (mut pair, mut nothing) = (Vec::new(), Vec::new());
                let timer = (key.clone(), time);
                encode(&timer, &mut pair);
                encode(&(), &mut nothing);
                if needs_seals {
                    seal_entry(&timer, &(), &mut nothing);
                }
                visit(Entry { key: &pair, slot: None, value: &nothing })
            })
        };
        self.times.scan(descriptions, range, &mut visit_each).await
    }

    fn show(&self, entry: Entry<'_>) -> Result<(Value, String)> {
        self.pairs.show(entry)
    }

    fn load(&self, mut entry: Entry<'_>) -> Result<()> {
        let (key, first): (K, i64) = decode(&mut entry.key)?;
        if self.times.pages.tokens().contains(key.token(&self.times.context.tokenizer)) {
            self.times.table.borrow_mut().insert_later(key, Times { first, ..Times::default() });
        }
        Ok(())
    }
}
