# W4: a restore went below an earlier one

**Found by** seed 49 of the story `meeting`. The tests run its first 40 seeds only.

**How it shows.** Two restores took the incarnations 1799765645417 and 1799766645480. A third, from an older backup, took 1799763706764, although the register showed the other two.
Its epochs and offsets were therefore below some that had been used, and a reader that kept its position can skip records.

**Cause.** A restore recorded a *least* number, and the voters could take a higher one that no register heard of, in three ways:

1. The leader took its own clock if that was greater, and also added the time that had passed, by its clock, [so that copies of a folder differ](V15-copies-shared-a-reserved-number.md). That was seed 49.
2. After a crash between the jump and the removal of the operator's word, the cluster jumped again, by a whole stride. [The design](../incarnations.md) had called that harmless, before there was a record.
3. A voter that was first heard while the jump was being committed caused a second one too.

**Fix.** The number in use is the one on record. The leader stamps the change with the time that gives exactly that number, also if this lies in its past (`reservations.rs`).
A word whose number is the catalog's own is spent, and a leader proposes one jump at a time (`meta/src/server/succession.rs`, `leadership.rs`).
A voter that finds its folder to be a copy, with a word in it, reserves a new number and records it on its computer *before* it starts (`cluster/src/machine/incarnation.rs`).

| option | why not |
| --- | --- |
| Let the clock choose within a window that the record covers | Two copies that start after the window's end get the same number |
| A field for the number in `Reincarnate` | It would have to wait for cluster version 3, and backups of 0.3.0 are restored at version 2. The stamp says the same to every release |
| Leave every recorded incarnation a whole stride | It needs no clock at all, but hourly drills [would use up the numbers](V186-each-drill-took-a-stride.md) in three months, and then no real restore could jump |

**Left.** The commands still read their own clock, but it can only raise a number that they then record.

- A recorded incarnation is left a million epochs, and a billion offsets in each partition, whatever the clocks say. Beyond that it is left the time between the two commands, or a stride if that is negative. So one that has used more is passed only if the later command's clock shows enough of the time that has gone by.
- On several machines each command reserves a number, and the highest that the leader hears is used. The backup's place has all of them, but each computer only its own.
- A voter with no journal has a word without a number. If the power fails just after the jump, such a word still causes a second one.

**Tests.** `simulation/tests/traps/restores.rs` has one for the clock and one for power cuts, and each catches its planted bug. The properties in `reservations.rs` now give the leader any clock, and demand the recorded number.
