# A new local cluster could take the ports of one that had been moved

Tests of real processes failed now and then with "Address already in use": once in a quiet run of all tests, and three times in a run beside many other clusters.

We first suspected the probe for free ports, whose socket a child process may hold for a moment. That was changed, and the failures went on.
Two of the three were in tests that rename a cluster's folder. A claim on ports is a link to the folder, so it lapsed, and any new cluster could take the ports while the moved one was down. Whichever of the two started second then failed.

`weir up` now claims again those of its ports that nobody has. No test shows the race by itself.
