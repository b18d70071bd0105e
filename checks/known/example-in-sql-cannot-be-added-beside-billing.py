#!/usr/bin/env python3
"""Expectation: the example of `weir new --sql` can be added to a cluster that runs the billing job (docs/several-jobs.md).
Steps: just that.
Control: the example's topic `prices` gets another name.
Cause: both read a topic `prices`, and billing lets producers repeat records there."""
from lib_jobs import *

c = Cluster("--machines", "1", "--interval", "500ms")
subprocess.run([WEIR, "new", "--sql", "shop"], cwd=TMP, check=True, capture_output=True)
example = open(TMP + "/shop.sql").read()
done = add(c, "shop", example.replace("'prices'", "'shop_prices'") if CONTROL else example, check=False)
verdict(done.returncode != 0, said(done))
