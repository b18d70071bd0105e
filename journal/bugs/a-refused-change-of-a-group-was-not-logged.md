# A refused change of another user's group was not logged

**Found by** an independent test of users' rights, at `2c403a07`.

**How it showed.** A user committed to, deleted and joined another's group that had no members. Each was refused, and `log.log` had no line of it.

**Cause.** The broker logged only the refusals that it decided itself. For a group without members, the catalog decides.

**Fix.** Both places that turn the catalog's refusal into a client's error call `rights::refuse_group`, which logs it.

A reading of the same code had shown that the refusal of `Metadata` for a forbidden topic carried its id, and that an id gave its name. So any user could tell which topics exist. The refusal now has no id, and the id of a forbidden topic is unknown.

**Cost.** None.

**Tests.** `only_its_own_user_or_an_administrator_can_change_a_group` and `a_vendor_writes_and_reads_only_its_own_topics` in `cli/tests/operate/doors/`.
