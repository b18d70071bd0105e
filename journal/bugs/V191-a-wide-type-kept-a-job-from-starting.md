# A wide type kept a job from starting

**Found by** an independent test of state's types. With `[[Vec<Booking>; 24]; 7]` as state, `weir up` failed after two minutes. An enum of 249 countries within nested lists added 23 s to each recovery.

**Cause.** The check that [writing loses nothing](T4-skipped-fields.md) makes up a value with long lists and maps. A map may write its keys in any order, so each number and text was sought from the start of the bytes. That is quadratic, and ran for each variant.

**Fix.** Each is sought around the place of the last, in a widening reach. Only a map's keys lie further off, and only by the length of that map. The check is as strict as before.
A budget was the other option, but would have let a large type through unchecked.

| seconds of CPU, one run each | before | after |
| --- | --- | --- |
| the countries | 15.2 | 2.2 |
| a week of lists | over 80, when it was ended | 0.6 |
| a week of hash maps | not reached | 4.2 |

**Cost.** None on a reading's path.

**Test.** `a_wide_type_is_tried_without_holding_up_its_job`.
