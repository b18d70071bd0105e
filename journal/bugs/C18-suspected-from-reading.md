# C18: what was suspected from reading

An item is *serious* if somebody without the right to it can get in, make the job late, or harm data on a secured cluster. Two were, and are mended.

## A stranger's handshakes slowed a voter

**How it showed.** A flood of TLS greetings at a voter's port made commits take 1.5 s in place of 0.05 s.

**Cause.** [C5](C5-login-flood.md) gave only the Kafka port a line for strangers.

**Fix.** The internal ports sort their callers in the same way (`runtime/src/real/network/port.rs`). The cluster's own first give the cheap proof of its `id`.

**Test.** `nor_does_it_at_an_internal_port` in `crates/security/tests/transport.rs`. It was seen to fail first.

**Cost.** One more round trip for each connection within a secured cluster. A secured process of this version cannot call one of an earlier version.

## Users' shares of the catalog added up

**Cause.** Each user could have 16 MiB of groups and 500,000 streams, so a handful could bring the catalog to the 100 MB at which we expect elections. That was not measured.

**First fix.** Once all users together had 48 MiB of groups, or 750,000 streams, a user could grow only to 256 KiB, or to 10,000. That broke promise P82, by which no user can use another's share:
on a cluster of `6ce34e4`, three users made 78 large groups each, and the fourth was refused its second.

**Fix.** A share no longer depends on what others have taken. The catalog has room for eight full shares, and more users with the same right divide that equally (`Sharers` in `catalog/src/log/user.rs`).
The broker counts them in its `users.toml`, and says so in each command. Nothing is forgotten to make room, and the job's hold is still never refused.

Seven of nine users filled their shares at once, on three machines that shared four busy cores. Each got the same. The voters' journals grew to 142 MB, the slowest of another user's commands took 0.74 s, and output was on time afterwards.

**Test.** `greedy_users_leave_the_next_its_whole_share` and `the_shares_of_many_users_do_not_add_up_and_a_newcomer_still_has_room` in `crates/catalog/src/log/tests/users.rs`, and
`the_room_for_groups_is_divided_among_the_readers` in `cli/tests/operate/doors/kafka.rs`. They cannot run on the old code, where the second asserted the very cut that the first forbids.

**Cost.** With more than eight readers, or producers, each has less than 16 MiB, or 250,000 streams, even if the others take nothing. The catalog can be larger than with the first fix.
It can pass the eight shares if users are added after others have filled theirs, and with over 512 readers or 200 producers, since each keeps 256 KiB and 10,000 streams. Both take an administrator.
The voter's journal and the machine's folder have format 6, and the voters' protocol is `WME7`. Somebody else has only read this second fix, and found nothing: no share depends on what others take, and a retry is recognised whatever the number of users.

## Not serious

| what | why not |
| --- | --- |
| On an open cluster any client can take all connections, add partitions, or place a hold that fills the disks | An open cluster listens only on loopback, and trusts its computer's users with the log. Added partitions are now read ([A1](A1-added-partition-expires.md), [A2](A2-large-topic-is-never-read.md)), and full disks refuse writes and lose none. On a secured one, partitions and holds need `administer`, and connections are shared out |
| A stolen certificate keeps its rights. A removed user stays until the file is copied | The thief must first read a machine's own folder, and then has that machine anyway. [security.md](../../docs/security.md) says how to replace all credentials, and `weir user` says each time that the file must be copied. Revocation would be a new feature |
| Nothing limits guesses of passwords | Each guess costs a TLS handshake, and is logged. Passwords are random unless an administrator chooses one, and that needs 12 characters. Locking a user out would let any stranger do that to the producers |
| SCRAM has no channel binding | It would help only a client that does not check the certificate. Every recipe checks it, and Kafka's clients have no binding at all |
| At the console, wrong passwords delay right ones from the same address | Only logins from the guesser's address wait. Commands have certificates, and do not |
| A record with 200,000 headers stalls KafkaJS | It is a valid record, which Apache Kafka takes too. The job and the other clients read it |
| One fetch can cost a consumer 700 MB. A reader of old records can make others' writes take 1.5 s | Both are bounded, need a login, and lose nothing |
| A producer can store without limit. A reader can keep cores busy for an hour | Storing is what `produce` allows, and full disks refuse writes before they are acknowledged. A reader has four queries at full priority and one long one, and the rest give way to the job |
| `weir` has no random address | That opens no hole. It would ease the use of one in unsafe code, and none is known. The stack, the heap and libraries are still at random addresses |
| Long keys in `FindCoordinator` | Mended with [C16](C16-long-topic-names.md) |

## What other fixes left

| | what | judged |
| --- | --- | --- |
| [C1](C1-strangers-console.md) | A stranger on a port keeps commands or a process out | Not serious: it needs an account on that computer and a port that is free, nobody believes it, and the error names the port. With `--insecure` the owner has chosen to trust the network |
| [C5](C5-login-flood.md) | The internal ports had no line | Serious, and mended above |
| [C5](C5-login-flood.md) | In a flood of over 4,096 callers a login may have to try again. Whoever reads `cluster.toml` can skip the line | Not serious: the job and open connections go on, and that file is private |
| [C13](C13-reader-moves-anothers-group.md) | A reader can take a group's id first | Not serious: the other is refused in so many words, and an administrator can delete the group |
| [C14](C14-all-users-memory.md) | Users' room in the catalog added up | Serious, and mended above |
| [C14](C14-all-users-memory.md) | So do 64 MiB of members and 128 MiB of reads on a broker | Not serious: each further GiB takes five or six hostile users whom an administrator has added. At worst a broker restarts, and it keeps nothing |

## Attack

- **Shares.** Three readers who filled the catalog also cut an administrator's room for holds to 256 KiB. Holds now keep their 16 MiB.
  `readers_who_fill_the_catalog_take_no_room_from_an_administrators_holds` in `users.rs` was seen to fail. That greedy users shrank the others' shares was then taken for a cost. A second attack found that it breaks a promise: see above.
- **Handshakes.** On a secured cluster, a command with a wrong `id` is told so, and one of `cd1716a` is told that the versions differ. The handshake has no new number of its own, but the voters' protocol has.
  Under floods of TLS greetings and of false proofs, no commit took over 0.4 s, and a recovery at most 1.2 s. Those floods were too weak to slow `cd1716a` either.
- **The verdicts of "not serious"** were only read. The weakest is the last: enough hostile users can still make a broker restart.
