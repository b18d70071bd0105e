# C5: a flood of TLS greetings held up the job

**How it showed.** One process without a password repeated a TLS greeting at the Kafka port, and a recovery took about a minute. A
user's flood of logins made the broker lose touch with the voters.

**Cause.** Handshakes were served in the order of arrival, the job's among them, on the broker's one thread and without limit. A
caller could also ask for P-384, the dearest kind.

**Fix.** The port accepts every call at once, and sorts it by its first byte. The job first gives the cheap proof of
[A28](A28-impostor-broker.md), and gets its TLS handshake straight away. All others wait in a line
(`runtime/src/real/network/line.rs`), whose handshakes may take a quarter of the thread's time. No port offers P-384.

**Test.** `security/tests/transport.rs`: `the_clusters_own_caller_does_not_wait_behind_a_flood_of_handshakes`, seen to fail when
the caller has to join the line. The first reproduction now finds the bug gone.

**Cost.** One round trip for each of the job's connections. A storm of honest logins takes up to four times as long. A client that
has only P-384 is refused.

**Left.** In a flood of more than 4,096 callers at once, an honest login may be dropped, and must try again. Whoever can read
`cluster.toml` can skip the line, though not the login. [C18](C18-suspected-from-reading.md) judges these, and gave the internal ports a line too.

**Attack.** Only read. Nothing new was found.

**A second fix.** `nor_does_it_at_an_internal_port` failed once on a crowded computer, and was right to. The port preferred its line to accepting, so a member whose call lay behind a flood in the kernel
waited whenever the line had time to spend. It now accepts first. No test forces that order: it shows only where accepting is slow.

**Attack on the second fix.** The first script still passes: a recovery took 0.5 s in the flood. But the line now starves while the kernel's queue is never empty. Six loops that only connected and hung up
let none of 48 honest TLS handshakes finish within 4 s, and before the fix 41 did. With three loops it was 23 against 48. The cluster's own processes were not tried in that flood.

**Mended.** The line now has a turn after every 16 calls, if it has time to spend.

**Attack on that mend.** With six loops that connect and hang up, 32 of 48 honest handshakes now finish, where none of 24 did. Ten could not connect, and six had no answer in 4 s. The first script still passes, with a recovery in 0.5 s.
With both floods at once, from five processes on the cluster's own four cores, a recovery took 0.5, 9.6 and 13.6 s. Before the mend it took 3.5 and 4.1 s. So few runs do not show whether the mend is the cause.
