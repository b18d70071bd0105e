# Half a request held up everybody's flush

**How it showed.** 2,000 light connections each left half a request in their sockets. Another client, which wrote one record at a time, then waited for a median of 302 and 308 ms in two runs.
With whole requests it waited for 200 and 199 ms.

**Cause.** A connection kept its turn in a [round](../small-requests.md) while it waited for the rest, for up to 2 ms for each 32 connections. A flush waits for the round's end.

**Fix.** A connection gives up its turn as soon as it has to wait for a request. The same runs then gave 203 and 199 ms.

**Test.** None. The simulator delivers only whole frames, and a test on real sockets would have to be timed.
