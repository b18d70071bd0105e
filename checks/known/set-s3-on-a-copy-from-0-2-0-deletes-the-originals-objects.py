#!/usr/bin/env python3
"""Promises: P124, P86, P21, and s3.md: `weir set s3` refuses "a prefix that a restored or copied cluster, or its original, has written to".
Steps: a cluster of 0.2.0 is backed up, and then upgraded, with `weir raise-version`. The backup is restored with this release under another
prefix, and its version is raised too. That copy is then moved as s3.md says (copy the objects, `weir set`), to the original's prefix. That
is accepted, and the copy deletes the live original's objects, with acknowledged records. The control takes the backup after the upgrade.
Cause (read): `Extents::inherit_objects` (crates/foundation/catalog/src/extents/objects.rs) notes no foreign ids at version 1, nor does
raising the version. `sign_of_another` then passes any folder that has one object of the present incarnation. WEIR_020 names 0.2.0's `weir`."""
from lib_outside import *

def deliver(items):
    sender = Sender(c, {"enable.idempotence": True})
    for item in items:
        sender.send("movements", item, {"item": str(item), "change": 1})
    sender.flush()
    assert not sender.failed
    c.covered("movements", items.stop)

readable = lambda: len(subprocess.run(["timeout", "8", "kcat", "-b", c.kafka, "-C", "-t", "movements", "-e", "-q", "-u"], capture_output=True).stdout.splitlines())
s3, new, lib.WEIR = S3(), lib.WEIR, os.environ["WEIR_020"]
c = Cluster("--machines", "1", "--workers", "1", "--interval", "1s", "--job", lib.job("weir-stock"), "--connections", write("home.toml", s3.toml(prefix="home")))
c.weir("set", "recode_interval", "2s")
deliver(range(1000))
c.weir("backup", "--to", TMP + "/backup")
c.weir("down")
lib.WEIR = new
c.weir("up")
c.weir("raise-version")
if CONTROL:
    c.weir("backup", "--to", TMP + "/backup")
copy = restored(TMP + "/backup", "--connections", write("trial.toml", s3.toml(prefix="trial")))
for cluster in c, copy:
    cluster.weir("upgrade", "--job", lib.job("weir-stock"), check=False)
copy.weir("raise-version")
deliver(range(1000, 2000))
time.sleep(75)  # The log moves to the bucket.
assert readable() == 2000

copy.weir("set", "interval", "1h")
time.sleep(2)
subprocess.run(["cp", "-a", s3.bucket + "/trial/.", s3.bucket + "/home"])
done = copy.weir("set", "s3.prefix", "home", "--timeout", "1s", check=False)
print("weir set:", done.stdout, done.stderr)
assert "`s3.prefix` is home" in done.stdout + done.stderr or "another incarnation" in done.stderr
copy.weir("set", "interval", "1s")
time.sleep(15)
copy.weir("down")
c.weir("down")
for path in glob.glob(s3.bucket + "/home/weir-*/*"):  # The operator clears the copy's objects away.
    if not path[-16:].startswith("8000"):
        os.remove(path)
subprocess.run(["timeout", "--foreground", "8", WEIR, "up", "--dir", c.dir], stdout=subprocess.DEVNULL)
goes_on, records = commits(c, 8), readable()
print("the original's status:", sentence(c))
verdict(records < 2000 or not goes_on, f"the original's job {'goes on' if goes_on else 'has stopped'}, and {records} of its 2000 records can be read")
