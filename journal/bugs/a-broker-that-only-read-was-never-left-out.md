# A broker that only read was never left out

**Found by** an independent test of networks, at `2c403a07`.

**How it showed.** A firewall kept one machine from the stores' port. A consumer that named that machine's zone never got the records that were not in the broker's memory, and the status said that all was well.

**Cause.** A broker looked for its own fault only while a flush was stuck, and this one had nothing to write. Its reads timed out with `NOT_LEADER_OR_FOLLOWER`, upon which the client was sent to the same broker again.

**Fix.** A read that runs out of time now starts the same inquiry (`log/stall.rs`): can this broker make a small write, and can others? Judging by the read itself would blame a broker for an extent whose stores are all away.

**Cost.** One small write for each 5 s in which reads time out.

**Test.** `so_has_one_that_only_reads_and_reaches_no_store` in `simulation/tests/half_connected.rs`.
