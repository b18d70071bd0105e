# Ending the wait for a silent broker

## The problem

The cluster gives a silent broker up within two seconds. But no other broker can answer on its connections, so a client at its defaults waits until that broker wakes, or for 30 s and more.

## The design

Something that is not silent has to close the connection. A proxy can, if clients are sent to it and it hears of the verdict.

- **`advertised` is in each machine's `cluster.toml`,** and not among the settings. Those are restored with a backup, and the copy would send its clients to the original's proxy. For the same reason the plan's description of a machine leaves it out, and the catalog uses it only while the broker listens where it did.
- **It outlasts the broker's session.** Otherwise a restarted broker would be listed at its own address for a moment, and a client that asked then would go round the proxy for minutes.
- **`/serving` answers within 0.1 s, with the voters' last word if that is under 5 s old.** `/ready` waits for a quorum. With that, an election would fail every broker's check at once.
- Weir's own clients are known by their id, which programs of earlier releases have too.

Front ends of Weir's own were not built. They would fall silent as well, and need an address that moves.

## Measured

`checks/clients/silence.py` pauses each of three brokers for 14 s. These are the longest waits in seconds, from one run each, at a load average over 100. The second broker of the first row led nothing at the time.

| | librdkafka 2.17 | Java 4.1 | kafkajs 2.2 |
| --- | --- | --- | --- |
| without a proxy | 14.0, 0.4, 14.2 | 14.1, 0.3, 14.2 | 14.5, 0.3, 14.7 |
| HAProxy | 2.2, 2.8, 2.6 | 2.2, 2.1, 2.5 | 2.5, 0.2, 2.7 |
| HAProxy; whole machines are paused, and clients name zones | 2.9, 2.6, 2.0 | 4.2, 2.5, 2.3 | 1.2, 2.1, 3.5 |

No record was lost or doubled.

## Delayed requests

The guards go by when a connection opened, and behind a proxy the broker sees that late. The same script leaves a deletion in a paused HAProxy while its topic is deleted and made again.
On a connection that was in use, on a new one, and behind a greeting that had not been answered, it left the new topic alone. A deletion that was sent after the greeting's answer took effect, as it should.

In the first of three runs that last deletion did not take effect either. The script did not yet print what became of each connection, so the cause is not known. On a starved computer HAProxy may have closed it.

## Where features meet

Restores are above. Below cluster version 3 nothing is advertised and `/serving` fails, and brokers announce their addresses when the version is raised. A drained broker passes the check for as long as clients are told of it. The rest does not touch addresses.
