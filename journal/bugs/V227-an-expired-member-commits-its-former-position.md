# V227: an aiokafka member whose session had expired committed its position in a topic that was made again

**Found by** an independent test of the log.

**How it showed.** The member is paused for 45 s, while its topic is made again. It then commits once more before it joins, and gets 30 of 80 records.

**Cause.** That commit has generation -1, no member id and no epoch. The broker closes the old connection as delayed, but aiokafka sends it again on a new one.
There it is the very request of a consumer that picks its own partitions, or of a tool. What the member had read went with the member.

| option | |
| --- | --- |
| Refuse all such commits up to the former end | Tools could not set the group's offsets until the new topic had passed that |
| Refuse only the first | Its answer may be lost with the old connection |
| Keep what departed members had read in the catalog | It needs a new format, and a command for each departure |
| Use the positions that are followed for kafka-go | Tried, and failed its test: no other client has them |
| Keep that at the coordinator. **Chosen** | |

**Fix.** A commit under no member's id is refused if a departed member with the same `client.id` had the former topic, the offset may be from that, and the request's version is too old to carry an epoch. That leaves out the tools of Java and librdkafka.
The group forgets them when it next shares out partitions. A broker keeps 256 such groups, and 64 topics for each. They are not listed, unless the catalog knows them.

**Cost.** A little memory. Until a member joins, a script with that very client and id cannot set an offset that the former member might have had.

**Left.** A coordinator that fails meanwhile forgets. `nor_does_one_whose_coordinator_has_failed_meanwhile` is expected to fail.
So does a group that another member has joined and left, as a later independent test found (`checks/known/aiokafka-member-commits-its-former-position-after-another-has-come-and-gone.py`). No fix was tried for that.

**Test.** `a_member_whose_session_has_expired_commits_no_former_position` in `log/tests/simulated/outliving.rs`. It was an expected failure, and now sends aiokafka's version of the request.

**In 0.4.0** this guard, its tests and the cases that it left are gone: [a recreated topic goes on above its name's offsets](a-recreated-topic-goes-on-above-its-name.md).
