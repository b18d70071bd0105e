//! Reading a saved archive in order, without owning it.

use std::cell::RefCell;
use std::rc::Rc;

use super::Archive;
use super::compaction::layers;
use super::manifest::{ArchiveManifest, inherit};
use super::merge::Merge;
use super::position::Position;
use super::run::Run;
use super::schema::{ArchiveKind, Schema};
use crate::encoding::{check_noted, check_value, decode, seal_entry, try_decode};
use crate::{AddedFields, Data, Holds, Key, StateError, Storage, TokenSet, Traits};

const ENTRIES_BETWEEN_YIELDS: usize = 8192;

/// Gives `visit` the encoded key, the slot and the encoded value of all that `manifests` have in `tokens`. A key's
/// highest slot comes first, and a value may end in a [note](crate::check_noted) or a [seal](crate::seal_entry).
/// Values that have expired may be among them. This writes nothing, and keeps little in memory.
pub async fn scan_archive<K: Key, E: From<StateError>>(
    storage: &Storage,
    tokens: impl Into<TokenSet>,
    manifests: &[ArchiveManifest],
    mut visit: impl FnMut(&[u8], u64, &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    scan::<K, E>(storage, tokens, manifests, |position, value| visit(position.key, position.slot(), value), async || ())
        .await
}

/// Like [`scan_archive`], for a caller that cannot keep up. It awaits `pause` after each few MB at most, and at the end.
pub async fn scan_archive_in_steps<K: Key>(
    storage: &Storage,
    tokens: impl Into<TokenSet>,
    manifests: &[ArchiveManifest],
    mut visit: impl FnMut(&[u8], &[u8]),
    pause: impl AsyncFnMut(),
) -> Result<(), StateError> {
    let visit = |position: Position<'_>, value: &[u8]| {
        visit(position.key, value);
        Ok(())
    };
    scan::<K, _>(storage, tokens, manifests, visit, pause).await
}

/// Reads all that `manifests` have in `tokens`, and fails if this program would look for a key in another place, or
/// would make something else of an entry than the one that saved it.
pub async fn check_archive<K: Key, V: Data>(
    storage: &Storage,
    tokens: impl Into<TokenSet>,
    manifests: &[ArchiveManifest],
) -> Result<(), StateError> {
    check::<K, V>(storage, tokens, manifests, false).await
}

/// The same for an archive of [maps](ArchiveKind::Maps).
pub async fn check_maps<K: Key, V: Data>(
    storage: &Storage,
    tokens: impl Into<TokenSet>,
    manifests: &[ArchiveManifest],
) -> Result<(), StateError> {
    check::<K, V>(storage, tokens, manifests, true).await
}

async fn check<K: Key, V: Data>(
    storage: &Storage,
    tokens: impl Into<TokenSet>,
    manifests: &[ArchiveManifest],
    has_names: bool,
) -> Result<(), StateError> {
    let (is_plain, mut last) = (Traits::of::<(K, V)>().is_plain, None::<(_, Vec<u8>)>);
    let check = |position: Position<'_>, value: &[u8]| {
        if last.as_ref().is_none_or(|(token, key)| (*token, &key[..]) != (position.token, position.key)) {
            let mut rest = position.key;
            if decode::<K>(&mut rest)?.token(&storage.tokenizer) != position.token {
                return Err(StateError::KeysMoved(std::any::type_name::<K>()));
            }
            check_noted::<K>(&position.key[..position.key.len() - if has_names { rest.len() } else { 0 }])?;
            last = Some((position.token, position.key.to_vec()));
        }
        // A plain type makes nothing else of a value.
        let mut rest = value;
        if is_plain && try_decode::<V>(&mut rest).is_some() && rest.is_empty() {
            Ok(())
        } else {
            check_value::<K, V>(position.key, value)
        }
    };
    scan::<K, _>(storage, tokens, manifests, check, async || ()).await
}

impl<K: Key, V: Data> Archive<K, V> {
    /// Gives a seal to each entry that needs one, and was saved without. It must just have been opened from `manifests`.
    pub async fn add_seals(&self, manifests: &[ArchiveManifest]) -> Result<(), StateError> {
        let seal = |position: Position<'_>, saved: &[u8]| {
            let mut rest = saved;
            let (key, value): (K, V) = (decode(&mut { position.key })?, decode(&mut rest)?);
            if rest.is_empty() {
                let mut sealed = saved.to_vec();
                seal_entry(&key, &value, &mut sealed);
                self.tree.put(position, &sealed);
            }
            Ok(())
        };
        let manifests = if self.needs_seals { manifests } else { return Ok(()) };
        scan::<K, _>(&self.tree.storage, self.tree.tokens.clone(), manifests, seal, async || self.room().await).await
    }

    /// Puts all that `manifests` have in its tokens, whose values lack the `added` fields. It must have been opened empty.
    pub async fn fill_from(&mut self, manifests: &[ArchiveManifest], added: &AddedFields) -> Result<(), StateError> {
        let (tree, this) = (self.tree.clone(), RefCell::new(self));
        let put = |position: Position<'_>, mut saved: &[u8]| {
            let mut name = position.key;
            let (key, value): (K, V) = (decode(&mut name)?, added.without(|| decode(&mut saved))?);
            this.borrow_mut().write(&key, |out| out.extend_from_slice(name), position.slot(), Some(&value));
            Ok(())
        };
        let room = || this.borrow().room();
        scan::<K, _>(&tree.storage, tree.tokens.clone(), manifests, put, async || room().await).await
    }
}

pub(super) async fn scan<K: Key, E: From<StateError>>(
    storage: &Storage,
    tokens: impl Into<TokenSet>,
    manifests: &[ArchiveManifest],
    mut visit: impl FnMut(Position<'_>, &[u8]) -> Result<(), E>,
    mut pause: impl AsyncFnMut(),
) -> Result<(), E> {
    let runs: Vec<_> =
        inherit(manifests, &tokens.into()).into_iter().map(|it| Rc::new(Run::new(it, Holds::default()))).collect();
    let schema = Schema::of::<K, ()>(storage.tokenizer, ArchiveKind::Slots);
    let mut merge = Merge::open(storage, &schema, &layers(&runs)).await?;
    while !merge.is_done() {
        let mut outcome = Ok(());
        merge.take(ENTRIES_BETWEEN_YIELDS, |position, value| {
            if outcome.is_ok() && !value.is_empty() {
                outcome = visit(position, value);
            }
        })?;
        outcome?;
        pause().await;
        merge.refill().await?;
        storage.host.yield_now().await;
    }
    Ok(())
}
