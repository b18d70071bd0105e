# A range over deleted entries stopped all commits, in silence

**Found by** an independent test of the engine: after a crash, backward reads of an order book never ended.

**Cause.** A record that misses memory asks for the *rest* of its range, and then starts again from the beginning. That ends only if the two walks need the same blocks. They did not:

- After a delete that was the range's last name, the record's walk asked for the next block. The fetch saw an empty range, and read nothing.
- Going backwards from a name that begins a block, the record's walk asked for that block, and the fetch for the one before. This one was found by reading.

**Fix.** What a walk needs now depends only on which names are left. Making the miss from the whole range was the other option, but a fetch narrows its own range between rounds, so the difference would only have moved.

And a record whose fetches bring nothing twice in a row now stops the job, with the operator and the key. Once is not enough: a merge in between can leave a fetch with nothing to read.

**Cost.** One comparison of keys for each block that a range enters.

**Tests.** `a_range_that_starts_again_gets_past_deletes` and `waiting::so_does_one_whose_fetches_bring_nothing`. The older model test went on from where it was, and so could not see this.
