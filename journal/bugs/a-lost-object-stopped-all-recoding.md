# One lost object stopped all recoding and retention

**How it showed.** The bucket lacks one object of a topic, which is then given a long retention, or is compacted. From then on no topic is recoded or shrinks, and the status says nothing. It was found by reading.

**Cause.** Such a topic must first be copied to segments. The copy passed over [a lost block](a-lost-record-stopped-all-retention.md), but not over a lost object, since it could not tell that from an outage.

**Fix.** A reader that is told "no such object", or gets damaged bytes, reports that to the catalog (`catalog/src/extents/losses.rs`), and `weir status` names the object. A broker on another machine reads it again in each round.
If that fails too, the copy takes the entry over as it is, and tries again every hour. If it succeeds, the report goes.

**Why a second machine.** To pass over every failed read would have been one line. But nobody knows which extents an unreadable page needs, so retention frees those in the end.
An outage, or one broker that the bucket's name leads to another server, could then have cost records that were never lost.

**Tests.** In `simulation/tests/traps/offload.rs`: `a_missing_object_is_reported_and_holds_up_no_recoding_and_can_come_back` catches the old behaviour as the planted bug `log-stops-at-loss`,
and `a_broker_that_is_led_to_another_server_passes_over_no_record` catches `one-machine-confirms-a-loss`.

**Left.** Such a copy still waits through an outage, and all recoding with it. Nothing reports a damaged object that nobody reads. A lost object still fails every backup.
