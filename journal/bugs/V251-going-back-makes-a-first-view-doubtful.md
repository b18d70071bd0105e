# V251: going back makes a view of the first job doubtful

**Found by** an independent test of upgrades in SQL.

**How it showed.** A job went back to its first file. With records expired, a view that was changed to read the restored one was refused, as if 0.2.0 had added that. The advised drop gave the right total.

**Cause.** A first job's plan does not mark its views as sound, so `sqljob/src/job.rs` tells them by the release in their tables' names. A view that comes back has a new table.

**Not fixed.** It was found just before the release, and no fix was built. Adding the reserve's views to `Past::first_views` was ruled out by reading: that goes by name, so it would also vouch for the changed view. The upgrade that goes back should mark the restored view, by its node.

**Test.** `checks/known/going-back-makes-a-first-view-doubtful.py`, which is expected to fail.

**In 0.4.0** the marks and the search that caused this are [deleted](../a-views-past.md), and so is the script, which needs a drop that is now refused.
