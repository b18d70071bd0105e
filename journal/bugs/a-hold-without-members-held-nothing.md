# A hold without members held nothing until it committed, and a delayed request could lift one

**How it showed.** An archiver that picks its own partitions started as `hold:archive` on an empty topic, and stopped. The topic's first records expired unread.
[The earlier fix](V8-hold-misses-a-topic.md) had left this, because all that such a consumer sends is an `OffsetFetch`, and a tool that reports lag sends the same about every topic.

**What tells them apart.** Nothing in the request does, but the catalog knows whether the hold exists. A tool asks about the groups that it has listed. A consumer at its first start asks about one that is not there.

| option | judgement |
| --- | --- |
| hold whatever a question names | One exporter of lag would keep every topic for ever, and fill the disks |
| refuse every question about a topic that is not held | Nothing is silent, but the plain first start fails, and so does a program that asks before it commits 0. The answer has no room for a message |
| tell consumers from tools by `require_stable`, or by who fetches | A guess about clients |
| **a question begins a hold, and is refused where it would have to add to one** | chosen |

**Fix.** `AskOfHold` founds the hold with the topics that were named. The same connection may add more, since clients may ask topic by topic.
On any other, the partitions of a topic that is not held get `POLICY_VIOLATION`, and the rest of the answer stands. A hold that has members refuses nothing, since only they can commit.
A question founds no hold that was deleted after its connection began, and a delayed deletion lifts none that a later question founded.

**Cost.** Cluster version 3. A tool that names all topics gets that error for the others while the hold has no members, and costs one command. A new connection that asks about a deleted hold by topic makes it again.

**Left.** A consumer that names its own first offsets sends no request with the group's id. No broker can know of it before it commits.

## The lead on a hold at -2 was true

A connection that has had no answer may have been held up whole, so its requests may not set an offset back. That was tested as "the new offset is lower". A deletion is -1, which is above -2, so it passed, and released the partition. A raw client showed it on 0.3.0.
A delayed commit of a higher offset passed too, and lifted a hold that had since been reset. Now such a request deletes no offset and moves no hold. It gets `COORDINATOR_LOAD_IN_PROGRESS`, and a client that is still there sends it again.

## A topic that is made again

Deleting a topic ended all subscriptions to it, which counted on members being made to join again. They no longer are, so a hold that has members keeps its subscription.

**Tests.** `log/tests/simulated/holds.rs`. The test of a tool used to ask about a hold that did not exist. It now asks about one that holds other topics, with and without members.
