//! Columns that are read back before they are saved or sent.

use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_packed::{Packer, Unpacker};

use super::EncodingError;
use super::check::{Unfit, has_refusing_parts, is_standard, leeway_of, may_scramble};
use super::digest::{Lists, digest, varies};
use super::real_values::check_type_by;

/// So many values are read back at a time, which stay in the processor's nearest cache.
const VALUES_AT_A_TIME: usize = 128;

/// Compares the values that a [`Packer`] was given with what a reader will make of its columns.
pub struct Proofreader<T> {
    /// `None` if no code of a job's own has a part in writing or reading a `T`.
    lists: Option<Lists>,
    may_scramble: bool,
    has_refusing_parts: bool,
    unpacker: Unpacker,
    read: Vec<T>,
}

/// A digest of the values that a [`Packer`] was given.
#[derive(Default)]
pub struct Given {
    exact: u64,
    scrambled: u64,
}

impl<T: Serialize + DeserializeOwned + 'static> Default for Proofreader<T> {
    fn default() -> Proofreader<T> {
        Proofreader {
            lists: (!is_standard::<T>()).then(|| leeway_of::<T>().lists),
            may_scramble: !is_standard::<T>() && may_scramble::<T>(),
            has_refusing_parts: !is_standard::<T>() && has_refusing_parts::<T>(),
            unpacker: Unpacker::default(),
            read: Vec::new(),
        }
    }
}

impl<T: Serialize + DeserializeOwned + 'static> Proofreader<T> {
    /// Fails if `value` shows a flaw of its type that made-up values could not. It may have been `written` already.
    #[inline]
    pub fn check_type_by(&self, value: &T, written: Option<&[u8]>) -> Result<(), Unfit> {
        if self.has_refusing_parts { check_type_by(value, written) } else { Ok(()) }
    }

    /// Adds `values` to those that were `given`.
    #[inline]
    pub fn note<'a>(&self, values: impl IntoIterator<Item = &'a T>, given: &mut Given) -> Result<(), Unfit> {
        if let Some(lists) = self.lists {
            for value in values {
                self.check_type_by(value, None)?;
                given.exact = digest(given.exact, [value], lists).map_err(Unfit::of::<T>)?;
                if self.may_scramble {
                    given.scrambled = digest(given.scrambled, [value], lists.scrambled()).map_err(Unfit::of::<T>)?;
                }
            }
        }
        Ok(())
    }

    /// Fails unless the columns in `packer` are read as the values that it was `given`. `inspect` sees what is read, a few
    /// values at a time. Says whether there was any need to read them.
    pub fn check(&mut self, packer: &Packer, given: Given, inspect: impl FnMut(&[T])) -> Result<bool, Unfit> {
        let Some(lists) = self.lists else { return Ok(false) };
        let compare = || {
            Ok(self.read_back(packer, lists, inspect)? == given.exact
                || self.may_scramble
                    && self.read_back(packer, lists.scrambled(), ignore)? == given.scrambled
                    && varies(|| self.read_back(packer, lists, ignore))?)
        };
        if compare().map_err(Unfit::of::<T>)? { Ok(true) } else { Err(Unfit::changed::<T>()) }
    }

    fn read_back(
        &mut self,
        packer: &Packer,
        lists: Lists,
        mut inspect: impl FnMut(&[T]),
    ) -> Result<u64, EncodingError> {
        let mut read_back = 0;
        self.unpacker.load_unpacked(packer);
        while self.unpacker.remaining() > 0 {
            self.read.clear();
            self.unpacker.take_into(&mut self.read, VALUES_AT_A_TIME)?;
            read_back = digest(read_back, &self.read, lists)?;
            inspect(&self.read);
        }
        self.read.clear();
        Ok(read_back)
    }
}

fn ignore<T>(_: &[T]) {}
