# An upgrade just after `weir raise-version` misled followers

**Found by** an independent test of the operator's tools.

**How it showed.** The upgrade took over before any checkpoint of version 2. A follower of the changed view got no `72000`, and kept 100 rows where the view had 10.

**Cause.** The state that knows each view's table begins with version 2. A view that it lacked was taken for unchanged.

**Fix.** While that state is empty, a view counts as changed if the checkpoint does not know its table (`sqljob/src/lineage.rs`).

**Cost.** In that one upgrade, a view that is only added counts as changed too.

**Test.** `sqljob/tests/lineage.rs`.
