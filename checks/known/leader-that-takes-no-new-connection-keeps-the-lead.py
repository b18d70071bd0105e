#!/usr/bin/env python3
"""A stateful firewall closes the voters' port on their leader, which keeps its old connections, and so the lead. From then on no process
that starts can join: a ledger node that dies stays away, and so does a machine that restarts. Once stores restart, nothing commits.

Promise: The cluster goes on while one machine has "a firewall on one port", and another voter takes over in 10 s
from a leader that most machines cannot reach (docs/slow-machines.md). "It is always safe to kill or restart any process" (docs/runbook.md).

Steps: three machines, secured. SYNs from the other machines to port 7400 of the leader are dropped. Then the stores of the other two
are killed, and their supervisors start them again. With --control the port's old connections are cut too, as by a stateless firewall,
and commits resume in seconds.

Cause: only probers tell that the leader is out of reach, and only when their own old connection is unheard
(`keep_minding_the_leader` in crates/foundation/meta/src/prober.rs, `judge_own_hearing` in crates/foundation/health/src/judge/verdicts.rs).
Processes that cannot register (crates/foundation/meta/src/client.rs, `register`) reach the followers, but nobody counts that. A leader
whose certificate has expired, or that is out of file descriptors, takes no new connection either.
"""
from lib_history import *

c = Cluster(isolate(), "123", "--workers", 3, "--interval", "1s", "--partitions", 4, secure=True)
assert wait_for(lambda: c.epoch() > 5, 60) and wait_for(c.is_whole, 60), c.weir("status")[1]
leader, = (it["machine"] for it in c.status()["processes"] if it["role"] == "meta" and it["leader"])
others = [m for m in c.machines if m != leader]
c.cut([(m, leader) for m in others], "tcp dport 7400" + " tcp flags & (syn | ack) == syn" * ("--control" not in sys.argv))
time.sleep(15)
before = wait_for(lambda: c.epoch(others), 30)
send([pid for m in others for pid in c.pids(m, "store")], signal.SIGKILL)
began = now()
goes_on = wait_for(lambda: c.epoch(others) > before + 3, 75, 1)
status = c.status()
print(f"the leader was {leader}, and is {[it['machine'] for it in status['processes'] if it['role'] == 'meta' and it['leader']]}. The status: {status['health']['sentence']}")
print(f"gone: commits resumed in {now() - began:.0f} s" if goes_on else f"BUG: no new epoch could be read in the {now() - began:.0f} s since two stores were restarted")
leave(0 if goes_on else 1)
