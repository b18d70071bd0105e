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

**Left.** A cluster that 0.2.0 set up so goes on. Only the brokers that are named are judged, and not those that they lead to.
