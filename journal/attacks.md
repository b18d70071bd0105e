# Attacking a secured cluster

The code was read by somebody who had not written it, and a secured cluster of one machine was attacked with a small client of its
own. Every figure is of a single run, on a computer that was busy with other work.

| attack | what happened | now |
| --- | --- | --- |
| A reader sends one Produce request of 30 MB, with five million empty entries | It was decoded before its right was checked. The broker went from 22 MB to 1.3 GB, and took 18 s | Decoding reads at most 512 KiB that is not records or text: 53 MB, and 0.2 s |
| A reader commits offsets for 2,000 groups, with notes of 4 KiB | The voter went from 22 to 314 MB in 15 s. Five times as many groups were allowed | Offsets and notes may take 16 MiB in all: 110 MB |
| A voter starts from a `cluster.toml` that has lost `[security]` | It tried to listen beyond loopback, in plain text. Only the supervisor checked, and only once | Each process that reads the file checks |
| A slip of the keyboard on the `id`'s line | The error quoted the line | It names the line and the field |
| A stranger floods a voter with TLS greetings | Commits took up to 1.5 s instead of 0.05 s. None failed | Left, and documented |
| An administrator rehearses an upgrade to a shell script | The script ran | That is what an upgrade is. Documented |

Checking the right before decoding would have stopped only readers, and not producers. Walking the frame first would have needed a second parser
for each request. So the library's decoder is given a buffer that seems to end early.

Groups' room is summed only when a commit adds to it, so a consumer that merely moves on pays nothing. One reader can still take the room from others.

These led nowhere: `COPY` and files as tables in the SQL box, and looking for the `id` in the API's answers. Reading found no way past a login, and no markup built from data.
