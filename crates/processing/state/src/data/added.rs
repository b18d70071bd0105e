//! Reading state that was saved before some of its fields were added.
//!
//! Saved values do not say which fields they have, but the checkpoint's layout does. So the program that takes over reads
//! each value once as the type was, and saves it again as the type is. Only a field with `#[weir(default)]` ever asks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The fields of a program's types that some saved state lacks. Each has a name that only this program knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddedFields(Option<Arc<BTreeSet<String>>>);

thread_local! {
    static IS_ANY_ABSENT: Cell<bool> = const { Cell::new(false) };
    static ABSENT: RefCell<AddedFields> = RefCell::default();
}

impl AddedFields {
    pub(crate) fn new(fields: BTreeSet<String>) -> AddedFields {
        AddedFields((!fields.is_empty()).then(|| Arc::new(fields)))
    }

    /// Whether the state has every field.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Runs `work` with the types as they were: these fields are neither written nor read, and have their defaults.
    pub fn without<T>(&self, work: impl FnOnce() -> T) -> T {
        let _restore = Restore(self.clone().install());
        work()
    }

    /// The same for each step of a future, and for no other task.
    pub async fn without_during<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| self.without(|| work.as_mut().poll(context))).await
    }

    /// Gives those that were absent before.
    fn install(self) -> AddedFields {
        IS_ANY_ABSENT.set(!self.is_empty());
        ABSENT.replace(self)
    }
}

/// Puts these back, also after a panic.
struct Restore(AddedFields);

impl Drop for Restore {
    fn drop(&mut self) {
        self.0.clone().install();
    }
}

/// Whether what is being written or read lacks this `field`.
#[inline(always)]
pub fn is_absent(field: &str) -> bool {
    IS_ANY_ABSENT.get() && is_listed(field)
}

#[cold]
fn is_listed(field: &str) -> bool {
    ABSENT.with_borrow(|absent| absent.0.as_ref().is_some_and(|all| all.contains(field)))
}
