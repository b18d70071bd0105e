# A machine of 0.3.0 deleted without asking

**Found by** an independent test of backups and restores, from reading `2c403a07`.

**How it showed.** During an upgrade from 0.3.0, the new `weir set retention` promises to change nothing without `--delete`. If it reached a machine that had not restarted yet, the records were deleted at once.

**Cause.** The machine makes that check, and the command left its field `delete` out unless it was true, so that old machines would accept the request.

**Fix.** For the three settings that can delete, the command always sends the field. A machine of 0.3.0 refuses it, and the command says why.

**Cost.** Those settings cannot be made longer either through such a machine, except with the old `weir`.

**Test.** `checks/rolling` tries it on the real 0.3.0, before the restart.
