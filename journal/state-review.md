# A review of pages and sorted files

An independent attempt to break the redesign of state, by reading and in the simulator. It found no loss and no wrong answer. No real processes were run.

## Found

| | outcome |
| --- | --- |
| [A snapshot met a borrowed table](bugs/borrowed-while-saved.md), and the job failed | fixed |
| [The check after an upgrade depended on the packer's choices](bugs/packed-otherwise.md) | fixed |
| In 0.1.0, `get_recent` never waited, so an operator could hold two of its values. Now that stops the job if the second one's page has left memory | documented, not fixed. A page cannot be loaded into a borrowed table |
| No test showed that a record cannot overtake its page's queue | the planted bug is back, and is caught |

Overtaking needs two operators in one stage. Backpressure keeps new records from an operator whose queue can be served, but not those that the operator before it emits in one call.

## Run

`testing/tests/event_time/mixed.rs` compares a job with a model. One operator has two tables, an ordered map, timers and both kinds of broadcast table, and a second follows it in the same stage.
Values grow, shrink and are removed. Both hash each key's records in order. They wait for pages inside `process`, `on_timer` and `end_epoch`, through crashes and rescales. Only four seeds were run.

## Read, and nothing found

- Tables: change, removal, split, eviction and loading between a barrier and packing; places that are used again; dropped patches; marks on absent pages; views of one page after rescales, with several tables.
- Extents: inherited blobs, blobs that move during a checkpoint, and the copies of a broadcast table. A worker never has two snapshots outstanding.
- Columns: more than 255 of them, empty values, and flat rows beside others.
- Sorted files: dropping of deletes and dead runs, order after a rescale, the bounds of ranges, gaps, filters, and 0.1.0's values of no bytes.
- Time: the ids of `dedup_by` across a restore, the due time of an absent or split page, and timers that set timers.
- The changed tests in `large_values.rs`, `revisits.rs` and `changes.rs` keep their bounds. One that expected no progress under a planted bug now expects too many loads under another.

## Seen by reading, not tried and not fixed

- An operator that waits in `for_each_changed` with a value of a spilling broadcast in hand keeps that table's pages from loading. A later operator that reads the table may then fill up and stall both.
- A `Vec<u8>` is packed by way of 8 bytes for each byte. A value of that type near the budget takes eight times as much while it is saved or read. Since then, a list of 1,024 bytes or more is packed as text.
- `dedup_by` forgot by the log's clock. That is [fixed since](bugs/a-jump-of-the-clocks-forgot-ids.md).
- An `Expiring` value that is written with a time that has passed now goes before `end_epoch`. In 0.1.0 it went just after.
