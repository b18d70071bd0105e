# Mutual TLS between machines

**The problem.** Any program that could reach a voter, a store or a worker could change a bill. The only guard was a 64-bit mark on each message,
sent in the clear. The cluster's id, which keys its hashes, was on the command line of every worker.

## Where TLS goes

It is in the real `Host`. A host that has credentials speaks mutual TLS in `listen` and `connect`, and no protocol knows of it. The other way was
to hand a TLS setting to each caller. That fails open: a port that somebody adds later is plain until they remember. Here the exceptions have to be asked
for by name, `listen_publicly` and `connect_plainly`. The price is that the simulator runs none of it. So `security/tests/transport.rs` repeats the
clauses of the frames' contract that TLS could break. One needed work: dropping the sender of a split TLS stream tells the peer nothing.

Each cluster has its own authority, and any certificate of it has all rights. Rights for each role would add little, since a machine's processes
run as one user and can read each other's files. There is no revocation. A list would have to reach every machine, with or without a quorum, and we did
not build that. Renewal needs no restart: a process looks at its files when it makes or takes a connection, at most once a second.

## The storm of handshakes

A recovery opens every link anew. A worker has about 2√n peers: 20 of 120, or 62 of 1,000. The coordinator calls all workers, from one thread.
We guessed 0.5 ms a handshake for both ends together, and measured ten times that. `perf` showed arithmetic on P-384.

`cargo run --release -p weir-security --example handshakes` plays both ends on one thread. Three runs each, on a very busy computer:

| 1,000 callers at once | seconds |
| --- | --- |
| bare TCP | 0.04 to 0.10 |
| the libraries' defaults: P-384 for keys and for key exchange | 5 to 8 |
| keys on P-256 | 2 to 3 |
| and X25519 first in the list | 2.4 to 2.8 |
| and X25519 alone in what our callers offer | 0.53 to 0.79 |

The fourth row was a wrong guess: a rustls server takes P-384 whenever it is offered, whatever the order. Outside clients can still choose it.

At 120 workers, the recovery from a killed machine took 0.69 s open and 0.82 s secured, and the job's first start 0.28 s and 0.62 s. These are single
runs, on one computer. We did not run 1,000 workers secured. By the table, their coordinator would spend about 0.3 s more: an estimate.

Resumed sessions would save the signatures. We left them out: they skip the check of a certificate that has since expired, and rustls
files tickets by host, while a host here has many processes with tickets of their own.

Handshakes run inside the task that accepts, not in a task each, so that a storm takes turns with a voter's heartbeats. A port keeps 2,048 under way.
One more ends the oldest. To stop accepting instead would let 2,048 idle sockets shut the port.

## Bytes

rustls reads as little as 4 KiB from a socket at a time. A buffer for each connection would cure that, but a large cluster has tens of thousands of them,
mostly idle. So a socket borrows 120 KiB while it has unread bytes, and gives it back. A frame's length, head and payload share records. We did not
measure either against doing nothing. From the same example, to send and receive one frame:

| frame | bare | TLS |
| --- | --- | --- |
| 200 bytes | 12 to 13 µs | 12 to 13 µs |
| 16 KiB | 12 to 14 µs | 20 to 22 µs |
| 1 MiB | 400 to 580 µs | 830 to 880 µs |

For the whole job, `weir bench --meters 1000000 --seconds 40 --warmup 10`, without and with `--secure` in turn, on the same busy computer:

| seed | cores, open | cores, secured | MiB, open | MiB, secured |
| --- | --- | --- | --- | --- |
| 1 | 0.279 | 0.263 | 1,197 | 1,250 |
| 2 | 0.289 | 0.338 | 1,209 | 1,298 |
| 3 | 0.228 | 0.235 | 1,196 | 1,265 |

That is 5% more CPU on average, but the noise is larger than that. Memory is up by about 70 MiB, and the worst lag is the same.

That guess was low. Six pairs of full standard runs, on quiet machines, gave [a median of 11%](figures-before-0.1.0.md#what-tls-costs).

## Secrets

The id now reaches a job's program in its environment, which only the same user can read. `ClusterId` has no `Display`, and its `Debug` shows only the
messages' mark. A machine's folder was labelled with the id's first 32 bits, which an error could print. It now has the mark too.

A test runs a secured cluster at `WEIR_LOG=debug` through a crash and a renewal, and searches its logs, its status and its command lines for the id, the keys,
the passwords and the verifiers. We checked that the tests fail with the id back on a command line, with an internal port that needs no certificate, and
with a machine that listens beyond loopback without credentials.

## A clock that jumps back

Certificates first began a day before their issue. The independent check set all clocks ten days back and killed the workers, and nothing
committed until the clocks were put right. They now begin in 1970, since a later start protects nothing. Their end has to depend on a clock.
