//! Raft for voters that may come back with an old or an empty disk.
