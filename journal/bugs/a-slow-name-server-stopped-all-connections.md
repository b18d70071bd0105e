# A lost name server stopped all new connections

**Found by** an independent test of networks, at `2c403a07`.

**How it showed.** The cluster's hosts were names. One zone of five was lost, and with it the first of two name servers. Every name still resolved, after the resolver's 5 s, but nothing committed until the zone was back.

**Cause.** Each connection looked its host up anew, within the limit of its call, and every such limit is under 5 s. The late answer was thrown away.

| considered | why not |
| --- | --- |
| Longer limits for connections | They decide how soon a dead machine is left |
| Keep answers for a fixed time | A machine that comes back at a new address would be missed for that long, and the outage would begin when they expired |
| **Always ask, wait 0.1 s, and then use the last answer** | |

**Fix.** `runtime/real/network/names.rs`. A lookup outlives its caller, and there is one at a time for each name. The last answer also serves if a lookup fails.

**Cost.** A thread for each lookup. While the name server takes over 0.1 s, a changed address is used one connection later.

**What is left.** A process that has just started has no earlier answer, and waits once for each name. A short command such as `weir status` can give up before that.

**Test.** `an_answer_that_comes_too_late_for_its_caller_serves_until_the_next_has_come` in that file.
