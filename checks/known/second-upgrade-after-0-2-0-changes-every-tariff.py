#!/usr/bin/env python3
"""T5 is still there in *later* upgrades, for values of 0.2.0 that have not been written since. Needs OLD_CASES=<cases.rs built with 0.2.0>.

Promises: P61. The changelog only says to change no type "in the upgrade that brings the rebuilt job".
Steps: 0.2.0 saves 100 contracts `(Iban, Tariff)`. The job is upgraded to its rebuilt, unchanged self, and commits. A second upgrade adds a first
variant. It is accepted, and every `Day` tariff is committed as `Free`. With --control the contracts are written between the two upgrades.
Cause: only a seal guards what lies behind the IBAN, and only values that are written get one. Those without are still accepted."""
from lib_cases import *

job = start("contracts", path=os.environ["OLD_CASES"])
assert commits(job, [0])
job.cluster.weir("upgrade", "--job", program())
assert not CONTROL or commits(job, [0])
changed = shutil.copy(program(), TMP + "/changed")
with open(changed, "ab") as file:
    file.write(b"!")
done = subprocess.run(["timeout", "25", WEIR, "upgrade", "--job", changed, "--dir", job.cluster.dir], env=job.cluster.env, capture_output=True, text=True)
print(done.stdout.strip()[-60:], done.stderr.strip()[:300])
commits(job, [0], 10)
print(job.sentence()[:300])
tariffs = job.sql("SELECT words, count(*) FROM latest GROUP BY 1")
verdict(tariffs != "Day|100", f"100 `Day` tariffs are now {tariffs}")
