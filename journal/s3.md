# S3: an object is an extent with no copies

## The problem

Snapshots had to go to a bucket. Writing is easy, and deleting is not. Other systems have lost state by deleting a file
between its upload and its checkpoint, by reusing a name, or through a collector that had been replaced. We could not
rely on conditional writes, which not every server has, nor on clocks.

## The options

Only the last was built, so there are no figures for the others.

| option | why not |
| --- | --- |
| Delete what is unlisted and older than a grace period | A worker can be paused for longer than any period |
| Name objects by generation and epoch, and delete what older ones wrote and the manifest lacks | A merge writes an object many epochs before a checkpoint names it, and an import has no generation. Each needs a rule of its own |
| A queue of deletions in the catalog | An upload can land after its deletion, so the bucket must be listed anyway |
| **The catalog names each object, and counts who needs it** | Chosen |

The catalog already did that for extents: a session *holds* one, a checkpoint *references* it, and one with neither is
gone for ever. An object is such an extent, with no copies and a bit set in its id. That took one command and one
query. Checkpoints, imports and staged parts needed no new rule.

A sweep lists the bucket, and asks which ids were allocated and are gone. That answer cannot become false, so a
replaced coordinator may act on it at any time. A checkpoint that names a gone object is refused, as it always was.

It costs a command before each upload, where the store has one after, and an entry in the catalog for each object.
Archives write 4 MB at a time, which would be 37,000 objects for 150 GB, all listed in every checkpoint. To a bucket they
write 16 MB, so a merge or an import buffers four times as much.

## Smaller decisions

- **The store's format of blocks is reused.** S3's checksums cover whole objects, and most reads are of 4 KiB.
- **The folder is a hash of the cluster's id**, since the id is the secret that places keys.
- **Uploads are signed with their hash**, so that the server can refuse damage while we still have the bytes. Hashing
  would hold up heartbeats, so requests run on two threads of their own.
- **Retries are ours**, and the library's are off. Ours run in the simulator, never give up, and show in `weir status`.
- **Only the code of a server's error is shown.** Its text can quote the request, with a session token in it.
- **The id says where the bytes lie.** So moving to a bucket needed no migration. Moving back would, and is refused.
- **The tests' server is s3s-fs, as a program.** moto keeps objects in memory, so it cannot be killed. As a library,
  s3s-fs could not be sent `SIGKILL`, and might have changed the features that DataFusion is built with.

## Numbers

One run: five machines on one computer at a load average near 80, s3s-fs behind a counting proxy, 5 workers, `kelvane`
with 100,000 meters for 130 s, and 5 days of history. Every bill was right.

| | |
| --- | --- |
| the import | 830 MB in 74 PUTs |
| 14 checkpoints | 174 PUTs, 932 GETs with a median of 4 KiB, 2 LISTs, 2 bulk deletes |
| a checkpoint, from barrier to commit | 0.21 to 0.57 s, but for the empty first |
| the bucket, every 10 s | 830 to 872 MB, and 74 to 182 objects. It fell at each sweep |

GETs outnumber PUTs five to one, at about 60 for each 100,000 readings. We did not measure CPU, or a far server.

## Testing

The simulator's bucket refuses, loses replies, flips bits, and carries out requests up to 30 s after their sender has
died. A watcher demands that all that the latest checkpoint needs is there. 250 seeds of the whole system's storm pass
with it, and catch three planted bugs: a sweep that ignores holds, a read that skips checksums, and a checkpoint that
references no state (`cargo test --release -p weir-simulation --test traps bucket`). `crates/cli/tests/s3.rs` kills
real workers, the coordinator and the server.

## What went wrong

- The story of missing objects first removed them, and so failed the watcher, rightly. Now the bucket keeps them and
  denies that it has them. The watcher and the story's demands are unchanged.
- The real test waits almost a minute for the last garbage to go. We blamed the sweep, which rested ten times as long as
  it had run, and made it rest by the pages that it listed. That is simpler and stays, but sweeps took about 10 ms. The
  wait matches the minute for which the session of a killed import keeps its holds, counted from the voters' restart.

## What a review found

Each fault was shown by a failing test before it was mended. None was found in the sweep, in late requests or in reads.

- **A session token could reach `weir status` and the logs.** We cut a refusal's text at its first `<`, and a proxy may
  answer in JSON or plain text. Now only the HTTP status of such a refusal is shown.
- **`AWS_ENDPOINT_URL_S3` overrode `endpoint`.** A machine with that variable would have sent state to another server.
- **Nothing noticed a bucket that was newer than the catalog.** Stores show when the voters have gone back, but with
  outside Kafka and PostgreSQL they are empty. Names would then be used again. The LIST before each recovery now takes
  the 1,000 objects after the manifest, and the job waits if one was never allocated. That costs two queries. It is a
  net and not a promise: the sweep goes on, and takes such an object once the catalog has counted past its id.
- **The story of spoiled objects only ever reached the manifest**, since it spoils them all. Another now spares the
  manifest, and really removes the rest. It passed at once.

## Requests in one run

Billing, with 5 workers, 100,000 meters of `kelvane`, 5 days of history and 10 s checkpoints, made **12 PUTs and 67 GETs a
checkpoint**, merges included, in one run of 14 checkpoints. Late records decide the bill. The GETs should grow with the meters, to about 2,500 a checkpoint for 4 million (an
estimate), and far more under `backfill`. A process has at most 32 under way, and there is no cache on disk.
