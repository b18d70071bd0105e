# A revoked grant came back with a dropped view

**Found by** the attack on [E6](E6-dropped-views-and-sweep-period.md). Looking again showed a second way, with no race.

**Fixed: default privileges.** They applied anew to a view or schema that was made again, however long ago the grant was revoked. `regrant.sql` now takes away what was not noted. Its test is `default_privileges_do_not_bring_back_a_revoked_grant`.

**Open: a `REVOKE` in the same epoch as the `DROP`.** Both together leave the same catalogs as the `DROP` alone, after which the manual promises the grants back.

| considered | why not |
| --- | --- |
| Give no grant back | It is safe, but breaks that promise, and brings back E6 |
| Hold a lock on the views, and note the grants when a `DROP` waits | It sees nothing within one transaction, or while the job is down |
| Give none back if the server has counted an update of `pg_class` | The counts come seconds late and include others' tables, so it errs both ways |
| An event trigger | It takes a superuser |

## Closed by refusing

Every option above tries to learn the grants that a dropped view had last, and the server does not keep them. So Weir no longer guesses, and the noting of grants is deleted.

- **A plain `DROP VIEW` is refused,** by PostgreSQL itself: a view in the private schema depends on all of the job's views (`postgres/src/guard.sql`). Nothing is dropped, so the grants are the latest. That covers the accident of E6, and now without any outage. The guard's name points to the changelog, since it is all that the server's error shows.
- **After `CASCADE`, a view comes back with no grants,** as it would if its owner had dropped and created it. Default privileges are taken away too, since they may have been revoked. Readers get "permission denied", and the coordinator logs a warning. The status does not show it.

The price is the promise that grants come back after `DROP SCHEMA … CASCADE`. Keeping it for that case alone would have kept the leak.
The guard follows the job's tables, so the view of a former table can be dropped. One query before each decision checks it, in place of the one that noted the grants. Schemas of earlier releases keep their table `grants`, which nothing reads.

**Tests.** `dropping_a_view_is_refused_so_it_keeps_its_latest_grants` and `views_that_were_dropped_by_force_come_back_with_the_next_epoch_and_with_no_revoked_grant` replace the two expected failures, and the three tests of grants that come back.
