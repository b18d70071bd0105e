# Two seeds of the story in which features meet

**Found by** an independent run of 400 new seeds of `meeting`, at `2c403a07`.

**Seed 7100032: "a consumer of `north` has skipped or repeated records".** The consumer had read eight records at offsets 0 to 7, and then got the same eight at 8 to 15. The topic had been made again, and so went on at 8. That is how [a late batch came back in a recreated topic](a-late-batch-came-back-in-a-recreated-topic.md), which another seed had found too.
We matched the two by this symptom, and did not trace the request. The seed passes now, but any change to the system draws its faults anew, so that proves little. The test of that fix forces the order.

**Seed 7102095: "`theft` has stopped".** A storm filled one disk, the room for input fell to nothing for a moment, and a job that kept 1 MiB was stopped for good. We first took this for a gap in the model, and let any job stop after a full disk. **That was wrong:** a stop lifts the job's hold, so its input then expires, and stopping a job that does not grow frees nothing.
An independent test of added jobs showed the same on real processes. A job now stops for want of room only if it grows or holds input, and resumes by itself. The model is again as strict as it was: no job within its budget may be found stopped.
