//! The servers that replicate the catalog, and their client.
