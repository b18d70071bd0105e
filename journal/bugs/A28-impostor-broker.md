# A28: the job believed whoever listened on a broker's port

**How it showed.** On an open cluster a stranger took a dead broker's port and served 50 forged records. The job billed them, and
skipped the real ones at those offsets.

**Cause.** The job's client checked only the log's id, which is public.

**Fix.** The Kafka port takes the handshake of the other ports, if a caller begins with it, and the job's client always does
(`Host::connect_as_member`). Kafka's protocol follows as before. A port of the job's own would have needed a new number in every
`cluster.toml` and firewall.

**Test.** `kafka/tests/impostor.rs`, seen to fail when the client does not ask for the proof. The first reproduction now finds the
bug gone.

**Cost.** One round trip for each of the job's connections. The job does not read from brokers of an older version. A client that
connects and says nothing is seated only after 8 s, or when it speaks.

**Left.** Other clients of an open cluster, `weir load` and `weir verify` among them, speak only the public protocols, and cannot
tell a broker or a ledger node from a stranger. That takes `--secure`.

**Attack.** Waiting for a caller's first byte weakened the fix of [A8](A8-offset-goes-back.md), which is mended there. The rest was only read.
