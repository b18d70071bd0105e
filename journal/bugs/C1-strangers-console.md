# C1: commands believed whoever listened on a console's port

**How it showed.** On an open cluster, another user took the console port of a machine that was down, and `weir savepoint export`
ran the program that they named. With `host = "localhost"` they could also listen on `::1`, pass a command on, and keep its proof,
which was good for any request.

**Cause.** The console had a proof of its own. Only the caller gave it, and it named neither the connection nor the request.

**Fix.** That proof is gone. Commands and machines open a console's connection with the handshake of the other ports
(`runtime/src/real/network/secret`), in which both sides prove themselves, for this connection alone. The console tells it from
HTTP by the first byte. All callers go through `send_with_proof`, the probe of `/ready` too.

**Test.** `cli/tests/operate/strangers.rs`: `a_command_does_not_believe_a_stranger_on_the_port_of_a_console` and
`a_stranger_who_is_called_cannot_pass_the_owners_proof_on`. Both were seen to fail with the old program. In neither first
reproduction does the stranger's program run any more. That of the export also prints a traceback, because its stranger cannot
decode the handshake as text. With a stranger that can, the outcome is the same.

**Cost.** One round trip more for each read, and one less for each change. Commands and consoles of different versions do not talk
to each other. Commands no longer reach an open cluster's console through a tunnel; browsers do.

**Left.** A stranger on the first address of `localhost` keeps commands out, as one on any port keeps its process out. Beyond
loopback, with `--insecure`, the proof does not name the connection, as before.

**Attack.** Commands and consoles of the old and the new version were run against each other. Neither changed anything, but both blamed `cluster.toml`. Both messages now name the version too.
The deleted test of the old proof is covered by the two new ones, and the other changed tests assert what they did before.
