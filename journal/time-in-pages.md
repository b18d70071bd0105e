# Windows, timers and expiry in pages

**The problem.** They were tables that never left memory, each with a list of keys by time that a restore built again.

**What was built.** They are paged tables of their operators. Each page knows when its first value is due, also while it is not in
memory. A barrier scans the pages that are due, so nothing is kept for a key beside its value.

- A second sorted file, in order of time, was designed and not built. Firing in that order would read a page for each timer.
  So only each key's timers are in order now. With several workers there never was an order between keys.
- A key's timers are one value, so that they lie in its page. Layouts and exports still show pairs of key and time, as in 0.1.0.
- An expiring value is judged when it is read. Its clearing time is rounded up by at most an eighth of its lifetime, so that a page
  is not rewritten at every barrier. What that rounding gains was not measured.
- A join's records stay one value for each key, since 0.1.0 saved them so. They are rewritten together, and must fit in the budget.

Nexmark, with 6 million events and one pair of runs at once at a load average near 190, in events per CPU-second against `8fba9208`.
This includes the other changes to the log and the engine since then. This one was not measured by itself.

| q3 | q4 | q5 | q7 | q8 | q11 |
| --- | --- | --- | --- | --- | --- |
| 2.05 | 1.32 | 1.58 | 1.83 | 2.06 | 1.63 |
