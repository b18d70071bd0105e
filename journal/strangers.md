# The computer's other users

An open cluster listens only on loopback, and we had taken that for safe enough. But any user of the computer could post the path of a
script to `/api/upgrade`, and it ran as the cluster's owner. It was documented, and still the wrong default.

## There were three ways in, not one

| way | how |
| --- | --- |
| the console | no proof at all |
| the voters' port | each message begins with a 64-bit mark of the cluster, and whoever had it was believed, also about the job's program. We had thought of the mark as hard to guess. The broker gave it to every Kafka client, as the cluster's id |
| the port of a process that is down | anybody may listen there, and gets the next caller's first message, mark and all |

The third rules out every secret that is sent, such as a bearer token or a second, better hidden mark.

| option | why not |
| --- | --- |
| TLS always | [11% more CPU](transport.md), and certificates for somebody who is only trying Weir out |
| Unix sockets, or asking the kernel who owns the caller's socket | a path that real machines lack, so `--insecure` would run other code than the tests do |
| a MAC on each message | it would cost on every byte of the exchange, against an attacker who cannot touch loopback's traffic anyway |
| **a handshake** | chosen. It costs one round trip for each connection, and nothing after |

Each side proves with an HMAC that it knows the cluster's `id`. Nonces alone were not enough. A stranger can take a call on a free
port, give the port up, wait for the real process to start, and pass the handshake on. So a proof also names both ends of its connection.
It lives beside TLS in the real `Host`, and shares its limits: a stranger used to be able to take all 16,384 connections of a voter, or announce a frame of 1 GiB.

The console first had a proof of its own, in HTTP's terms, and the Kafka port none. [Both](bugs/C1-strangers-console.md) [were](bugs/A28-impostor-broker.md) holes, and both
ports now take this handshake.

## A limit that refuses newcomers belongs to whoever came first

The console took 64 connections from one address. On loopback everybody has the same one, so 64 idle sockets shut out `weir status`, and our test
of that limit asserted just that. Now a newcomer ends the oldest connection, and callers who have proved something have room of their own.
Each route that reads has 8 turns, so a flood of look-ups no longer fills the queue that all routes share.

Left as it is: wrong passwords from an address delay its right ones. Remembering right ones would let a guesser skip the delay, by hanging up on any guess that is not
answered at once.

## Modes

Files are made in a dozen places, and by jobs' own code. So the `weir` command sets its umask, which its children inherit, and no place can forget.
A test walks all that a cluster has written, under a umask of 0. Closing whatever folder `--dir` names was the first idea, but root might name `/tmp`. So only an empty one is closed.
