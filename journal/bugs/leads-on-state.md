# Leads from the independent tests of state

| lead | outcome |
| --- | --- |
| A map's values behind dates, and what follows a `serde_repr` enum | [T5's fix](T5-hidden-parts.md) covers both: `a_change_behind_a_date_is_refused` has a map whose keys refuse, and an enum with numbers of its own |
| A key with a skipped field makes a checkpoint unreadable | Ruled out by reading. Each key is compared by `==` with what it reads back as, before it goes into a table or an archive. The job stops first |
| Timers and windows with decimals and dates | `everyday_types_come_back_equal_by_every_way_and_equal_keys_are_one` takes both through crashes, an upgrade and an export |
| Refusing a type takes `weir up` two minutes, and may not name it | Fixed, see below |
| K10: an upgrade gives the same bytes another meaning | No fix is possible. Both programs make the same calls with the same values. Only `declare_version` can say it |
| K16: copies of an id at hours 0, 23 and 25, in different partitions, count once or twice | Reproduced, and [open after an attempt](K16-copies-by-order-of-reading.md) |
| K41: two values of `get_recent` at once | [Fixed](K41-two-recent-values.md) |
| K39: a budget of 64 MiB and rows of 50 kB | Reproduced, and [open after an attempt](K39-wide-rows-in-a-view.md) |
| One update that fans out to 700,000 rows takes 45 to 90 s | Seen in part: 22 s in one run, with one worker of 64 MiB on an overloaded computer. It took 238 MiB, and all rows changed. An epoch must hold all that a record causes, so it cannot end sooner. No fix was tried |
| K82: a wait with a broadcast's value in hand | Reproduced and fixed, see below |
| K95: an `Expiring` value whose time has passed goes before `end_epoch` | Ruled out by reading. It is promised until the first barrier that has reached its time, and until the timers have fired, whose alarm comes first. No fault changes that |

## `weir up` with a refused type

A coordinator that cannot lay its job out ends, so the status says only that none leads. `weir up` waited out its two minutes, and then showed the last three lines of each log.
It now looks for a new refusal in the logs of the coordinators that it has started, and fails with that. A program that was built with 0.2.0 does not log those words, and is still waited for.
The test is `a_job_whose_type_is_refused_is_not_waited_for` in `cli/tests/billing.rs`.

## K82: two operators waited for each other

An operator kept a value of a spilling broadcast while `for_each_changed` waited for a page. The next operator needed another page of that table, which cannot come in while it is borrowed. So that one was full, and the first was never given room to go on. Nothing was committed any more.

An operator that waits with such a table borrowed now goes on, though later ones are full. Doing so only while a page of the table was being read was tried first, and the job still stalled.
The cost is that what it emits until it lets go may exceed the memory budget. The test is `also_if_the_next_operator_needs_a_page_of_that_table` in `testing/tests/event_time/mixed.rs`.

An independent test of that fix put a `key_by` between the two, and the job hung again: now the exchange filled. Such an operator goes on without room there too. The test is `also_if_that_operator_comes_after_an_exchange`.
