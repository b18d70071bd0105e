# The simulator demanded two copies of a cluster that had stayed at one machine

**How it showed.** Seeds 42002777 and 42002828 of the story `growth` failed on `71e7b02`, with "too few copies: 1, where 2 could be had".

**Cause.** The check was wrong. In both, a second machine was added to a cluster of one, and drained before its store had joined. [It then never counts](E3-drained-before-it-joined.md).
The check counted it all the same, while another demands that a drained store has no copies.

**Fix.** It leaves out a newcomer that the plan has drained, if that has never had a copy beside another machine's. Of all others it demands what it did. Both seeds pass, with their timing unchanged.
