#!/usr/bin/env python3
"""Promise (docs/sql-jobs.md): a view may use Flink's spellings.
Steps: a view calls `split_index` with an empty separator, `unix_timestamp` of a text with an offset, and `regexp` on two lines.
The expected values follow the definitions of Flink and Java. No Flink was run.
Control: the separator is a space, the text has no offset, and there is one line.
Cause: see journal/bugs/flinks-spellings-were-only-approximated.md."""
from lib_sqljobs import *

c = sql_cluster("""CREATE SOURCE s (separator TEXT, moment TEXT, lines TEXT) WITH (topic = 's');
CREATE MATERIALIZED VIEW v AS SELECT split_index('a b', separator, 1) AS part, unix_timestamp(moment) AS seconds, regexp(lines, 'a.*b') AS matches FROM s;""")
record = dict(separator=" ", moment="1970-01-02 00:00:00", lines="a b") if CONTROL else dict(separator="", moment="1970-01-02 00:00:00+01", lines="a\nb")
produce(c.kafka, "s", [(1, record)])
c.covered("s", 1)
got, expected = answer(c, "SELECT part, seconds, matches FROM v"), "b|86400|" + ("t" if CONTROL else "f")
verdict(got != expected, f"the view has {got}, and Flink's definitions give {expected}")
