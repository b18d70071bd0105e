#!/usr/bin/env python3
"""Promise: N26 and sql-jobs.md: a view has the ledger's functions, except those for arrays and for building JSON. Also in 0.2.0.
Steps: `weir explain` (or `upgrade`) of a view with count(extra), where `extra` is JSONB. In the control it is TEXT.
Cause (not traced): the error names the internal function "stored" of crates/services/dialect/src/held.rs."""
from lib_upgrades import *

text = f"CREATE SOURCE s (extra {'TEXT' if CONTROL else 'JSONB'}) WITH (topic = 's'); CREATE MATERIALIZED VIEW v AS SELECT count(extra) AS n FROM s;"
done = subprocess.run([NEW, "explain", sql_file(text)], capture_output=True, text=True)
verdict(done.returncode != 0, done.stderr.strip() or "accepted")
