//! Write a stream processing job whose results are never lost or counted twice.
