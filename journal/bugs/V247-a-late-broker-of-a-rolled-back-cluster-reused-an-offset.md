# V247: a late broker of a rolled-back cluster acknowledged an offset twice

**Found by** an independent test of the fix of [V180](V180-holes-in-closing-a-rolled-back-cluster.md).

**How it showed.** A cluster whose job had the program of 0.2.0 was rolled back as a whole. Its broker came 20 s after the voter, and the database took 2 s to answer. An offset was acknowledged again before the cluster closed.

**Cause.** The voters forget a system for which nobody speaks in 15 s, since the job may have given it up. Only brokers spoke here, and the late one served while it asked. From reading, the bucket had the same hole.

**Fix.** A broker that starts takes no client until its bucket and its database have been heard, or for 3 s (`cluster/src/first_word.rs`).
Having the voters wait again would be neater, but needs a change to a command, and the release's formats were frozen.

**Cost.** A few queries when a broker starts. If a system has been away ever since most voters restarted, each broker that starts listens 3 s later, and its partitions wait.

**Test.** `a_new_broker_takes_no_client_while_an_answer_of_the_database_or_the_bucket_may_still_come`, in `cli/tests/operate/rollbacks.rs`. It checks the wait. The whole story, with 0.2.0 and a paused broker, was run by hand for the database only.
