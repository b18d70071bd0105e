# A first backup refused its own folder

**Found by** the simulator: seed 45000521 of the story `backups`, one of 840.

**How it shows.** Writes to a new folder fail three times, and its computer loses power. The backup then says that the folder "holds other files", and names one of its own pieces.

**Likely cause,** by reading `make_own` in `backup/src/pass.rs`. The label's write failed after it had become visible, so a later pass trusted it. The power cut then kept a piece and lost the label.

**Fix.** A pass that finds a label with no backup beside it first writes and deletes an empty file, which syncs the folder. To write the label again would change its time of birth, by which a place is told from its copies.

**Test.** The seed stopped failing when schedules moved, with the bug still there. So `a_first_backup_goes_on_in_its_folder_after_write_errors_and_a_power_cut` now also starts 60 backups for each seed on disks that give errors, and cuts their power. It catches the bug when that is planted.
