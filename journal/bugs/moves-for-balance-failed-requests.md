# Moves for balance failed requests

**How it showed.** With no fault at all, leaders spread when the load rose and gathered when it fell. Each move answered some requests with `NOT_LEADER_OR_FOLLOWER`, and kafkajs 2.2 then lost records.
By its source, it does not send a retried partition to a broker that has already answered for others in the same call.

**Cause.** The bug is the client's. But an error is the only way in which Kafka's protocol tells a producer of a move, and Weir moved leaders for its own convenience.

**Fix.** A former leader that is fit goes on taking the partition's batches, and relays them to the leader (`log/src/relay.rs`). That includes the ones whose flush the move overtook.
The client finds the new leader when it next asks. Weir's own producer is told at once, by a message on a successful answer.

**Options.**

- *Never move for balance.* Two leaders cannot take the highest loads, five cost more at light ones ([cost-of-durability.md](../cost-of-durability.md)), and a broker that returns must get partitions again.
- *Let the former leader append by itself.* [That is safe](../sequences.md), but two brokers would keep making each other's tables out of date, and the leader's consumers would not be woken.
- *Close the connection when no request is under way.* One can always be on the wire.
- *Relay each client's connection on one of its own.* Ten thousand producers would take the seats that the job's readers need.

**Tests.** The three of `log/tests/simulated/moves.rs`. All were seen to fail with the relay switched off.

**Cost.** Until its clients ask again, a former leader still receives and checks their batches, so spreading relieves it only of the writes to the stores. A relayed batch is checked twice, and waits for one more flush, which starts at once.
The leader counts it as the machines', and not as its user's. On a secured cluster the former leader has already charged the user.

**Left.** A broker that is drained, restarted or slow still answers with an error, since its clients must leave it. So does one whose relay has gone unanswered, until the layout next changes.
