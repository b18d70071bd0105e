//! Kelvane Power's billing job.
