//! The checks of a type that had to wait for its real values, since it takes none that are made up.

use std::any::TypeId;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::check::{Unfit, bytes_that_come_back, leeway_of};
use crate::shape::Retrial;

/// A type's buffer keeps this much room from one value to the next.
const KEPT_BYTES: usize = 4096;

thread_local! {
    static RETRIALS: RefCell<BTreeMap<TypeId, (Retrial, Vec<u8>)>> = RefCell::default();
    static TOLERATED: RefCell<BTreeSet<String>> = RefCell::default();
}

/// Lets this thread's job go on if real values show that the struct with this `name` skips a field.
pub fn tolerate_skipped_fields(name: &str) {
    TOLERATED.with_borrow_mut(|names| names.insert(name.to_owned()));
}

/// Fails once values that are made up with the texts of real ones, such as `value`, show that a `T` loses something.
///
/// Any value may be the first to have an id, so this may go on for ever. A caller that has `written` it says so.
#[inline(never)]
pub(super) fn check_type_by<T: Serialize + DeserializeOwned + 'static>(
    value: &T,
    written: Option<&[u8]>,
) -> Result<(), Unfit> {
    RETRIALS.with_borrow_mut(|retrials| {
        let (retrial, buffer) = retrials.entry(TypeId::of::<T>()).or_default();
        if !retrial.is_over() {
            if written.is_none() {
                buffer.clear();
                super::try_encode(value, buffer).map_err(Unfit::of::<T>)?;
            }
            retrial.add(written.unwrap_or(buffer), &|made: &T| bytes_that_come_back(made, leeway_of::<T>()));
            buffer.clear();
            buffer.shrink_to(KEPT_BYTES);
        }
        match TOLERATED.with_borrow(|names| retrial.skipping_structs.iter().find(|&&name| !names.contains(name))) {
            Some(name) => Err(Unfit::skipping(name)),
            None if retrial.is_lossy => Err(Unfit::lossy::<T>()),
            None => Ok(()),
        }
    })
}
