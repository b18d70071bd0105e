# Results went to another computer's PostgreSQL in clear text, unasked

**Found by** reading the defaults against the promises. Apache Kafka had the same mistake. A bucket does not: it takes an endpoint that begins with `http://`.

**Cause.** Leaving out `tls` meant clear text, to any host.

| option | |
| --- | --- |
| Use TLS if the server offers it | Whoever is on the way can say that it does not |
| Refuse as the job connects | An upgrade would stop a running job, and the consent cannot be stored while a machine of 0.2.0 may read it |
| **Refuse wherever a cluster is given such a system** | `weir up`, `configure`, `set`, `restore --connections`, and a machine's first start |

**Fix.** `Config::check_clear_text`. Consent is `clear_text = true`, or the `--insecure` without which an open cluster does not run beyond loopback.

**Test.** `clear_text_to_another_computer_needs_consent`.

**Left at first.** A cluster that 0.2.0 set up so went on. Only the brokers that were named were judged, and not those that they lead to.

## What was left

`weir raise-version` now makes the same check with no regard to what was set before, so a cluster of 0.2.0 must state `tls` or `clear_text` to reach version 3.
That had to be possible at version 1, where `clear_text` was refused for the sake of machines of 0.2.0. Those no longer run beside this release, so the refusal went, and with it a guess from the text of a program's error.

The client of Kafka refuses a broker that is not on loopback, if all that were named are, and nobody has consented (`brokers_on_loopback_lead_no_clear_text_elsewhere_without_consent`).
It goes by the name, as the check of the settings does. To go by the connected socket would also allow this computer's own host name, but the two checks would then disagree.
If a named broker is elsewhere, the consent was asked for when it was named.
