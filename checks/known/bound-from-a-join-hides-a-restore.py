#!/usr/bin/env python3
"""Promise (docs/ledger.md, "After a restore"): a reader of lost epochs gets 72000 from its next query of `_changes` or `rejects`.
Steps: a reader has seen rows that a restore then takes back. It asks for what came after its epoch, which it gives by a join.
Control: it gives the epoch as a constant.
Cause: services/sql/src/source/table.rs tries only the conditions that reach the table's scan against the lost epochs."""
from lib_ledger import *

c = Ledger("""CREATE SOURCE sales (id BIGINT) WITH (topic = 'sales');
CREATE MATERIALIZED VIEW counts AS SELECT id, count(*) AS n FROM sales GROUP BY id;""")
some = [(1, {"id": 1}), (1, {"id": "no number"})]
c.send("sales", some)
c.weir("backup", "--to", f"{TMP}/backup")
c.next_epochs()
c.send("sales", some)
last = c.sql("SELECT max(epoch) FROM epochs")
c.weir("down")
c.dir = f"{TMP}/restored"
c.weir("restore", "--from", f"{TMP}/backup", "--machines", "1", "--drill")
c.look()
c.next_epochs()
assert c.sql("SELECT count(*) FROM rejects") == "1"
bound = f"WHERE epoch > {last}" if CONTROL else f"JOIN unnest(ARRAY[{last}]) seen (last) ON epoch > last"
answers = {table: ask(c.connect(), f"SELECT epoch FROM {table} {bound}") for table in ("counts_changes", "rejects")}
assert all(it.startswith("72000") for it in answers.values() if isinstance(it, str)), answers
silent = [table for table, it in answers.items() if not isinstance(it, str)]
verdict(silent, f"`{bound}` goes on from a lost epoch without an error in {silent}")
