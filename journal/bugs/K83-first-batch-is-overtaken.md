# K83: a producer whose first batch was overtaken was called unknown

**Found by** [reading](attempts-on-sequences.md), and now reproduced in the simulator.

**Cause.** The log cannot vouch for a producer that 0.1.0 may have forgotten, or that has outlived a restore. So a stream that began above 0 got `UNKNOWN_PRODUCER_ID`, even just behind a first batch that was to be sent again.
librdkafka then [numbers afresh](new-epoch-doubles-records.md) what it has in doubt.

**Fix.** A connection notes the streams whose first batch got a retriable error. Their later batches count as lying behind a gap, and are put off (`log/src/doubt.rs`).
To put off every such error was rejected before: librdkafka dies if it hears it on a retry.

**Left.** The first batch may have failed on another connection, or as one of over 64.

**Test.** `a_producer_whose_first_batch_is_overtaken_is_not_called_unknown` in `log/tests/simulated/new_epochs.rs`.
