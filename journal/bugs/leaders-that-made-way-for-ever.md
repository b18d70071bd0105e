# Leaders that made way for ever

**Symptom.** A cluster was stopped, given other ports, and started at once. Its job then waited for workers for over two minutes, while the voters changed their leader every 10 s. Nothing was lost. It was found while making the fixtures of 0.2.0, and was never released.

**Cause.** [An earlier fix](a-leader-that-nobody-could-connect-to.md) has a new leader make way if processes of most machines have not reached it in 10 s. It assumed that dead ones are marked down by then.
But a new leader allows a worker 15 s, and the next leader began to count anew.

**Fix.** Only a session that has been marked down counts (`health/src/presence.rs`). So the next leader awaits none of those, and stays.

**Test.** Before the fix, `seeds_in_which_the_log_moves_to_a_bucket_pass` failed at seed 33, `seeds_in_which_nearly_all_state_spills_pass` at seed 150, and 10 of 1,700 new seeds of the story `changes`. All twelve pass with it.
On real processes, two of two clusters were still stalled after 30 s without it, and none of four with it.

**What we got wrong.** The earlier fix was merged without a run of the stories with changes, which would have shown this at once.
