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
