# Tables that expire

## The problem

A utility's trial found that `intervals` never shrinks: seven years at full size are 982 billion rows, all of which a restore must copy. Household profiles may not be kept for ever anyway.
This is the first feature that removes a row which the job wrote, so one row too many is a loss.

## The design

**A floor belongs to an epoch.** It is fixed when the epoch's checkpoint completes, and stored as a step in the table's `Floors`. A table as of an epoch is the newest row of each key, less those below that epoch's floor. So names, earlier epochs and open cursors need no rule of their own.
Fixing it only when the epoch is shown was the first plan. But a backup can hold an epoch that is decided and not yet shown, and the restored cluster, whose floor stands still, would have shown that epoch with other rows than the original did.

**Readers filter, and merges free.** `Snapshot::floor_for` is the one place that gives a scan its floor. A merge may leave out the rows below the floor of the oldest epoch that can read its result. The catalog works that floor out again when the result is installed.

**A merged run can be replaced.** It keeps its id, and may have no files. Dropping a run is a merge that reads nothing, so pins, the bucket's day of grace and backups treat it like any other. Empty runs are merged with each other, so they do not pile up.

**Merges stay within windows of time,** up to sixteen to a row's lifetime, as in Cassandra's time-window compaction. The usual policy would merge all of a table's past into one run, which then has to be written again and again.

| option | why not |
| --- | --- |
| The catalog drops runs by their ranks, with no merge | It works only for keys like `(meter, start)`. One late or future row keeps a run for ever, and a history that was loaded at once is a single run |
| The job writes deletes | It would have to keep every key for as long as the table does, and each row would be written twice |
| One floor for all epochs | A closed month would change under its readers |
| A floor that follows the clock, or the newest row | One wrong clock, or one meter with a wrong date, would empty the table |
| Judge a run by its lowest and highest time | Late readings put almost every run's lowest time weeks back. So a merge measures quartiles, and a run is trimmed by those |

These were weighed, and not built.

## Measured

One seed of `ledger simulated::floors`: 400 meters, days of four minutes, 60 days loaded and 30 kept, and one reading in each epoch ten days late. The figures are all bytes on three stores, which were 3.72 MB before the floor, 3.53 MB of that the table's.

| design | two days later | peaks in each 15 of the next 60 days | runs dropped unread | written again |
| --- | --- | --- | --- | --- |
| Fixed windows, each closed by a merged run of the next. Extents are shared for ten minutes | 2.54 MB | 3.70, 4.01, 3.90, 2.83 | 7 | 6 |
| A window closes with the run that reaches its end. Its merge has an extent of its own | 2.37 MB | 2.48, 2.38, 2.20, 2.21 | 20 | 7 |

In the first design the open window's run took in each new merge, and so always belonged to the newest window. The two changes were not measured apart, and the first design was not committed.
One day after the command, once the earlier epochs have expired, the second has 2.14 MB. That is a fall by 45% of the table, which the test checks. A day later it is 38%, since the disk rises and falls with the merges. Nothing was measured at full size.

## Where it meets other features

| it meets | what happens | shown by |
| --- | --- | --- |
| a name that is used again | The rule belongs to the stored table. A view that is renamed, changed or made again has a new one, with no floor. A job in Rust never drops a table. An epoch's name that is used again forgets its old limit | `cli sql::retention`, the story `meeting` |
| a restore, and a copy | Every new incarnation stops all floors. A copy frees only its own extents | `meeting`, `sql::retention` |
| names, earlier epochs, cursors | Each keeps its rows. Savepoints hold state, and no rows | `meeting`, `ledger simulated::floors`, `sql::retention` |
| a rescale or an upgrade | The job knows nothing of floors. All commands wait for cluster version 3 | `meeting` |
| a slow bucket, a full disk | Readers filter whether or not merges get on. A run is dropped without reading it, or writing anything | `meeting`, which draws buckets |
| a second job, a user with few rights | The commands are a job's own. They need `administer`. Floors, like names and columns, are no secret | the console's tests of every route |
| a crash, a command given twice | Each is one command. A repeat gives the same floor, or a later one | `meeting` |

The story has three such tables: one without a key, one whose key has the time, and one whose key does not. In the last, a row that expires must go on hiding its older versions, which may have later times. So rows leave only where no older run has any.
Three planted bugs show that the model sees a row too many or too few.

## Wrong guesses

- `Run::added` lets `count(*)` skip a run. It was to be summed as ever, but a trimmed run has fewer keys than its inputs added, and a key whose time is not part of it can leave and come back. The first is counted anew, and the second kind of table is always read.
- An append-only table was thought to need nothing kept for a name, as before. With a floor it does: a run serves every epoch from its first on, and not only from its last.
- Merges for a floor first shared the usual three slots of a node. A large table that has just got its floor would have taken them all for hours, so they have one of their own.
