# The target on many machines

## The question

Do 40 million meters, at 4 million readings a second and with 1.5 TB of history, run for ten minutes through a destroyed machine and a zone that is cut off, with every bill right?
What is the lag beside the target (2 s at p99, and 10 s through a fault), and what do a billion readings cost?

[One computer](four-million-a-second.md) carries that rate for a minute, without history. It cannot answer this: three copies of the history take 4.5 TB, and its one disk sets the lag.
The virtual machines that we can borrow have 32 GiB of disk each, so it takes about 250.

The steps have never run through, so a rehearsal on under 50 comes first. It has the whole load and a tenth of the history, and asks what breaks, and how many cores each role needs.
