//! Replicated, checksummed bulk storage.
