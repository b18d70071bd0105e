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
| Leave every recorded incarnation a whole stride | Hourly drills [would use up the numbers](V186-each-drill-took-a-stride.md). We came back to it below |

## The room for an earlier restore

That fix left a recorded incarnation a million epochs, and beyond that the time between the two commands. So a computer whose clock had stood still since shortly after the first restore, as that of a resumed image does, could still go below it.
The clock was standing in for a fact that nobody had stored: whether the earlier restore was a drill. Now the operator states it, with `weir restore --drill`, and the record keeps it. Every other incarnation is left a whole stride, as the lost future of a backup is.
Records of earlier releases count as no drills.

| option | why not |
| --- | --- |
| Take a restore for a drill unless it has `--take-over` or the original's addresses | A real recovery on new addresses looks the same |
| Take it for one if the original was backed up afterwards | The original's backup can run on for a while after its clients have left |
| A room that shrinks as the numbers are used up | The fault returns in silence after some months of hourly drills |
| Have the restored cluster renew its record | It may never reach the place that it was restored from |

Drills that do not say so now take a stride each, so from 3 * 10^12 on, a restore must say what it is. That keeps 1,000 strides for real recoveries.
We first put that mark at 5 * 10^12, and its test showed that a number above 4 * 10^12 was silently replaced by a low one, since no stamp can give it. Such a restore is now refused.
The other price is that a second restore lies a stride ahead of the clock, so a third that has no record at all of it needs 12 more days to be above it. That case was never promised.

An independent test then ran three restores at once, and two took the same number, since each had read the record before either wrote. A command now looks again after it has written, and goes above any entry that is new.

**Left.**

- A clock can only add room. A cluster that has used more than a stride out of the restore's sight is passed only by it, which the guarantees list.
- On several machines each command reserves a number, and the highest that the leader hears is used. The backup's place has all of them, but each computer only its own.
- A voter with no journal has a word without a number. If the power fails just after the jump, such a word still causes a second one.
- Copies of one folder that started at the same moment recorded their numbers without the second look that a restore takes, and so began a few milliseconds' worth apart. Both now share one loop. A copy's entry has random bits, since two equal entries are one file, and neither copy would see a rival.

**Tests.** `simulation/tests/traps/restores.rs` has one for the clock and one for power cuts, and each catches its planted bug. The properties in `reservations.rs` now give the leader any clock, and demand the recorded number. They let every incarnation but a drill use ten days' worth under clocks that stand still. `cli/tests/operate/numbers.rs` shows the room and the refusal on real processes.
