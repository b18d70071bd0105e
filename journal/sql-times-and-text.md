# Dates, times and text in SQL

**The problem.** DataFusion's functions have PostgreSQL's names and other meanings. `to_char(t, 'YYYY-MM-DD')` gave the
pattern itself, so all days fell into one group. `AT TIME ZONE 'Europe/Berlin'` did not shift the time. `SIMILAR TO
'%dup%'` matched none of 12,074 rows. None of them was an error.

**The choice.** Each function is now Weir's own, a plain function of one row. Where PostgreSQL follows a rule, we wrote
the rule. Where it guesses, we take a subset and refuse the rest. That is most of its parsing: of dates, of intervals,
and of templates for numbers. The subset of the last is one regular expression and 30 lines that fill it in.

**How we knew.** Each signature was called with random arguments, from grammars for patterns, templates and constants,
and compared with PostgreSQL 15: 500 calls each, then 5,000, then 10,000. Arithmetic, `extract`, `date_trunc`, templates for numbers
and all of text agreed at the first run. Every mistake was in reading text, or in a zone, apart from one in `to_char`:

| we thought | PostgreSQL |
| --- | --- |
| `00:00 am-8` is eight hours west | takes `am-8` for a POSIX zone, eight hours *east*. A wrong answer, now refused |
| `12:00:60.5` is out of range | gives `12:01:00.5` |
| `to_date` rejects day `00` | takes it for the first. Now refused as not supported |
| `FMOF` is `+00` | gives `+0` |

## Zones

`chrono-tz` was already among our dependencies, but has the rules of 2025b. `jiff` has those of 2026f, and follows a zone's
last rule to the year 9999. We took `jiff`, with its database built in: if each machine read its own files, two nodes
could give two answers.

Over all zones, 2% of calls differed from Debian's PostgreSQL. Nearly all were before 1970, where one build of the database
merges zones such as Vaduz and Zurich and the other does not. There is no one answer, so named zones are refused before
1970. Seventeen names still differed, against a server with 2025b. Fourteen differ only from 2026 on, as one expects of
newer rules, and three are Tijuana in the 1970s. So the tests use zones whose rules have long been still.

## Case and order

`upper('ü')` is `Ü` in most PostgreSQL databases, and `ü` in one with the locale C, which the tests' server has. Either
choice would be a silent difference for somebody: `ILIKE '%müller%'` finds `MÜLLER` or it does not. So we refuse exactly
those calls on which locales disagree. The price is that a query can fail on one row's data. Order cannot be refused
like that, since nearly any two words depend on it. It is by bytes, and the documents say so.

## Regular expressions

The `regex` crate takes time in proportion to the text and the pattern, which a hostile reader cannot blow up. But it prefers
the first alternative, and PostgreSQL the longest match. Whether there *is* a match is the same in both, so `~` takes any
pattern that we can translate. To extract or replace, a pattern must be a row of repeated single characters, for which
the two provably agree (`has_choices` in `text/regex_syntax.rs`). Patterns are translated construct by construct and
never passed through: `\b` is a word's edge to one and a backspace to the other.

## Price

A function measures its result before it makes it, and one whose time is a product of two lengths checks the product
first. We first planned these as a budget for a whole batch of rows. That would have needed state in every call, and
refused honest queries on long texts, so the check is for one row. Stopping a long query is the ledger node's work.
