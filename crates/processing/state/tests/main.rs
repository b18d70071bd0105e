//! The tests of this crate, as one program, because each program takes long to compile and link.

mod model;
mod on_stores;
