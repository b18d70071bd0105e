//! The transactional output store.
