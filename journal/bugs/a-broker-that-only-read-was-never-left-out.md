# A broker that only read was never left out

**Found by** an independent test of networks, at `2c403a07`.

**How it showed.** A firewall kept one machine from the stores' port. A consumer that named that machine's zone never got the records that were not in the broker's memory, and the status said that all was well.

**Cause.** A broker looked for its own fault only while a flush was stuck, and this one had nothing to write. Its reads timed out with `NOT_LEADER_OR_FOLLOWER`, upon which the client was sent to the same broker again.

**A fix that was taken back.** A read that ran out of time started the same inquiry as a stuck flush (`log/stall.rs`): can this broker make a small write, and can others? Judging by the read itself would blame a broker for an extent whose stores are all away.

That costs a small write for each 5 s in which reads time out. With it, `a_batch_is_read_from_disks_that_take_a_quarter_of_a_minute_for_it` never got its batch under 2 of 8 seeds, and its log showed those writes giving up extents on disks that were slow already. Without it, the seed that had failed in CI passes. The bug is open.

**Lesson.** An inquiry into slowness must not add work to what is slow.
