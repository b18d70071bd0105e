#!/usr/bin/env python3
"""T7 is still there for an id that checks its form as it is read. 0.2.0 has it too.

Promises: P93, B1, repeats.md's new "Ids are compared whole with `==`" and state.md's "Equal keys are one key, however they are written".
Steps: the id is a UUID as text, whose `Eq`, `Ord`, `Hash` and `token` all overlook case, and whose `try_from` takes only UUIDs. 100 payments are
sent, and sent again in capitals. They count 200 times. With --control the same type takes any text, and they count 100 times.
Cause: `has_one_spelling` in state/src/shape/spelling.rs takes a look-alike that is refused (`Some(Err)`) as passed. The one hint that the type
accepts is in lower case, so the type is trusted. The journal's "Left" comes near, but here every look-alike was refused, which Weir can see."""
from lib_cases import *

job = start("unchecked-id" if CONTROL else "checked-id")
for spell in (str.lower, str.upper):
    assert job.is_committed((key, {"key": key, "id": spell(f"abcdef00-0000-4000-8000-{key:012x}")}) for key in range(100))
total = int(job.sql("SELECT sum(number) FROM latest"))
verdict(total != 100, f"100 payments, each sent twice with equal ids, count {total} times")
