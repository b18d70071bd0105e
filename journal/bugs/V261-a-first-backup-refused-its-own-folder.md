# A first backup refused its own folder (open)

**Found by** the simulator: seed 45000521 of the story `backups`, one of 840.

**How it shows.** Writes to a new folder fail three times, and its computer loses power. The backup then says that the folder "holds other files", and names one of its own pieces.

**Likely cause,** by reading `make_own` in `backup/src/pass.rs`. The label's write failed after it had become visible, so a later pass trusted it. The power cut then kept a piece and lost the label.

**No fix was tried.** A pass could sync the folder before it trusts a label that has no backup beside it.

**Test.** `a_first_backup_goes_on_in_its_folder_after_write_errors_and_a_power_cut` is expected to fail.
