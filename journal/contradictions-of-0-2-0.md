# Where the documents of 0.2.0 contradicted each other

An independent reading of all promises found 13 places. The stronger page was to win, unless no system could keep it.

| | the two claims | outcome |
| --- | --- | --- |
| 1 | Lag counts from the acknowledgement, or from when a record was due | The stronger, which the auditor and `weir bench` have always measured. The condition that a checkpoint takes under an interval is gone too |
| 2 | Three copies, or sometimes two | Three machines cannot both hold three copies and commit with one of them away, and the brief demands the commits. A suspect that holds up writes counts as away, or one slow disk would set the lag. From four zones on it is always three. The README says so now |
| 3 | A delayed commit never undoes a later one, or can on an open cluster | A client that waits for no answer gives a broker nothing to order its connections by ([A8](bugs/A8-offset-goes-back.md)). The log's page links to the exceptions |
| 4 | Retries add nothing, or may after lost sequence numbers | That takes the loss of every replica, and an operator who accepts it. A broker then cannot tell a retry from a new batch, and dropping a new one would be worse. It is listed with the other effects of accepting a loss |
| 5 | The job never skips, or does after some losses | A Kafka that has lost records, kept its groups and deleted the last batch looks like one that lost nothing ([A35](bugs/A35-restore-of-kafka.md)). Both pages say so |
| 6 | A long operator quarantines nobody, or does | [Fixed](bugs/S14-blame-followed-a-blocking-key.md) |
| 7 | A starved worker is found in 5 s, or late or never | Fixed for workers, in the same change |
| 8 | The log goes on without its bucket, or recoding and retention wait | [Fixed](bugs/S15-a-copy-held-up-recoding-and-retention.md) |
| 9 | A tenth of the disks is reserved, or queries leave a twentieth | [Fixed](bugs/S8-sorts-shut-out-producers.md) |
| 10 | An upgrade keeps the job running, or pauses it | A lone voter cannot restart without a pause. Three voters in one zone could, one machine at a time, but a restart goes by zones. That was not changed, and the steps now name the condition |
| 11 | Clients work at their defaults, or are refused | Without idempotence a retry counts twice, so that refusal guards exactness and stays. The page of clients names it |
| 12 | A view is exact, or may be an error or lack records | Where PostgreSQL gives an error, so does the view. It lacks records only after a `--drop` that names them. The README says so |
| 13 | The checker's list cites pages for things that they do not say | The checks are as strict as before. Those lines now say that they go beyond the manual |
