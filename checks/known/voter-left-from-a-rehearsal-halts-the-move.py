#!/usr/bin/env python3
"""Promises: P123 ("a machine that was restored apart from the others is turned away"; runbook: "restore it again"). V3 remains for voters.
Steps: a move is rehearsed with --jump on three new machines. In the real restore the third is overlooked, and starts with the rehearsal's
folder. The cluster says that its metadata has gone backwards, and stays so after that machine is emptied and restored.
The control empties it in time. --five uses five voters.
Cause (read, not proved): V3's `Catalog::check_seen` can tell a branch only once the restored catalog has its number. Until then
`Visitor::handle` (crates/foundation/meta/src/server/mod.rs) hands the rehearsal's messages to the boot gate."""
from lib_machines import *

old = Machines("old", [1], "--workers", "1", "--partitions", "1", "--interval", "500ms", "--job", sql_job()).found()
old.send(range(100))
old.weir("backup", "--to", place := TMP + "/backup", "--final")
old.stop()
new = Machines("new", [2, 3, 4] + [5, 6] * ("--five" in sys.argv), "--from", place, "--workers", "1").found("restore", "--from", place, "--jump")
new.send(range(1000, 1010))
new.stop()

def restore(name):
    shutil.rmtree(f"{new.dir}/{name}")
    assert "no offset or epoch jumps" in new.on(name, "restore", "--from", place).said

def serves(when):
    sentence = lambda: new.weir("status", check=False).stdout.splitlines()[0]
    does = until(lambda: not sentence().startswith("Nothing can") and new.sql("SELECT records FROM total") == "100", 20)
    print(f"{when}: {sentence()} All records: {bool(does)}")
    return does

for name in new.names if CONTROL else new.names[:-1]:
    restore(name)
for name in new.names:
    new.start(name)
new.use(2)
if serves("at first"):
    verdict(False, "the moved cluster serves")
new.stop(last := new.names[-1])
restore(last)
new.start(last)
if not (is_mended := serves("once it is restored again")):
    new.stop()
    for name in new.names:
        new.start(name)
    serves("after a restart of all")
verdict(not is_mended, "the moved cluster " + ("serves" if is_mended else "stays halted after the overlooked machine was restored"))
