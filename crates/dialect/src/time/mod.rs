//! Dates, times and intervals.

use crate::signatures::Signatures;

pub(crate) fn register(_: &mut Signatures) {}
