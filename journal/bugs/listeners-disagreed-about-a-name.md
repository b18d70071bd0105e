# Listeners disagreed about a host's name

**Found by** an independent test that deployed by the manual, with host names and Debian's `/etc/hosts`, at `2c403a07`.

**How it showed.** With a name for a host, the log and the internal ports listened on every interface, even with `--insecure`. The ledger and the console listened at whatever the name resolved to, which on Debian is 127.0.1.1. Producers got through, and no reader did.

**Cause.** Three places opened ports, and only one had been taught about Debian. It solved that by ignoring the name.

| considered | why not |
| --- | --- |
| All interfaces for any name, on every port | An open cluster would be open on networks that nobody named |
| The name's address, always | A secured cluster on a stock Debian would stop at its upgrade |
| If the name is loopback, the interface that leads to the other machines | That is a guess, and a cluster of one machine has nothing to go by |
| If the name is loopback, an open machine listens there | Its remote clients, which used to get through, would be cut off by the upgrade with no word |

**Fix.** `runtime/src/real/network/interfaces.rs` has the one rule. A port listens at the name's address. If the name resolves only to loopback, a secured port listens everywhere, and an open machine is refused. `weir check-machine` makes the same test, so a rolling restart is held up before that machine stops, and names the line to mend.

**Cost.** An open cluster on such hosts must edit `/etc/hosts` before it upgrades. Clients that reached the log at a second address of a named machine must use the named one. A job's old program listens as before until it is built again.

**Tests.** The rule has a table of cases in its file. `an_open_machine_whose_name_resolves_to_loopback_is_refused_before_it_restarts` is in `cli/tests/operate/manual.rs`.
