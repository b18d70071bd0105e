//! What a cast needs to know of the session: its time zone, and the catalog's names.
//!
//! Casts are made far from the binder, by every call whose argument has another type, and those of constants are worked
//! out at once. So the binder leaves these with its thread. A finished plan needs neither.

use std::cell::RefCell;
use std::sync::Arc;

use crate::catalog::Catalog;
use crate::error::{Result, unsupported};

#[derive(Default)]
struct Ambient {
    /// `None` for UTC.
    zone: Option<String>,
    catalog: Option<Arc<dyn Catalog>>,
}

thread_local! {
    static AMBIENT: RefCell<Ambient> = RefCell::default();
}

pub(crate) fn with<T>(zone: Option<&str>, catalog: Option<Arc<dyn Catalog>>, bind: impl FnOnce() -> T) -> T {
    let before = AMBIENT.replace(Ambient { zone: zone.map(String::from), catalog });
    let outcome = bind();
    AMBIENT.set(before);
    outcome
}

/// The name of the session's time zone, unless that is `UTC`.
pub(crate) fn zone() -> Option<String> {
    AMBIENT.with_borrow(|ambient| ambient.zone.clone())
}

pub(crate) fn catalog() -> Result<Arc<dyn Catalog>> {
    AMBIENT.with_borrow(|ambient| ambient.catalog.clone()).ok_or_else(|| unsupported("the catalog, in this place,"))
}
