# Records were acknowledged whose only copies were on drained machines

**How it showed.** Two of five machines were drained and called empty. The three serving stores filled up, and ten records were acknowledged. With the drained two switched off, none could be read.

**Cause.** Placement took a drained store as better than a missing copy, and counted it towards the fewest copies of a write. An earlier fix had covered only a cluster of one.

**Fix.** `place` fills the fewest copies from serving stores first, even suspect ones, and `shortage` refuses unless serving stores alone are enough. A drained store may still take a copy beyond those. The special case for a cluster of one is gone.

**A wrong guess.** "Serving stores must make up `fewest_copies`" is too strict. A drained voter still counts in the layout, so four zones with one drained voter need three copies, and only three zones serve: losing any one would stop all writes.
So the serving stores must be enough for a cluster of their own size, which is two there, and the drained voter may be the third.

**Test.** `serving_stores_alone_have_the_fewest_copies_of_every_write` tries every subset of stores as full, avoided and disliked, in five shapes, with and without drained voters. It failed before.

**Cost.** Five zones with one drained voter no longer write while two more zones are down. With a drained machine that has no voter they never did.
