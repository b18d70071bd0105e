# A14: one file that named a single voter founded a catalog of its own

**How it showed.** Four machines had the right file, and one took itself for the only voter. It founded the cluster alone, or a second
catalog with the same id, which processes of the others then joined.

**Cause.** A lone voter needs nobody's consent, and clients believed any voter that led.

**Fix.** `weir format` refuses a file with too few voters for its machines. A file that lists only one or two machines cannot be told from
a small cluster's, so a voter that is alone does not answer a process that knows of several, and that process ignores its status.

**Test.** `meta/tests/stories.rs`: `a_voter_that_takes_itself_for_the_only_one_is_not_followed`, seen to fail with the fix taken out.
`cli/tests/operate/shapes.rs`: `a_shape_that_breaks_its_promise_is_not_founded`.

**Cost.** The voters' protocol is `WME5`. If the file of a cluster with one voter is edited to name three, commands that use it find no quorum.

**Left.** A machine that is formatted from a file which lists only itself is a cluster of one, and serves the producers that name it until it hears
from the others. No fix is possible. Take two runs: in one the operator wants a cluster of one, and in the other four more machines have a longer file with the same id, but are not yet started or cannot reach this one.
Its file, its commands and its messages are the same in both. The first must acknowledge records, so the second does. To draw the id on the machine would not help, since producers name only an address. The records stay in its folder.
`a_voter_that_was_formatted_alone_acknowledges_nothing_before_it_hears_of_the_others` is expected to fail.

**Attack.** Such a machine went on acknowledging for ever, beside the real cluster. Now a lone voter that hears from a voter with a catalog of the
same id answers nobody until it is restarted. The test above demands that too, and was seen to fail without it. The cost: a real cluster of one also
stops, if others are founded by mistake from an edited copy of its file.

[Waiting for all voters](A38-format-of-a-wiped-voter.md) at a founding does not help, since this one knows of no other. The argument under **Left** holds, and both first reproductions still say `gone`.

## Since then

The file now says how many voters are meant, and `weir format` refuses one that lists fewer: see [incarnations](../incarnations.md#a14).
