#!/usr/bin/env python3
"""Once a backup with --keep has been updated after `weir raise-version`, the former release refuses all of it, also the moments that it has
written itself. So the manual's steps, which continue the same backup, take away the only way back that there is after the raise.

Promise: CHANGELOG.md, "Going back": after the raise there is no way back "except to restore a backup from before that step" with the old
release. backups.md, for `is at version`: "Use the release that wrote it". mistakes.md: each kept moment can be restored with --at.
Steps: a cluster of 2c403a07 (set WEIR_2C403A07) is backed up with --keep, upgraded as in changing.md, "Upgrading Weir", and backed up again
to the same place. The old `weir` then restores the first moment. With --control the backup is not updated after the raise.
Cause: crates/operations/backup/src/point.rs opens the newest moment, and checks its version, before it looks for that of --at. The old program
cannot be changed, so a fix is to leave the earlier moments where it can read them, or to have `weir backup` and the manual say to copy them first."""
from lib_clients import *
from lib_jobs import *

RELEASED, PLACE = former_release(), TMP + "/backup"
install(RELEASED)
c = start(counting("t"), machines=3)
send(c, "t", 100)
c.weir("backup", "--to", PLACE, "--keep", "1s:1day")
moment = run("restore", "--from", PLACE, "--list", program=NEW).stdout.split()[0]
install(NEW)
c.weir("restart")
c.weir("backup", "--to", PLACE)
c.weir("raise-version")
updated = CONTROL or c.weir("backup", "--to", PLACE, check=False).returncode == 0
c.weir("down")
install(RELEASED)
old, done = restore(PLACE, "--at", moment, "--machines", "1")
verdict(done.returncode != 0, said(done) if done.returncode else f"the old release has restored {until(lambda: old.sql('SELECT n FROM t_count'), 30)} records")
