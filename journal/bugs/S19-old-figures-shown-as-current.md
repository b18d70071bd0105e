# The console showed old figures as current

**Found by** an independent test of the console in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| A killed machine stayed "up" while text was selected. Links lost the focus | Each section was replaced whole, or else not at all | Only the nodes that differ are changed. The focus follows a link whose row moves |
| A hung machine's page said "All is well" for 10 s | Only a request's failure, after 8 s, marked the page as old | Each overview has a time at which it ceases to be current. That also covers a hidden tab |
| Its query never ended | Only the machine had a limit | The page has one too, of 26 s |
| Numbers broke across lines | `overflow-wrap: anywhere` let columns shrink to one letter | Numbers never wrap, and other words only if they are longer than a column may be |
| An unknown rate showed as 0 | The report has 0 until a worker has reported twice, and while none runs | It says so, and the page shows a dash |

A shorter limit on the request would have failed without a quorum, where an answer takes 4 s.

**Cost.** The page turns grey for a moment whenever an answer takes 1.5 s longer than the one before. A selection is lost where its own text changes.

**Tests.** `cli/tests/operate/console/currency.rs`, on a secured cluster, and `numbers_stay_on_one_line`. `outside.rs` there covers the page with Apache Kafka, PostgreSQL and S3.
