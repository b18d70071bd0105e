# V150: lag was handed on by one machine's clock

**Found by** an independent test of clients' histories, as a lead that was seen once.

**How it showed.** All clocks were 4,000 s ahead for 3 s, and then all machines lost power. The status said "Output is on time" at a lag of 17 s. One wrong clock also gave "late (400 days)".
The simulator showed both: a lag of 30 s was called 25 ms, and one of 34 s was called 34,560,034 s.

**Cause.** A coordinator read its machine's clock once, and wrote the diary by that for as long as it led, even after the clock had been set right.
Its successor, or a status without a coordinator, subtracted that from another machine's clock. A time in the future counted as no lag.

**Fix.** Writer and readers go by the median of the voters' clocks, as the log does, with which they now share `ClockSetting`.
The coordinator asks every 5 s, and rewrites the diary once two answers in a row show a jump, so a brief one never gets there.
If the diary still lies in the future, it stays there until the next commit, and the status says that it is not known whether output is on time.
Without a quorum, a console counts on by a clock that cannot be set.

| option, by reasoning | why not |
| --- | --- |
| The catalog's running time | It stands still while the power is off, and that is the lag to be shown |
| Following a jump at once | The case that was seen would then always leave a time from the future |

**Cost.** One call to each voter every 5 s, and one for each status. A new coordinator waits for most voters' clocks, for 500 ms at most. No stored format changes, and `/api/overview` gains `is_lag_in_doubt`.

**What cannot be known.** If most clocks move while all voters are off, that looks just like a longer or shorter outage, unless they go back to before the last commit. The lag is then off by as much, until the backlog is committed.
The same error remains, though more could be known, if most clocks jump while no coordinator leads or in its last 10 s.
No fix was tried for that. The voters would have to stamp the diary with a time that cannot be set, which changes the catalog. Or each standby would have to watch the diary, which helps only if it is running.
`lag::nor_do_clocks_that_move_while_the_power_is_off` and `…_while_no_coordinator_leads` are expected to fail.

**Tests.** `lag::one_wrong_clock_does_not_change_…` and `lag::nor_do_clocks_that_were_all_wrong_…`, which failed before the fix.
`a_time_from_the_future_is_handed_on_…` and `output_is_not_called_on_time_between_…` use what the fix added, so they ran only with it. The first run was not repeated on real processes.
