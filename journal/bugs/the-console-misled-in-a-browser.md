# The console misled in a browser

**Found by** an independent test of the console in Chromium, at `2c403a07`.

| how it showed | cause | fix |
| --- | --- | --- |
| Without a quorum, the page said that there is no added job | An unknown list and an empty one look alike | It says that they are not known |
| It showed old topics and groups as current for 14 s, and then blamed its own machine | The machine waited 15 s for the voters, as it does for a command, and the page gives up after 8 | The machine gives up after 5 s. The first overview without a quorum clears both sections |
| A failing job could be scrolled out of sight | Jobs were listed by age | Those in trouble come first, and the sentence at the top names them |
| No added job's tables were listed | The first query asked for the schema `public` | It lists every job's schema, and each job's name is a link to its tables |
| A topic's newest records lacked the last 6 s | The link used the ends that the page had drawn | It asks again. That answer is shared for 1 s, where it was 2 |
| The link to a large binary reject showed nothing | In hexadecimal, its one row passed the limit of 1 MiB | It shows the first 100,000 characters |
| Ctrl+Enter twice ran a query twice | A statement that is given while another runs comes next | Not if it is the same statement |

**Cost.** With many viewers, a machine may list the topics twice as often.

**Tests.** They are in `cli/tests/operate/console/sql_job.rs`, and run in Chromium.
