# On very slow links a busy producer waited for two flushes each time

**How it showed.** A developer ran the tests of an attack on [A9](A9-three-old-disks.md). With round trips of 0.4 s, seed 6 of `nobody_is_left_out_while_all_links_are_very_slow` failed, and so did seed 10, which it does not run.
The log did not take within a minute all that a producer had sent. No request had timed out.

**Cause.** A producer with five requests unanswered sends more only once it has the answers. By then the next flush had begun, for other producers. So it got five batches in for every two flushes.
That was just enough until A9's fix made a flush take four round trips, where it took three. The same wait of 3.2 s made producers with a timeout of 3 s resend for ever.

**Fix.** After two flushes in a row that took over a second, a broker that has just answered such a client waits for a fifth of their time before the next (`log/src/flusher.rs`).

**Test.** That test, whose producers have their fixed 3 s again, and `weirs_own_producers_keep_up_while_all_links_are_very_slow`, which is the form that was seen to fail. Both also passed on seeds 8 to 39.

**Cost.** While flushes are that slow and some client is held up, they come a sixth less often. A record that just misses one waits that much longer, so the advice to allow ten round trips stays.

**Attack.** Only read, and nothing was found. The wait follows the quicker of two flushes, so one long outage adds none.
