# Formats that can grow, and the first release's

## The problem

Rust structs in postcard were the formats. A new field, or a command in the middle of the list, made every stored cluster unreadable:
the voter's journal had been through seven versions, and nothing read an earlier one. The first release, `b3f16ceb`, has to open in all later ones.

## Reading an old journal takes the old code

A journal is a snapshot and the commands since. Each voter has its snapshot at another place, and may end with commands that were never committed.

| option | why not |
| --- | --- |
| a tool that converts each stopped voter's file | it cannot know which commands of the tail are committed. Applying them all, or none, can lose an acknowledged record or make voters differ |
| have the old release take a snapshot as it stops | it is released, and `weir down` is a kill |
| translate old commands into new ones | they would get today's meaning. A bug fix in `apply` would then give another state than the one that clients were told of |
| **keep the old catalog, and run it until the first new entry** | chosen: Raft settles the tail as it always does, and every voter converts at the same index |

The frozen copy is 5,400 lines: the catalog without its queries, tests, comments and planted bugs, and without what the compiler then found dead.
We replayed 14 real journals (11,920 changes, of 33 of the 58 kinds of command) through it and through the real one. The states were equal byte for byte, but for the stored replies, which the copy does not make.

A leader needs today's types before it has proposed anything, so an old state is also converted as a view, once for each batch of entries. No snapshot is taken of that view.

**The conversion goes by names.** The old state is written as a tree, edited, and read as today's types. Converting between typed structs would need a line for each field, and
access to all the private ones. The danger of a tree is a renamed field that has a default, and is lost in silence. So the result is written out again, and a path that is missing stops the conversion.
We first used `serde_ignored` for that. It passed on an empty catalog, and failed on every real one, since it cannot name a map's key that is a struct.

- **Stored replies** are dropped. Only processes of the old release could ask for them, and those cannot reach the new voters.
- **The stored digests** of an epoch's description and a table's schema stay in postcard, and the samples pin both types.
- **The job's program** is named by its SHA-256, and cannot join the new cluster. The conversion marks it outdated, and the machines agree on the rebuilt file as they did on the first.
  We first forgot that the old coordinator's session still counts as up for a moment. A `weir upgrade` in that moment waited for a checkpoint that nobody would take. The stored cluster `timers` showed it.

One run under the auditor, with 200,000 meters and one day of history on three machines: new readings were billed 4.7 s after `weir down`. Every promise held, and the worst lag was 12.4 s.
One with ten days of history (9.5 GB in the three folders), at 20,000 records a second, on four cores of a busy computer and with the build `eeed6f0d`: the voters had converted 1.5 s after `weir down`,
`weir up` returned after 6.7 s, and new readings were billed after 18.6 s. All 21 of the auditor's checks passed, and the worst lag was 23.8 s.
We ran that again for 0.2.0, since the formats of the log, the state and the ledger had all changed. With `09f6f3b0` on four cores, the voters had converted after 0.6 s, `weir up` returned after 2.7 s,
and new readings were billed after 7.9 s. All 21 checks passed, and the worst lag was 12.6 s. A run with eight days on `aeec7933` passed too, and billed after 8.3 s.
[Attempts to break it](bugs/attempts-on-conversion.md) are listed apart.

## The encoding

The mean of the 2,281 changes of a minute of billing, and a snapshot of that cluster. Best of 20 passes in one run, on a busy machine, so trust the ratios only roughly.

| | change: bytes | encode, µs | decode, µs | snapshot: kB | encode, ms | decode, ms |
| --- | --- | --- | --- | --- | --- | --- |
| postcard, as before | 726 | 2.4 | 1.6 | 84 | 0.18 | 0.27 |
| postbag, by position | 843 | 7.2 | 24.7 | 100 | 1.7 | 3.8 |
| postbag, by name | 3,867 | 36 | 78 | 378 | 4.1 | 8.9 |
| MessagePack, by position | 881 | 3.1 | 2.6 | 112 | 0.16 | 0.24 |
| MessagePack, by name | 3,673 | 6.9 | 9.9 | 370 | 0.36 | 0.82 |
| **the same, with LZ4 above 256 bytes** | 732 | 8.7 | 10.6 | 86 | 0.89 | 0.89 |

We expected postbag to win, since it is made for this. It allocates for each struct. `serde_cbor`'s numbered fields could not read a `Duration` back.
MessagePack by position is as quick as postcard, but its reader refuses a struct with more fields than it knows, and an old program must skip those.
Protocol Buffers and minicbor need a number on each field of some 280 types, and a second set of derives. They were not tried.

So the size is what it was, and **encoding and decoding take three to seven times as long**: 15 µs more for such a change. A voter that takes a snapshot stands still for about 10 ms for each MB, where it was 2 ms.
That matters only if the catalog grows to tens of MB. Short messages are not compressed, and grow by their names.

Raft's envelopes, the engine's messages, manifests and index pages stay in postcard, each with a version of its own.
