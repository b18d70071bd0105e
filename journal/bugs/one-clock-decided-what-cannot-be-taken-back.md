# One clock decided what cannot be taken back

**Found by** independent tests of windows and of disks, at `2c403a07`.

## One machine's clock emptied a view

**How it showed.** An added job's only worker had a clock that was a day ahead for three seconds. Its view of the last hour was empty for a day.

**Cause.** `now()` was the median of the workers' clocks, and a job may have one worker. Its mark outlasted the views that read it.

**Fix.** Each worker asks the voters (`sqljob/now.rs`), waits if most are silent, and goes on by a clock that cannot be set. It follows a jump once that has lasted for a minute. The median of the workers stays, since workers of `2c403a07` take it too, and all must agree.
From version 4 on, `now()` begins anew once only new views read it. While it is over a minute ahead, a new view that would share it is refused, and the refusal names the views to build again. A `start_at` is compared with the voters' time too.

**What is left.** A job that starts while most voters are ahead believes them. It cannot tell that from having been down.

## A record from a clock that was ahead made others late

**How it showed.** With a delay of 500 ms, one such record each second made over half of the punctual ones late.

**Cause.** It raised its partition's time to a second past its append time.

| option | verdict |
| --- | --- |
| Raise it to the append time | Punctual records are older than their append time by their time on the way. With a short delay they would still be late |
| Let it raise nothing until only such records have come for a minute, as in Rust | It needs state, and one record with a far time would no longer close all windows, which is how people end a trial |
| **Raise it to as far before the append time as it is after it, 10 s at most** | It needs no state. A clock that is milliseconds ahead costs milliseconds |

**Cost.** If all of a partition's producers are ahead, its windows close up to 11 s later than before.

On Apache Kafka without `LogAppendTime`, the time of reading stood in for a timestamp in the future, and in a backlog that is later than all records behind it. Such a record now raises its partition's time only once the partition has been read to its end.

**No fix is possible** for a record that has waited for longer than its clock is ahead. A record at 100 from a clock that is 20 ahead, followed by a punctual one at 81, has the same bytes as a punctual record at 100 followed by one that is 19 late. Kafka keeps nothing else.

## A floor went by a clock that had been set right

**How it showed.** `weir table retain --for 60days` kept 30 days, three seconds after a clock that had been a month ahead was corrected.

**Cause.** It took the time that a broker had last vouched for, which may be 30 s old, or else its own machine's.

**Fix.** `ClockSetting::settled` asks the voters too. The earlier of the two would be safe, but would keep a month too much after a clock that had been behind. So if they differ, it waits for the broker's next look, and takes the earlier only after 35 s.

**Tests.** `sqljob/tests/windows/wrong_clocks.rs`.
