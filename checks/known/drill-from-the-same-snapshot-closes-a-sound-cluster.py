#!/usr/bin/env python3
"""`live` was reincarnated from a snapshot. A drill reincarnates the same snapshot, and so writes to the same bucket. `live` restarts.
s3.md: "To go back to the original instead, stop the copy for good, and delete the objects that it has written." It stays closed.
The job's program is that of 0.2.0, whose flags do not say where the drill's objects begin. --control upgrades it."""
from lib_rollbacks import *
from lib_upgrades import NEW, OLD, install, upgrade_weir
s3 = S3(); objects = lambda: set(glob.glob(s3.bucket + "/job/*/*"))
install(OLD)
c = Cluster("--machines", "1", "--workers", "1", "--partitions", "1", "--interval", "500ms", "--connections", write("conn.toml", s3.toml()))
upgrade_weir(c)
if CONTROL: c.weir("upgrade", "--job", NEW)
offer(c); c.weir("down"); sh("cp -a c live; cp -a c drill"); live, drill = blank("live"), blank("drill")
live.weir("reincarnate"); live.weir("up"); live.look(); assert offer(live)[0] and commits(live, 30); live.weir("down"); own = objects()
drill.weir("reincarnate"); drill.weir("up"); drill.look(); assert commits(drill, 30); time.sleep(10); drill.weir("down"); foreign = objects() - own
timed(live, 20, "up"); time.sleep(3)
for it in foreign: os.remove(it)
live.weir("down"); timed(live, 20, "up")
offset, _ = offer(live, t=20)
verdict(offset is None, f"offset {offset}. {sentence(live)}")
