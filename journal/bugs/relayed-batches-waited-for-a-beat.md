# Relayed batches waited for a beat while their producer could send nothing

**Found by** an independent test of the system's limits, at `2c403a07`. No benchmark had seen it, since those use Weir's own producer, which puts all partitions in one request.

**How it showed.** librdkafka, with the manual's settings and a zone in its id, waited about 10 s at p99 for acknowledgements with 120 partitions. Release 0.3.0 took 0.1 s. Java's producer kept up with a hot meter until it paused for a second, and then fell behind for good beside idle brokers. The status saw neither, since lag counts from a record's arrival in the log.

**Cause.** An idempotent producer has five requests under way on a connection, and gets their answers in order. `Pace` sees at the fifth that the client is held up, and asks for a flush at once. On a leader, that flush takes the first four too. A relaying broker had passed those on already, to other leaders, as batches that could wait for the beat. Only the fifth's leader was hastened, so the client got about five requests through in each beat of 125 ms. The relaying broker's own flusher was left out in the same way, if the fifth request had nothing for it.

| considered | why not |
| --- | --- |
| Relay every batch as urgent, as before version 3 | Each leader would flush all the time for producers that are not held up. Flushing on the beat is what keeps the stores and voters cheap |
| Remember that a connection was held up, and treat its next requests as urgent for a while | It guesses, and the first full window still waits |
| Hasten all of the user's links | On an open cluster all clients are one user, so one client in lockstep would hasten every leader |
| **Hasten the leaders that have this connection's unanswered batches** | |

**Fix.** `Pace::spread_haste` keeps, for each leader, the number of the connection's last request that left a batch there to wait. When the client is held up, each of those that is unanswered gets the same haste. A link that has nothing left to send tells its leader with a parcel that has no batches.

That needs no new format. A leader of `2c403a07` answers such a parcel with an empty receipt and flushes on its beat, as it did.

**A wrong guess.** The test failed on one seed of five. The guess was that a beat had answered the first request before the window was full, and the test was changed to keep it full. The same seed failed again. The trace showed that the leaders had gathered just then, and that the fix had noted a batch's leader where the batch had really stayed with the broker's own flusher. It now notes where the batch goes.

**What is left.** When a partition moves, a batch can wait one beat behind other clients' batches that are still at the former leader. So the test keeps its leaders where they are.

**Tests.** `a_client_that_can_send_no_more_waits_for_no_leaders_beat` in `log/tests/simulated/zones.rs`, and `checks/clients/waits.py` with the real clients.
