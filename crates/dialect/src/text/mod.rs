//! Functions of text.

use crate::signatures::Signatures;

pub(crate) fn register(_: &mut Signatures) {}
