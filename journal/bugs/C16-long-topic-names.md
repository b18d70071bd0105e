# C16 and C18: long names of topics reached the voters, and long keys stalled `FindCoordinator`

**How it showed.** 120 refused names of 4 MB made a voter write 564 MB. 62 keys of 4 MB held a broker up for a second.

**Cause.** A topic's name was checked only by the catalog. A key was hashed once for each broker, whatever its length.

**Fix.** The broker refuses both at once (`log/src/api/topics.rs`, `log/src/api/offsets.rs`).

**Test.** `long_names_are_refused_before_they_cost_anything` in `log/tests/simulated/groups.rs`, seen to fail first for the names, and with the key's check taken out.

**Cost.** None. No group could have such an id.

**Attack.** Only read, apart from that. Nothing was found.
