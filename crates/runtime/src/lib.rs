//! The clock, network and disk of one process, behind an interface that can be simulated.
