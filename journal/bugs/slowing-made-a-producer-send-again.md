# Slowing made a producer send its records again

**How it showed.** librdkafka wrote to 32 partitions without idempotence, with `linger.ms=0` and timeouts of 3 s, while room ran out. Its requests timed out, and 217 of 111,360 records were stored twice.
An idempotent producer beside it had no repeats. By default a job's topics take only those.

**Cause.** An answer waits for at most 1 s from when its request was read. But a connection reads only 1,024 requests ahead, and this client sends any number. The rest waited in the socket, a second for each 1,024.

**Fix.** A connection that has had over 512 requests unanswered is no longer slowed. It is still refused when the room is gone, which stores nothing.

**Test.** `a_producer_that_sends_thousands_of_requests_ahead_is_not_made_to_time_out`, which has the old rule as a planted bug.
