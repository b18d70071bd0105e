# V10: clients that had vanished shut a broker for ever

**Found by** an independent test that checked clients' requests against the promises.

**How it showed.** Groups of 1,000 gateways connected and lost their network. After 17 groups nobody got in, not even the job. On a secured cluster, four groups shut their user out.

**Cause.** Only the ledger's port had TCP keepalive, and with the kernel's two hours. Elsewhere a silent connection kept its seat for ever.

| option | judgement |
| --- | --- |
| close idle connections, as Apache Kafka does | it also strikes live clients, and the age of a connection is what orders their requests |
| let a newcomer displace the idlest | anybody could then throw others out |
| **keepalive** | chosen: it strikes only those who are gone |

**Fix.** `watch_peer` in the runtime is called for each connection that any port accepts, and for those that a `Host` dials. It probes after 60 s, 8 times and 15 s apart, or as the kernel says where that is less.
Linux sends no keepalive while bytes are unacknowledged, as when a consumer vanishes during a fetch. So ports also set `TCP_USER_TIMEOUT` to the same three minutes.

**Cost.** Eight system calls for each connection. A live peer that leaves its window shut for three minutes loses its connection too.

**Left.** For that reason the ledger, whose readers may pause, and callers, whom a broker holds back, have no `TCP_USER_TIMEOUT`. If their peer vanishes with bytes under way, retransmissions
end the connection, by default in about 15 minutes. A port that is full of live clients still keeps no seat for the job.

**Test.** `every_port_probes_a_caller_that_has_been_silent_for_a_minute` reads the kernel's timer at each port of a real cluster.
