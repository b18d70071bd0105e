# A starved worker held the job, a far leader held the log, and far voters elected nobody

## A worker that ran only for moments

**How it showed.** One worker was stopped for 90 ms at a time, and ran for microseconds between. Commits stopped for up to 111 s. The status named the worker, and nothing acted.

**Cause.** Its naps were under 100 ms late, and so harmless. The [rule for starved workers](D18-slow-disk-and-slow-worker.md) counted only stops within its rounds of work, and most fell between them.

**Fix.** The coordinator goes by what the status went by: how long the worker takes to answer a poll. A worker is starved if its slow answers take four times the others', it gets under an eighth of a
processor, and that is not explained by an operator which blocks as long on every worker. After 5 s of that, with output late, its machine is quarantined (`coordinator/loads.rs`).
And while the job falls behind, a timer of any process is late from 30 ms, as a ping is.

**Test.** `the_job_goes_on_without_a_worker_that_runs_only_for_moments` in `crates/testing/tests/busy.rs`, with stops of 90, 60 and 20 ms. It failed first, at 90 ms. Its first version passed on the old code:
simulated timers are up to 1 ms late, so the worker got through many slices in each run. The simulator now also counts a pause as time without the processor.

**Left.** A broker, a store or a coordinator whose stops are under 30 ms gets no verdict.

## A far leader that was elected again

**How it showed.** In seed 91001671 of the story `growth`, the leader's zone was 232 ms away, and the log took no record for 60 s.

**Cause.** The leader made way, but the other voters were suspects too, and waited 4 s before they campaigned, just as it did. It won twice. And a leader that is elected as a suspect stayed for a minute.
On that link it committed about three entries a second.

**Fix.** A leader that has made way waits 8 s. One that is elected as a suspect makes way again after 20 s, and twice as late each time that it turns out to be needed.

**Test.** `a_far_leader_that_was_elected_as_a_suspect_soon_tries_again_to_make_way` in `simulation/tests/progress.rs` failed first. `a_leader_that_has_made_way_lets_the_reluctant_voters_campaign_first` is a unit test of `consensus`.
The seed passes, but any change of timing hides it, so that shows little.

**Cost.** If only the slow voter can be elected, the voters have no leader for 8 s at each try, where it was 4.

## No leader at round trips of 0.8 s

**Cause.** A candidate gave up after 0.8 to 1.2 s, and a new leader stepped down after 0.7 s without an answer. And a new connection takes three round trips, where the check of a link and the search for the leader allowed 2 s.

**Fix.** A candidate's and a new leader's patience grow with each term in which nobody commits, up to six times. A term begins only where a majority is reached, so a voter that is cut off does not grow patient.
After a timeout, the check of a link and the search now and then allow 6 s.

**Wrong guess.** At first a follower's patience grew too. One that kept voting for a far candidate then [never campaigned](reluctant-voters-elect-nobody.md).

**Test.** `a_leader_is_elected_though_a_round_trip_takes_a_second` in `progress.rs`, with round trips of 0.8, 1 and 1.2 s. It failed first.

**Cost.** After a long cut, a voter's link or a client's search may take 6 s to notice that it has healed, where it took 2. From 1.5 s a round trip, no connection is made at all.
