# A returned zone read its copies in tiny pieces

**Found by** a run on 45 real machines, at `2c403a07`. A zone that had been cut off for 70 s left the cluster "not whole" for over 21 minutes, with 12 GB in each store. Repairing a destroyed machine took under 30 s.

**Cause.** The verifier borrowed the pace of repairs. That cuts pieces of half the window, because a repair has two reads under way, and a window grows to at most twice what was under way. The verifier has one read under way, so its window could never grow, while each late read shrank it. Its pieces began at 16 KiB and ended at 4 KiB. They were also limited by the window for writes, of which it makes none. On a disk that takes a millisecond for any read, that is 4 MB a second.

**Fix.** `Pace::pieces_to_read` fills the window with each piece. The window still shrinks when the disk has a queue, and the limit of 100 MiB a second stays.

**On one computer,** with eight machines in four zones, stores in memory, and the computer busy, one zone was paused for 30 s. This is one run of each:

| build | in the zone's fullest store | until the cluster was whole |
| --- | --- | --- |
| `2c403a07` | 477 MiB | 16.7 s |
| with the fix | 697 MiB | 7.5 s |

At the limit, 12 GB take two minutes.

**Not explained.** Sound machines became suspects during the run on real machines. Neither run here had any, and the fix has not been tried there.

**Test.** `a_zone_that_returns_reads_its_copies_in_large_pieces` in `store/tests/stories/absent_zones.rs`.
