# D25: on a crowded computer, a slow machine was found only after 27 s

**How it showed.** P53 broke in `promises/check run slow --seed 15` on `d977899`, at a load average of 240 to 310 on 32 cores. The machine that led the job was stopped for 200 ms of every 204.
It became a suspect after 27 s, and a reading waited 31 s, where 22 are allowed. The same seed had held on `114dce1`, at about half that load.

**Cause.** Not proved. The judge's limit for pings rises while other machines are short of processor time too, and may then lie above 200 ms.

**Fix.** Not yet tried.

**Test.** None yet.
