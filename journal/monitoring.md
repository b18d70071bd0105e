# The console's port: logins, metrics and a runbook

The port used to serve three pages through 55 lines of hand-written HTTP. Now it takes changes, passwords and SQL. All
figures here are single runs on a computer that was busy with builds.

## One server, on its own thread

It is axum now. Handlers must be `Send`, and a machine's `Host` is not. So HTTP has a thread of its own, and handlers send
closures over a bounded channel to the supervisor's. That also keeps handshakes and password hashing away from the thread
that restarts dead processes.

A route can only be added through a method that names its right. The tests loop over that same table, so a new route is
tested for each refusal without anybody remembering to. We took out eleven checks, one at a time: `Host`, `Origin`,
`Sec-Fetch-Site`, the content type, the login, the right, reader against administrator, the wait after a wrong password, and
three limits. A test failed each time.

## Basic, and no sessions

A login page with a cookie needs sessions that all machines share, and that work without a quorum, which is when the console
matters most. Basic needs nothing, and Prometheus and curl speak it. The price: no way to log out but to close the browser,
and a password hash for each request. We do not cache good logins. A cache that answers at once while wrong passwords queue
would let a guesser hang up on every slow answer, and so guess at full speed. For the same reason the wait is a time that is
kept, and not a sleep that ends when the client leaves.

A browser repeats a Basic login by itself, and on loopback there is none. So other sites are kept out by `Host`, `Origin` and
`Sec-Fetch-Site`, not by the login. The other ports needed nothing: they read `POST` as a length of 1.3 GB, and hang up.

## Who reports on the cluster

Summing up the cluster asks every machine twice. If all 125 did so for each scrape, that would be 31,000 requests. If only the
coordinator's machine did, the figures would vanish just when they are needed. So the five with a voter do, which is 1,250
requests, and the alerts take their `max`.

A real Prometheus 2.42 scraped ten secured machines with the settings in the documentation. One round over all ten cost their
supervisors 1.0 CPU-seconds, as much as Kelvane's whole job takes in a second. Each answer listed the machine's processes by
reading all of `/proc`, 60 times a round. Now a machine rereads only the processes that it found last time, and searches only
if one is missing. A round then cost 0.31 s, or 2% of a core at one scrape in 15 s. We did not profile the rest; it includes
110 TLS handshakes. Nothing is spent while nobody asks.

`prometheus-client` 0.24 does not escape labels, and ours may come from the job's input, so we do. It writes counters in
OpenMetrics' style, and `promtool check metrics` reads the older format, so we write their samples as gauges under a
counter's heading.

The age of a pre-committed transaction is kept in the catalog, by its clock that never jumps. The coordinator could not keep
it: a dead coordinator is the likeliest reason for an old one. Our first test of it never saw one. It crashed every coordinator
before committing, but a successor first commits the last checkpoint again, and so died before any worker ran.

## What trying the runbook showed

Each machine had a small tmpfs as its disk.

| tried | happened |
| --- | --- |
| Another program fills one disk to the last byte | That voter stops. The job goes on |
| It fills all five, and then frees them | Whole again within 2 s, and every bill right |
| The log fills them, and `retention` goes from 7 days to 20 s | **Nothing was freed.** We blamed the size of extents, and larger disks changed nothing. The log is cut at marks, which are set every 1% of the retention then in force. There was none yet |
| The same, from 5 minutes to 20 s | From 630 MB a machine to 260 MB or less, and commits went on |
| Three of five full disks are grown, or four machines are added | Commits go on |
| Three voters are killed, and one is started | Still no quorum, with three of five running: it waits for a majority of the others. With two started, there is |
| Three voters are wiped | No quorum. We have no way to force one, and the runbook says so |
| Their folders are put back as they were | Whole again, and every bill of 3.6 million records right |

## Licences

cargo-deny takes about 140 CPU-seconds to build unoptimised, beside Weir's own build, and 5 s to run. It found one crate under
MPL-2.0, which pgwire needs, and `deny.toml` names it. Advisories are not checked: they need the network, and would fail a
change for reasons that have nothing to do with it.
