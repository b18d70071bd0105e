//! The tests of this crate, as one program, because each program takes long to compile and link.

mod common;
mod crowd;
mod folders;
mod pieces;
mod seeds;
mod sockets;
mod stories;
