# S2: any reader could expel another user's consumers

**Found by** an independent test of rights on a secured cluster.

**How it showed.** A user with only `read` described another's group, and removed the members that it found. The owner got no records for as long as that went on.

**Cause.** The catalog knows a group's owner, so only requests that reach the catalog checked it. `LeaveGroup`, `SyncGroup`, `Heartbeat` and a second `JoinGroup` stay in the broker. A refused commit still counted as a member's sign of life.

**Fix.** A request says which group it acts on (`Guarded::group`), and the one place that checks rights also checks the owner. A user who has a member in the group passes at once. For any other, the broker asks the catalog.
Comparing with each member's user alone would have given an owner a fatal error while only an administrator's consumers were left in its group. Hiding members' ids would not do, since a static member is removed by its name.

**Cost.** None for members. It works at cluster version 1.

**Test.** `only_its_own_user_or_an_administrator_can_speak_for_a_groups_members` in `cli/tests/operate/doors/kafka.rs`.
