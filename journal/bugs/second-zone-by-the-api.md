# The API added a second zone that `weir add` refused

**How it showed.** `POST /api/changes` put a machine without a `zone` into a zone of its own, in a cluster of one zone. That zone gets a copy of every file, and cannot be drained away.

**Fix.** The check has moved from the command to `changes::submit`, through which the command and the API both pass. The catalog was proposed, but a machine's zone has its default by the time that it gets there, and a second zone that is asked for by name is allowed.

**Test.** `a_cluster_of_one_zone_gets_no_second_by_default` now asks the API too, and failed before.
