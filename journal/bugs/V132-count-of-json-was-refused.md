# V132: a view could not count a column of JSON

**Found by** an independent test of upgrades. 0.2.0 has it too.

**Cause.** The binder turned the value into text before counting it, with a kernel that a stored plan cannot name.

**Fix.** It counts whether the value is `NULL`, which needs no kernel.

**Test.** `counting_json_needs_nothing_of_its_value`, which failed before.
