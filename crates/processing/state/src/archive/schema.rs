//! What the untyped parts of an archive know of its types, and of how it is used.

use std::any::TypeId;
use std::panic::catch_unwind;

use weir_catalog::{Token, Tokenizer};

use super::columns::{Field, fields_of};
use super::position::{OwnedPosition, Position};
use crate::encoding::{borrow_bytes, decode, encode};
use crate::{Data, Key, StateError, samples, try_decode};

/// How an archive is used, which decides what its filters hold. It must stay the same through restores.
#[derive(Clone, Copy, Debug, Default)]
pub enum ArchiveKind {
    /// By key and slot, where most keys have most slots.
    #[default]
    Slots,
    /// By keys that are mostly absent. The function gives the *deadline* of an encoded value: see
    /// [`Archive::expire`](super::Archive::expire).
    Expiring(fn(&[u8]) -> i64),
    /// As an ordered map for each key: see [`Archive::read_range`](super::Archive::read_range).
    Maps,
}

pub struct Schema {
    pub kind: ArchiveKind,
    pub key_fields: Vec<Field>,
    pub value_fields: Vec<Field>,
    tokenizer: Tokenizer,
    token: fn(&Tokenizer, &mut &[u8]) -> Result<Token, StateError>,
    made_up: fn(Tokenizer) -> Option<OwnedPosition>,
    key_type: &'static str,
}

impl Schema {
    pub fn of<K: Key, V: Data>(tokenizer: Tokenizer, kind: ArchiveKind) -> Schema {
        Schema {
            kind,
            key_fields: fields_of(&crate::Schema::of::<K>()),
            value_fields: fields_of(&crate::Schema::of::<V>()),
            tokenizer,
            token: |tokenizer, bytes| match TypeId::of::<K>() == TypeId::of::<Vec<u8>>() {
                true => Ok(tokenizer.bytes(borrow_bytes(bytes)?)),
                false => Ok(try_decode::<K>(bytes).map_or_else(|| decode(bytes), Ok)?.token(tokenizer)),
            },
            made_up: made_up::<K>,
            key_type: std::any::type_name::<K>(),
        }
    }

    #[inline]
    pub fn has_maps(&self) -> bool {
        matches!(self.kind, ArchiveKind::Maps)
    }

    /// Takes a key from the front of `bytes`, and works its token out.
    #[inline]
    pub fn take_key(&self, bytes: &mut &[u8]) -> Result<Token, StateError> {
        (self.token)(&self.tokenizer, bytes)
    }

    /// The key with which `bytes` begin.
    pub fn key_of<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        let mut name = bytes;
        self.take_key(&mut name).unwrap_or_else(|error| panic!("{error}"));
        &bytes[..bytes.len() - name.len()]
    }

    /// The position of some small key, unless the type refuses made-up values.
    pub fn made_up_position(&self) -> Option<OwnedPosition> {
        (self.made_up)(self.tokenizer)
    }

    pub fn keys_moved(&self) -> StateError {
        StateError::KeysMoved(self.key_type)
    }

    /// Whether an entry with this `value` is deleted, or has expired at `now`. No value is encoded as nothing.
    #[inline]
    pub fn is_dead(&self, value: &[u8], now: i64) -> bool {
        value.is_empty() || matches!(self.kind, ArchiveKind::Expiring(deadline) if deadline(value) <= now)
    }
}

fn made_up<K: Key>(tokenizer: Tokenizer) -> Option<OwnedPosition> {
    let place = move || {
        let mut bytes = Vec::new();
        encode(&samples::<K>().next()?, &mut bytes);
        Some(Position::new(decode::<K>(&mut &bytes[..]).ok()?.token(&tokenizer), &bytes, 0).into_owned())
    };
    // A job's own `token` may panic on a key that the job would never make.
    catch_unwind(place).ok()?
}
