# Metrics of clients, and running as process 1

## The problem

A utility's trial found that none of the 37 metrics told of producers, consumers, queries or tables. As process 1, `weir machine` ignored `SIGTERM` for three minutes. A certificate had one name, so `verify-full` failed through a service.

## From a process to its supervisor

The supervisor serves `/metrics`, and had no way to ask a broker or a ledger node anything.

| option | verdict |
| --- | --- |
| A port for each process | More ports to open, secure and scrape |
| With the session's beat, through the voters | The figures would be missing just when there is no quorum |
| A file in the process's folder | A write each second, which a full disk refuses |
| A page in the supervisor's memory, as for redirections | Chosen. The process writes it once a second if it has changed. A scrape waits for nobody, and a paused process leaves its last figures |

These were weighed, and only the last was built. Consumers' lag and tables' sizes come from the catalog, at most every ten seconds.
A series that begins with its first error has no rate yet, so the commonest errors start at 0.

## Process 1

A handler for `SIGTERM` in `weir machine` would have missed three things: the other commands, the moment in a rolling restart when the program replaces itself, and orphans. When a ledger node dies, its query processes fall to process 1, and stay as zombies unless it waits for them.
The supervisor cannot wait for any child without taking those that it waits for by name. So process 1 starts the same command line as a child, and only passes signals on and collects orphans.

## More names

The names lie in the authority's folder, so `issue` and `renew` keep them, and `cluster.toml` is unchanged. The console asks its certificate whether a `Host` is its own, which needs no second list.
The example in `docs/containers.md` has not been run with Docker. The test uses a namespace of process ids.
