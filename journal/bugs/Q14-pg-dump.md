# `pg_dump` failed after two hours, and a dump with a `NULL` group did not load

**Found by** an independent test of SQL clients.

**Causes.** `pg_dump` copies each `_changes` whole, which is refused once an epoch has expired. And the catalog called every view's key a primary key.

**Fix.** A dump gets the changes that are left. At first it was known by its `application_name`, which [V141](V141-pg-dump-failed-under-retention.md) replaced. Letting every bare `COPY` through was rejected, since a follower may begin with one.
Hiding `_changes` from the catalog would hide it from every tool.

The plan now says which columns may be `NULL` (`views/src/nulls.rs`), and a key with one is `UNIQUE`. Calling all views' keys unique would have taken the primary key from tools that need one.

**Cost.** The directory of views has one more optional field, which 0.2.0 ignores. A key that is never `NULL` for a reason that the plan does not see, such as `coalesce`, is only unique.

**Left.** Epochs that 0.2.0 wrote list primary keys as before.

**Tests.** `changes_are_read_only_if_the_condition_rules_out_every_expired_epoch`, and `a_dump_of_views_with_a_null_group_and_deep_json_loads_into_postgresql`.
