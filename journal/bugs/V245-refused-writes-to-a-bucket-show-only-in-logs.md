# V245: without a job, a bucket that refuses only writes is not shown (open)

**Found by** the project itself, as what the fix of V231 left.

**How it shows.** A cluster without workers has a bucket that refuses each `PUT`. After 13 refusals the status said "All is well". The log stays on the stores, so nothing is lost.

**Cause.** Without a job, the status learns of the bucket only from a trial read.

**Why it is open.** No fix was tried. V231 has the options: a trial write would let a copy of the cluster touch the bucket, and a report from the brokers needs a new command or message. The release's formats were frozen by then.

**Test.** `checks/known/refused-writes-to-a-bucket-show-only-in-logs.py` is expected to fail.
