# Rights by topic and table

## The problem

In a trial as a utility's platform team, the head-end vendor's login wrote a price of 1 for the next 79 years, and an analyst read every bill. Neither name was in any log.

## The design

A grant is a right with a pattern. `Rights::allow` kept its meaning of "for everything", so a place that we overlooked refuses a limited user and leaks nothing.
`Visitor::admit` is the one check by name, and it also writes the log's lines, so nothing can be allowed without a record.

| where | option | why, or why not |
| --- | --- | --- |
| ledger | Hide forbidden tables from the planner | The error would be "no such table", and `pg_dump -t` needs the whole catalog |
| ledger | Check the names in a statement | Temporary views, `COPY` and subqueries each need their own walk |
| ledger | **Check in the node, when a query asks for a relation's files** | Every plan passes there. A query that needs no rows, such as `WHERE false`, is not refused |
| cache of answers | Key it by the user | It was already. But `weir user add --replace` narrows a name's rights, and a named epoch's answer lasts. **So the rights are in the key** |
| log | Refuse a whole request | A consumer of two topics would lose both. **Each topic gets its own error** |
| console | Judge queries there, and go on with the machine's certificate | That is a second check. **The console logs in to the ledger as the user** |
| console | Filter the status | A failed view's error can quote a value, and so can any job's. **Those routes need the whole right** |

A failed view's error could have reached a reader without the right, since it was raised before any file was asked for. The scan now asks the node first.

## Where it meets other features

| it meets | what happens |
| --- | --- |
| a name that is dropped, renamed or used again | A right is a pattern of names, judged at each use with the names of the epoch that is read. It stores no identity |
| a backup or a restore | Users lie in `users.toml`, which `--credentials` carries over |
| a rolling upgrade | A file without patterns is written as before. 0.3.0 refuses one with patterns, and keeps its former users |
| a relay between zones | The client's own broker judges, before the relay |
| a user who is changed or removed | Its connections end within a second, as before |

Rights are not in the simulator's story, whose clusters have no credentials. [checks/meeting](../checks/meeting/README.md) draws them among faults and restores on real processes, and `cli/tests/operate/doors/rights.rs` tries them with kcat, psql, `pg_dump` and the console.
