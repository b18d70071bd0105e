# A test of two PostgreSQL servers failed now and then

**How it showed.** `an_epoch_that_is_prepared_on_two_servers_is_not_decided` in `crates/cli/tests/operate/moves.rs` failed in one of five full runs on a busy computer: the servers' fences differed, and the old one had no prepared transaction.

**Cause.** The test was wrong. It took a long interval for a stop, and any difference of the fences for the failure that it meant to cause. But a worker that was late, or left out, is taken in just after the next commit, which is that of
the test's savepoint. That generation raises the old server's fence after the dump, and takes a checkpoint at once. Nothing was rolled back: the test looked before it had led any worker astray.

It was forced in two ways, with 10 s between the dump and the change of the name. One paused a worker until the job went on without it ("more workers are available" followed the savepoint). The other killed a worker after the dump.
Both failed at the same assertion. Without the 10 s, the first failed later: the extra checkpoint was decided on the old server as the name changed, and the job rightly waited for that server.

**Fix.** The name now leads workers nowhere while the copy is made, and then leads the first worker of *each generation* to the old server. So no recovery changes the outcome. The test waits for the refusal by its words,
and also checks that neither server's head has moved. The other test of that file had the same weakness, so its old server now refuses epochs after the savepoint.

**Test.** The same two.

**Cost.** None.

## Another, of a silent server

`a_slow_call_is_waited_for_and_a_silent_one_is_given_up` in `crates/testing/tests/sinks/postgres/failures.rs` failed once on overloaded cores: its call ended before it had seen the session idle in a transaction.
Nothing held the call back, so one poll could run through all its statements. That was confirmed by giving the test's thread the idle priority, on one core beside a busy loop: in one of six runs the call had succeeded by its third poll. The new test passed its one complete run so. A lock now holds the call, and the test prints an outcome that comes too early.
