# Logins and rights at the two public ports

**The problem.** Whoever reached a broker could write readings, or delete the group `hold:job` and let retention take records that the job had not
read. Whoever reached a ledger node could read every bill. The options below were weighed by reading code. Only the chosen ones were built.

**Users are in a file, not in the catalog.** The catalog would spread a change by itself. But an operator needs to log in most when there is no
majority, and verifiers would be in every snapshot. The price is real: on separate machines a removed user stays until the file is copied to each.
A broken file keeps the old users, and at start gives none. It does not stop the process, since the job's own readers have certificates, and a typo
must not stop billing. The file is read at each login, and at most once a second while requests come. There is no timer.

**One SCRAM for both ports.** pgwire has a server, but it wants the salted password, which is enough to log in with. It is also tied to pgwire's
conversation, and ours is our own. The Kafka client already had the keys and the masking, on ring. So that moved to `security` and gained a server
of about 150 lines, which stores only StoredKey and ServerKey. An unknown name gets a decoy whose salt comes from a key in the file, so it is the
same on every machine. The iterations are 4,096 for everybody, the least that clients take. That is weak for a human's password, so passwords
are 144 random bits unless one insists. Old librdkafka sends its nonce twice, so the server asks only that the nonce end with its own.

**Rights are asked for at each request,** not kept from the login. Otherwise a producer's connection, which can live for months, would outlast
its user. It costs a lock and a lookup for each request, and nothing for each record. Callers with a certificate skip even that. In the broker a
request can be served only if its type says what right it needs, so a new one cannot be left open. A hold needs `administer`, because moving one
loses input and making one fills the disks.

**Room.** The ledger used to stop accepting at 300 sockets, so 300 silent callers could keep everybody waiting, 5 s at a time. Now a caller that has not
logged in is dropped once 1,024 more have come. A flood must then outrun a login, rather than merely wait. The broker had 32 MiB for each of 10,000
connections, and so no useful total. Now a user's request stays in its socket until that user has room. One pool for all users would let a reader stall the
producers. Answers cannot wait in that way, as they are in memory by the time that their size is known, so a user with 256 MiB unread loses the
connection. The cluster's own callers have no such total, and nor has an open cluster.

**Do the tests bite?** Fifteen checks were switched off, one at a time: the login at each port, TLS and spliced plain text at the ledger's, four
checks of rights, and seven limits. Each time a test failed. The lapse of a removed user and the deadlines are tested, but were not switched off.

**Not done.** Rights by topic or table. Binding a group or a producer id to its user. Channel binding. A limit on the rate of guesses, or on the CPU
that handshakes take from a broker's one thread.
