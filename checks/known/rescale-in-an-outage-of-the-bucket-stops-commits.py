#!/usr/bin/env python3
"""Promise (docs/s3.md): commits continue during an outage of the bucket.
Steps: billing runs under load, with its state in a bucket, which goes away. The job commits, and is then rescaled from two workers to three.
Control: it is not rescaled.
Cause: the new generation has to read its keys from the bucket, and the command does not ask whether that answers."""
from lib_clients import *

s3 = S3()
c = Cluster("--machines", "3", "--workers", "2", "--interval", "1s", "--connections", s3.connections("p"))
Child([WEIR, "load", "--dir", c.dir, "--meters", "200000", "--seconds", "300", "--patience", "5m"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
assert until(lambda: sum(os.path.getsize(it) > 125_000 for it in s3.objects("p")) > 20, 60), "too little went to the bucket"
s3.weir()
epoch = lambda: c.status()["epoch"]
goes_on = lambda: until(lambda first=epoch(): epoch() >= first + 5, 30)
assert goes_on()
if not CONTROL:
    Child([WEIR, "rescale", "--workers", "3", "--dir", c.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(5)
verdict(not goes_on(), sentence(c))
