# A restore that was killed used up the final backup

**Found by** an independent test of the operator's tools.

**How it showed.** `weir restore` was killed just after its claim. Run again, it jumped and took other ports, so a waiting producer never got through.

**Cause.** The claim of an unfinished restore looked like that of a cluster that has run.

**Fix.** The file `restore.unfinished` holds a random number. With the file's time of birth it names the *attempt*, which is part of each claim. Nothing starts from a folder with that file, so a restore may pass over its own attempt's claims.
A copy of the unfinished folder is another attempt.

| option | why not |
| --- | --- |
| Claim last | A kill after the claim and before the folder is finished remains |
| Know a claim by its mark | A local restore draws new ports each time, and a finished one has the same mark |

**Cost.** A restore that fails after its claim leaves the folder with that one file. Whoever deletes it gets a jump.

**Test.** `a_restore_that_is_killed_after_its_claim_leaves_the_final_backup_to_its_next_run`, in `cli/tests/operate/numbers.rs`.
