# V9 and K84: one wrong clock decided the log's time

**Found by** an independent test that checked clients' requests against the promises. K84 was known [from reading](attempts-on-safe-defaults.md).

**How it showed.** Of three voters one was down, and one was a day slow. The broker beside the slow one restarted, and refused punctual records for good. With that clock a year ahead,
it took a reading from next year, which ended that meter's billing.

**Cause.** A broker's time began as its own clock's. That value chose between two voters who disagreed, and stood if most took over a second to answer (K84).

| third witness | judgement |
| --- | --- |
| none: only let doubtful records wait | safe, but a slow clock then stops all punctual records while the voter is away |
| the last append time, plus the running time since | an append that was stamped in doubt would become evidence. And it is only a lower bound: after a day's standstill it agrees with a clock that has no battery |
| **a time that a sure broker has told the catalog** | chosen. It is a lower bound too, and exact while such a broker is up, since that corrects it within 30 s |

**Fix.** A broker has no time, and takes no batch, until most voters have answered. It waits up to 8 s for them then. Its time has two bounds, which are the two middle answers.
Its own earlier time and the catalog's narrow them. A timestamp that the lower bound allows is taken, one that the upper forbids is refused, and one in between gets a retriable error.

**Cost.** One query for each broker every 30 s, and one command when it starts or the time jumps. Both wait for cluster version 2.

**Left.** Some records wait for the third voter, or for the clock to be set: at version 1 after a broker's restart, and after a standstill of over an hour. Batches that are taken meanwhile
get the lower bound as their append time, which can only hold a watermark back.

**Tests.** `log/tests/simulated/clocks.rs`.
