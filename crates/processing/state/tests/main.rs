//! The tests of this crate, as one program, because each program takes long to compile and link.

extern crate weir_state as weir;

mod model;
mod on_stores;
