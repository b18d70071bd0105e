# V8: a hold lost the records of a partition in which it had no offset

**Found by** an independent test of the log.

**How it showed.** An archiver in the group `hold:archive` read a topic, committed and stopped. One partition was still empty, or was added later. Its records expired unread and with no error,
and the topic could be deleted with them in it.

**Cause.** Only the job's hold covered topics. [A1](A1-added-partition-expires.md) left the others at their offsets, since an owner may mean to read only some partitions.
But clients commit nothing for an empty partition, and cannot for one that does not exist yet.

| option | judgement |
| --- | --- |
| write offsets of 0 at the first commit and at each growth | consumers would get offsets that they never committed, and holds that exist would stay open |
| hold every partition without an offset | deleting one offset, which released that partition, would then hold all of it |
| **the same, but remember a deleted offset** | chosen |

**Fix.** All holds have the job's rule (`catalog/src/log/holds.rs`). An offset that is deleted from a hold stays as a mark that no client sees, until the hold has no offset left in that topic.
A commit of -1 where there was no offset releases nothing, since a client may send that for a partition that it has yet to read. The job's hold has no marks, and is as it was.

**Cost.** A hold that reads only some partitions keeps the rest until they are released. That costs disk, where the other mistake cost records.
Retention is applied by every voter, so the fix waits for cluster version 2.

**Left.** A hold does not cover a topic in which it has never committed, such as one that was wholly empty. That was [fixed later](V8-hold-misses-a-topic.md).

**Tests.** `log/tests/simulated/holds.rs`.
