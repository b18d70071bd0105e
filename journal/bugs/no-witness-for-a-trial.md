# Mended suspects stayed out if the last two sound machines failed each other

**How it showed.** In the simulator, three of five machines were slow in turn and were mended. A fourth then lost large packets, and the voters'
leader changed. The three stayed suspects, the fourth never became one, and the job blamed the fifth.

**Cause.** Trial traffic counted only once a sound machine had shown what it should take. That needs two sound machines that can carry it to each other.

**Fix.** If the witnesses have been asked in vain for 2 s, a piece that is harmlessly quick counts without them (`weigh_transfer` in `health/src/judge/evidence.rs`).

**Test.** `simulation/tests/progress.rs`: `mended_suspects_return_though_one_of_the_last_two_loses_large_packets`. All of its seeds were seen to fail without the fix.

**Cost.** None.
