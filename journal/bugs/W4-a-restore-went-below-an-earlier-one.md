# W4: a restore went below an earlier one (open)

**Found by** seed 49 of the story `meeting`. The tests run its first 40 seeds only. Of the first 100, this one still fails.

**How it shows.** Two restores took the incarnations 1799765645417 and 1799766645480. A third, from an older backup, took 1799763706764, although the register showed the other two.
Its epochs and offsets were therefore below some that had been used, and a reader that kept its position can skip records.

**Cause, by reading only.** A restore records what it has reserved. The leading voter then takes the greater of that and its own clock, so a clock that is ahead gives a number that the register never hears of.
Safety rests on a clock here. The number in use should be the one that was recorded.
