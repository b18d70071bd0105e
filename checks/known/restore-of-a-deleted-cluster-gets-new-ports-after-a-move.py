#!/usr/bin/env python3
"""Promise: backups.md: a restore takes the original's client ports if they are free and "its folder is deleted". It worked in 0.2.0.
Steps: a pilot is moved by a final backup, and its closed folder is kept. The new cluster is backed up, deleted and restored. It gets new
ports, so waiting clients never find it. The control deletes the pilot's folder too.
Cause (read): `anchors::is_deleted` (crates/operations/cluster/src/local/anchors.rs) also counts a forerunner that has been replaced."""
from lib_outside import *

pilot = Cluster("--machines", "1", "--workers", "1", "--partitions", "2", "--interval", "1s")
pilot.weir("backup", "--to", TMP + "/final", "--final")
pilot.weir("down")
moved = restored(TMP + "/final", name="moved")
moved.weir("backup", "--to", TMP + "/backup")
moved.weir("down")
for cluster in [moved] + [pilot] * CONTROL:
    shutil.rmtree(cluster.dir)
new = restored(TMP + "/backup", name="moved")
verdict(new.kafka != moved.kafka, f"the deleted cluster had {moved.kafka}, and the restored one has {new.kafka}")
