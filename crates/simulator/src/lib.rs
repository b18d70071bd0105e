//! A seeded world of clocks, networks and disks that fail.
