//! The tests of this crate, as one program, because each program takes long to compile and link.

mod contract;
mod faults;
mod limps;
