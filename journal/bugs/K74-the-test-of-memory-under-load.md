# K74: `no_user_can_take_all_memory` failed once at a load of 200

**Reproduced** by running four copies at the lowest priority on one core, beside a busy loop. Six of nine runs at that priority failed, where a waiting request must still wait. Its connection had been closed.

**Wrong guesses.** That the sockets had swallowed the 31 MiB, and that a request had outlasted its 60 s to arrive.

**Cause.** In the one failure that had a debug log, the broker dismissed all its connections at once. It does that when it has not heard from the voters for some seconds, or hands over, so that clients ask another broker.
That is the promised answer to a pause, and no fault of the limits on memory.

**Not changed.** The test still needs a broker that is not paused for seconds. Its message now says whether the request was served or sent away.
