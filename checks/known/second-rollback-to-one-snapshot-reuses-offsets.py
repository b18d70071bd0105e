#!/usr/bin/env python3
"""Whole computers with a bucket are rolled back, closed, and reincarnated, and `weir take-over` is run. Later they are rolled back to the same snapshot again.
The bucket is newer, and the job says so, but the cluster stays open. Its program is that of 0.2.0, whose flags do not tell of the take-over. --control upgrades it."""
from lib_rollbacks import *
from lib_upgrades import NEW, OLD, install, upgrade_weir
s3 = S3()
install(OLD)
c = Cluster("--machines", "1", "--workers", "1", "--partitions", "1", "--interval", "500ms", "--connections", write("conn.toml", s3.toml()))
upgrade_weir(c)
if CONTROL: c.weir("upgrade", "--job", NEW)
offer(c); time.sleep(2); c.weir("down"); sh(f"cp -a c image; cp -a {s3.bucket} objects")
c.weir("up"); first, _ = offer(c, v="first"); assert first; time.sleep(3); c.weir("down")
roll_back("c", "image"); timed(c, 20, "up"); assert until(lambda: closed(c), 20); c.weir("down")
sh(f"cp -a objects/. {s3.bucket}"); c.weir("reincarnate"); c.weir("up"); assert commits(c, 30)
c.weir("take-over")
time.sleep(10); c.weir("down")
roll_back("c", "image"); timed(c, 20, "up")
assert until(lambda: "newer" in c.weir("status", check=False).stdout, 40), sentence(c)
time.sleep(5); second, _ = offer(c, v="second", t=15)
verdict(second == first, f"'first' was acknowledged at {first}, 'second' at {second}. {sentence(c)}")
