# V225: a delayed deletion lifted a hold that had only a subscription

**Found by** an independent test of the log.

**How it showed.** The deletion of a hold timed out, and was repeated with success. A consumer joined the hold anew, and stopped before its first commit. Then the first request arrived, and all 100 records expired.

**Cause.** `DeleteGroup` compared its request only with the group's offsets. [Subscriptions](V8-hold-misses-a-topic.md) came later, and were forgotten there.

**Fix.** A subscription counts as written by the last command of a member. As with offsets, that does not count against a tool unless another has changed the group too.

**Cost.** None.

**Test.** `a_late_deletion_lifts_no_subscription_that_followed_the_next_try` in `log/tests/simulated/holds.rs`.
