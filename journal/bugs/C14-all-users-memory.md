# C14: a few users, each within its share, aborted a broker

**How it showed.** Four readers left 500 MB of answers unread each, in a broker that could map 3 GB.

**Cause.** Memory was counted only by user.

**Fix.** All users together have 1 GiB. Beyond it, the user who holds most loses its greediest connection (`CommonPool` in `log/src/memory.rs`). The cluster's machines keep their own room.

**Test.** `nor_can_many_users_together` in `cli/tests/operate/doors/kafka_limits.rs`. It fails with the fix taken out. The first reproductions now say that it is gone.

**Cost.** With more than two greedy users, each gets less than its 512 MiB.

**Left.** The smaller shares still add up: 64 MiB for each user's members of groups, and 128 MiB while its reads are at the stores. [C18](C18-suspected-from-reading.md) judges these, and bounded the room in the catalog.

**Attack.** Only read, apart from that. Nothing was found.
