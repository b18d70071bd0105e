# C8: with a description of over 128 KiB, no voter started

**How it showed.** One `weir add` with a very long name was accepted, and after the next restart no process could be started.

**Cause.** The supervisor passed the description in one environment variable, which Linux limits.

**Fix.** It keeps the description in a file in its memory, and the variable says where. The job's launch, which stays in a
variable, names at most 256 brokers: the catalog knows the rest. Names, zones and hosts may have 255 bytes.

**Test.** `cli/tests/operate/odd_input.rs`: `a_cluster_starts_though_its_description_is_too_long_for_the_environment`, seen to
fail with the old program. The first reproduction now finds the bug gone, because its name is refused.

**Cost.** Longer names are refused.

**Attack.** Only read. Nothing was found.
