//! Finds out whether a query's answer would depend on the session's time zone. The kernels know only UTC.
//!
//! A finished plan cannot tell, since calls on constants are replaced with their values as they are bound. Those calls are
//! made far from the binder, by every implicit cast, so they leave a note with the thread.

use std::cell::RefCell;

use crate::signatures::{Form, Signature};
use crate::typed::Typed;
use crate::types::Type;

/// Whether a call with these arguments gives the same in every time zone.
pub(crate) type ZoneTest = fn(&[Typed]) -> bool;

thread_local! {
    static FIRST_USE: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `bind`, and also gives the first thing that it bound that depends on the zone.
pub(crate) fn watch<T>(bind: impl FnOnce() -> T) -> (T, Option<String>) {
    FIRST_USE.set(None);
    (bind(), FIRST_USE.take())
}

pub(crate) fn note_use(describe: impl FnOnce() -> String) {
    FIRST_USE.with_borrow_mut(|first| {
        first.get_or_insert_with(describe);
    });
}

/// Whatever takes or gives a `timestamptz` depends on the zone, unless its signature says otherwise.
pub(crate) fn note_call(signature: &Signature, arguments: &[Typed]) {
    let Signature { name, form, parameters, result, ignores_zone, .. } = signature;
    if *result != Type::TimestampTz && !parameters.contains(&Type::TimestampTz) || ignores_zone(arguments) {
        return;
    }
    let types = || parameters.iter().map(Type::to_string).collect::<Vec<_>>();
    note_use(|| match form {
        Form::Cast(_) => format!("converting {} to {result}", parameters[0]),
        Form::Operator => types().join(&format!(" {name} ")),
        _ => format!("{name}({})", types().join(", ")),
    });
}
