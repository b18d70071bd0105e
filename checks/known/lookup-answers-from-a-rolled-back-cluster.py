#!/usr/bin/env python3
"""A rolled-back cluster answers `weir lookup` from its old checkpoint while its database is still being asked (here it takes 2 s to answer).
--control: the lookups begin once the cluster has closed."""
from lib_rollbacks import *
import threading
pg = Postgres()
c = Cluster("--machines", "1", "--workers", "1", "--partitions", "1", "--interval", "500ms", "--connections", write("conn.toml", pg.toml))
look = lambda: subprocess.run(["timeout", "8", lib.WEIR, "lookup", "aggregate", "1", "--dir", c.dir], capture_output=True, text=True)
time.sleep(2); c.weir("down"); sh("cp -a c image"); c.weir("up"); time.sleep(4); newest = look(); assert newest.returncode == 0, newest; c.weir("down"); roll_back("c", "image")
answers, stop = [], False
def ask():
    while not stop:
        if (it := look()).returncode == 0: answers.append(it.stdout + it.stderr)
        time.sleep(.1)
if "--fast" not in sys.argv: pause([pg.process.pid]); threading.Timer(2.5, resume, [[pg.process.pid]]).start()
asking = threading.Thread(target=ask)
if not CONTROL: asking.start()
timed(c, 20, "up"); is_closed = until(lambda: closed(c), 20)
if CONTROL: asking.start()
time.sleep(2); stop = True; asking.join(); assert is_closed
verdict(bool(answers), f"before: {newest.stdout + newest.stderr!r}; after: {answers[:1]}")
