//! After every epoch, each view is what a real PostgreSQL answers for its query.

mod drawn;
mod pair;
mod traps;
