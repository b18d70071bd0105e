# Leads on stalls

| lead | verdict | evidence |
| --- | --- | --- |
| K48: a bucket's `InternalError` can fail the job | Reproduced, and fixed | Every request is repeated, but for the listing with which a recovery checks the bucket. One refusal failed that recovery, which then began again. The check now tries three times, within 150 ms of pauses. `one_refused_listing_does_not_fail_the_check_of_a_bucket` failed before |
| K85: 58 copies failed with "the copy takes no more blocks" | Reproduced, and harmless | That run's zone returned while its replicas were being replaced. The catalog then drops the unfinished copies, and their next write is refused. `repairs_are_dropped_half_way_when_the_lost_machine_returns` shows it, and that nothing is left or missing. It is no longer logged as a failure. Why that run lost borrowed machines cannot be found here |
| A store that never reported its room turns the limit on input off | True for 15 s | A store reports right after it calls itself ready, and one that is not ready is given up after 15 s, and then no longer counts: `a_store_that_never_reported_its_room_lifts_the_limit_only_until_it_is_given_up`. Stores keep their own reserve meanwhile. Counting it as full would refuse producers while a cluster starts |
| K67: the voters' planted bugs had more seeds than the sound run | Fixed | Both have 10,000, and the sound run passes them. That took 13 minutes of processor time |
| Seeds 901448 of `backups` and 900176 of `few-zones` | Pass | Their schedules have moved, so that shows little. The tests of [S11](S11-a-minute-in-front-of-a-barrier.md) and [L10](L10-two-replicas-after-a-power-cut.md) show their causes |
| K63: a new partition costs a recovery | Stops nothing | It is one restart without a pause, which counts as no failure. [Its test](E7-lag-without-a-fault.md) commits within two intervals. Where a restore takes longer than an interval, output is still late that once. No attempt was made |
| K55: lag at p99 on 250 machines | Not tested | Five of that run's eight recoveries were [K34](S14-short-waits-convicted-sound-machines.md). Its 2 to 3 s in quiet stretches are no stall, and need those machines |
| K86: workers' memory grew, and `bills` had up to 80 runs | Not tested | They reached 0.8 GiB of a budget of 2 GiB, and the runs mostly stayed between 40 and 70. Neither stopped anything in those ten minutes. Whether they level off needs a longer run at that size |
