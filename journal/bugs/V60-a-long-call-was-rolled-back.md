# A call of over three minutes was rolled back

**Found by** an independent check of P43. The fix for V10 caused it.

**Cause.** Every port ended a connection whose peer had left its window shut for three minutes. A worker reads nothing during a call of the job's code.

**Fix.** Only ports that strangers can reach do so. The cluster's own have keepalive alone.

**Test.** `only_a_stranger_loses_its_connection_for_not_reading`, in the runtime.
