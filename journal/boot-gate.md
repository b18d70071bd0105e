# The boot gate: voters that come back with an old or an empty disk

## The problem

Raft assumes that a voter never forgets what it has synced. Weir promises to survive a machine that returns with
an empty disk, or with last week's. An empty disk can be noticed. A restored one cannot, since its id and its
checksums are valid. With the gate switched off, 190 of 300 simulated runs of ours failed, and the model checker
lost a commit after about 3,000 states.

Kudu, Kafka's KRaft and TigerBeetle handle the empty disk, by a new id or by an operator's command. None of those
catches a restored one. So Weir treats **every start as a possible rollback**, adapting the incarnation vectors of
Michael et al., "Recovering Shared Objects Without Stable Storage" (DISC 2017). The rules are at the top of
`crates/consensus/src/gate/mod.rs`.

## What changed from the first sketch

| First sketch | Now | Why |
| --- | --- | --- |
| Two rounds: learn your old number, then announce the next | One. Guess from the disk and add a random nonce; start over if any stamp shows a higher one | The same rule also covers a dead process's late announcement, which two rounds do not |
| A leader steps down when a follower restarts | It only forgets that follower's progress. A candidate still gives up | The model finds this safe, and a restart costs no election |
| A voter reports its floor until its log reaches it | Only a voter that started empty does | Four voters could repeat for ever a floor that died with the fifth |
| The floor is fixed at the gate | After 1.5 s without a leader, a voter asks again and takes the lowest floor that enough reports support | Otherwise the cluster can stall with four of five alive. The model shows that in 7 steps |
| Tell a torn tail from damage in the middle | Cut the journal at the first bad record, and rewrite it | Either is just an older disk |

## The model

`crates/consensus/src/gate/model` runs the real `Gate` under stateright, inside a hand-written miniature of Raft.
It checks that a term has one leader, that no commit is lost, and that a leader can still be elected (among five,
with any one voter dead). A start may be from an intact, empty or newly founded disk. Every search below ran to its end.

| Voters | Campaigns | Starts | Also | States | In CI |
| --- | --- | --- | --- | --- | --- |
| 3 | 2 | 2 | | 272,312 | yes |
| 3 | leader + 1 | 2 | any number wiped at once (safety only) | 111,251 | yes |
| 5 | leader + 1 | 1 | | 673,534 | yes |
| 5 | leader | 2 | | 342,011 | yes |
| 3 | 2 | 1 | lost replies, a delayed message | 998,832 | |
| 3 | leader + 1 | 2 | two entries, a backup from any moment | 1,880,202 | |
| 3 | leader + 1 | 3 | any number wiped at once (safety only) | 2,496,339 | |
| 3 | leader + 1 | 3 | | 2,773,997 | |
| 3 | leader + 1 | 2 | a delayed message | 9,793,174 | |
| 5 | 2 | 1 | | 1,506,220 | |
| 5 | leader + 1 | 1 | a delayed reply | 26,784,552 | |

`cargo test --release -p weir-consensus --lib -- --include-ignored --nocapture` runs them all.

Each rule has a variant without it, and the search must find the harm. It does for all nine: no gate, one report
fewer, no floor, keeping one's own term, counting an empty disk's report, never lowering the floor, keeping old
acknowledgements, keeping old votes, and hearing old incarnations. We looked for the last three among five voters,
since among three the leader is always one of the reporters. Two old disks at once lose a commit, so the limit of
one at a time is real.

These are small bounds, not a proof. The model has no snapshots, no reads, and no gap between a write and its sync.
`crates/consensus/tests/traps` plays the known bad orders on real replicas, and `crates/meta/tests/seeds.rs` runs
whole voters under random faults.

## What went wrong on the way

- The first model let every voter campaign in each of two terms, and lost any reply. Even with the voters' symmetry
  removed, only its smallest three-voter search finished in 20 s, and it found none of the last three variants in that
  time. Bounding campaigns in total, and starting from an elected leader, fixed that.
- A late acknowledgement from an old incarnation takes about a dozen steps to do harm, yet a depth-first search
  met it only after 55 million states (13 million when only replies are delayed). We did not finish the search of
  five voters with any message delayed.
- Six scripted traps must also fail with a bug planted. At first five of them did fail, but while founding the
  cluster, before the trap was set. Now each names the symptom that it expects.

## What it costs

- A voter starts only when 3 of the other 4 answer (2 of 2 in a cluster of three). With three voters, one dead and
  one restarted is an outage, because it looks exactly like a rollback that hides a commit. Hence five.
- A cluster is founded by a separate act, `weir_meta::format`. A wiped majority waits for ever, and shows as gated.
- A lone voter trusts its disk.
- If several disks go back together, the gate cannot tell. Clients send the highest index that they have seen, and a
  confirmed leader that is behind one stops the catalog for good. That needs a client which outlived the rollback
  and speaks before the log has regrown, so it is a net and not a promise.
