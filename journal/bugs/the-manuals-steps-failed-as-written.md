# Four of the manual's steps failed as written

**Found by** an independent test that followed the manual as an operator would, with its own accounts and the documented firewall, at `2c403a07`.

## Going back lost what was sent meanwhile

No step stopped the producers. `resend.py` ended once it had seen each partition's end, so what the original acknowledged after that was in no bill, and `weir verify` found nothing wrong.

A sentence alone would not do, since one overlooked producer loses records in silence. Weir already has a command that guarantees that nothing more is acknowledged, so the first step is now `weir backup --final`. The program also compares the original's ends before and after, fails if they have moved, and prints the offsets from which to go on. It names the cause of a refusal, which a `sys.exit` inside a callback had hidden, and it no longer hangs without a login.

## A restore as root left a machine that could not start

Every other step on a machine is typed as root. The restore succeeded, and its files were root's alone. systemd mends a state directory only if its top folder has the wrong owner.

| considered | why not |
| --- | --- |
| Refuse root | The backup may be readable only by root |
| Become the folder's owner at the start | The same, and the record of earlier restores would be another user's |
| **Give the files to the folder's owner at the end** | |

`weir format` had the same fault, and does the same. The walk follows no link except to a folder that the owner has already, and leaves out files with a second name.

While there, we found that a restore emptied `programs/`, `store/` and `meta/` in a folder that held no machine, and so could delete somebody's own files. It now refuses such a folder.

## The documented firewall stopped closing a month

The console asked a ledger node through its PostgreSQL port, which the manual opens only to readers. So `weir epoch keep --tables`, `weir table` and the console's SQL failed on every machine without a node.

| considered | why not |
| --- | --- |
| Open the port to the cluster in the manual | Firewalls that were built from the old page would stay broken, and nothing would say why |
| Have commands choose a machine with a node | The page and the metrics are served by any machine |
| Pass the whole HTTP request on | It would arrive with the first machine's certificate, and so a reader's query would run with all rights |
| **Reach the node through its own machine's console** | One function changes, and the node still demands the user's login |

`console/api/ledger.rs` upgrades an HTTP connection, for the cluster's own machines only. A console of the release before lacks the path, and is reached as before. It costs one more handshake for each query from the console.

## Securing ruined a file that was saved as UTF-16

`weir credentials create` appended UTF-8 to it. `text::append` now writes in the file's own encoding and line endings. No other command appends to a user's file.

**Tests.** `cli/tests/operate/manual.rs` has those of the last three. The page's program was run by hand, as it stands, against open and secured clusters.

## What a second test found in the same steps

Another independent test found two more faults in the page's program. It read only as many partitions as the moment had, and so left out those that a topic had gained. It now refuses that. And it copied each partition by itself, so an older value of a primary key could arrive last, and win.

A client cannot ask the log for its order across partitions. The program now merges the partitions by their timestamps, and waits for the acknowledgement whenever a key, or the lack of one, turns up in another partition. Waiting at every change of partition would be right in more cases, but would take days for an hour of the billing job's readings. The page says which case is left.

The same test found that the release before cannot restore its own moments once the backup has been updated after `weir raise-version`, since it opens the newest point first. That program cannot be changed, and hiding the newer points from it would have it prune their pieces. The new release restores such a moment at its old cluster version, from which the usual way back works, and the manual now says so.
