# An import with another build of `weir` gave a usage error

**How it showed.** A tester deployed another build of `weir` as the billing job, and imported a file with the first. It said "unexpected argument '--options'". Nothing was changed.

**Cause.** Any program but its own was taken for a job that calls `weir::main_with_import`.

**Fix.** It asks the program what it is, and says to import with the one that was deployed.

**Test.** `an_import_with_another_weir_than_the_jobs_says_so` in `cli/tests/operate/upgrade.rs`.

**Cost.** None.

**Attack.** The test failed on the old program. The advice works, and so does an import in parts by an identical copy of the program.
