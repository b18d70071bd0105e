-- Queries on which an engine may well differ from PostgreSQL, one a line, over the tables of queries.rs.
-- Weir must give the same answer or fail where PostgreSQL fails. It may refuse only those that say so.

-- Operators bind as in PostgreSQL
SELECT -2 ^ 2, 2 ^ 3 ^ 2, 2 * 3 ^ 2, - - 2, -2 % 3, 7 / 2 * 2, 7 - 2 - 1
SELECT 1 + 2 || 'a', 'a' || 1 + 2, 'a' || 2 * 3
SELECT 'a' || 'b' = 'ab', 'a' || 'b' LIKE 'a' || '%', 'ab' ~ 'a' || 'c'
SELECT 1 | 2 & 4, 1 << 2 + 1, 5 # 1 | 2, 1 & 3 << 1, 1 + 2 & 2
SELECT ~ 1 + 2, @ -3 + 1, |/ 16 + 9 -- refused
SELECT NOT 1 = 2, NOT true AND false, NOT NULL IS NULL, NOT 1 IN (1), NOT 'a' LIKE 'b'
SELECT 1 = 1 IS TRUE, 1 < NULL IS NULL, NULL IS NULL IS NULL, true = false IS FALSE
SELECT 1 IS DISTINCT FROM 2 AND false, 1 IS NOT DISTINCT FROM 2 OR true
SELECT true IS DISTINCT FROM 1 = 2
SELECT id FROM a WHERE k IS DISTINCT FROM 1 AND id > 3
SELECT id FROM a WHERE k IS NOT DISTINCT FROM 1 OR id = 3
SELECT 1 < 2 = true
SELECT 1 = 1 = true
SELECT true = 1 BETWEEN 0 AND 2, false = 1 IN (2), false = 'a' LIKE 'b'
SELECT 2 BETWEEN 1 AND 3 AND false, 2 BETWEEN 1 AND 1 + 2, 2 NOT BETWEEN 3 AND 1
SELECT 2 BETWEEN 1 AND 3 = true
SELECT 'a' LIKE 'a' = true, 'a' LIKE 'b' IS FALSE
SELECT 2 BETWEEN SYMMETRIC 3 AND 1 -- refused
SELECT -1::text
SELECT -2147483648, -9223372036854775808, 2147483648, 9223372036854775808
SELECT -2147483648 - 1
SELECT -(2147483648) - 1
SELECT -2147483648::int
SELECT - 32768::smallint
SELECT 1e3, 1.e1, .5, 5., 1E-2, 00012, 1.50e1
SELECT 1_000
SELECT 0x10
SELECT 1a
SELECT 2^-2
SELECT 1L
SELECT 2--1
SELECT 2*-1, 2<-1, 2>=-1, 2<>-1, 2/-1, 2+-1
SELECT 5 %-2
SELECT 1 != 2, 1 /* a /* nested */ comment */ + 1
SELECT 1 == 1
SELECT 1 <=> 1
SELECT true XOR false
SELECT 5 DIV 2
SELECT t + interval '1 hour' AT TIME ZONE 'UTC' FROM a
SELECT t AT TIME ZONE 'Europe/Berlin' + interval '1 hour' FROM a
SELECT t AT TIME ZONE 'Europe/Berlin' AT TIME ZONE 'UTC' FROM a
SELECT t AT TIME ZONE 'Europe/' || 'Berlin' FROM a
SELECT t AT TIME ZONE 'UTC'::text FROM a
SELECT t AT TIME ZONE interval '-08:00' FROM a
SELECT 'a' COLLATE "C" < 'B'
SELECT k ISNULL, k NOTNULL FROM a -- refused
SELECT b IS TRUE, b IS NOT TRUE, b IS FALSE, b IS NOT FALSE, b IS UNKNOWN, b IS NOT UNKNOWN FROM a
SELECT k IS TRUE FROM a

-- Constants and names
SELECT 'it''s', E'a\nb\\c\'d', $$a'b$$, $x$a$$b$x$, 'a\nb'
SELECT E'\x41\101\u20ac\U0001F600\q\b\f'
SELECT E'\xc3\xa4' -- refused
SELECT E'\303\244' -- refused
SELECT E'\xe4'
SELECT U&'d\0061t\+000061' -- refused
SELECT N'a  ' -- refused
SELECT B'101' -- refused
SELECT X'1F' -- refused
SELECT 'a' 'b'
SELECT "a"
SELECT 1 AS "A", 2 AS A, 3 "select", 4 AS from
SELECT ID, A.Id, "id" FROM A
SELECT "ID" FROM a
SELECT a FROM a -- refused
SELECT public.a.id FROM public.a
SELECT public.a.id, public.a.* FROM a
SELECT pg_catalog.a.id FROM a
SELECT public.a.id FROM a AS a
SELECT (SELECT public.a.id FROM b AS a LIMIT 1) FROM a
WITH a AS (SELECT 1 AS id) SELECT public.a.id FROM a
SELECT x.id FROM a AS x (k, id)
SELECT a.id FROM a AS x
SELECT id FROM a, c
SELECT * FROM a, a
SELECT * FROM (SELECT 1 AS x, 2 AS x) q
SELECT x FROM (SELECT 1 AS x, 2 AS x) q
SELECT id, id, k AS id FROM a
SELECT FROM a -- refused
SELECT 1, FROM a
SELECT date '2027-01-31', time '12:00', timestamp '2027-01-31 12:00+05', timestamp with time zone '2027-01-31 12:00+05'
SELECT interval '1' day, interval '90' minute, interval '-1' year, interval '1 day 2 hours'
SELECT interval '1.5' hour -- refused
SELECT interval '1 day 2 hours' day -- refused
SELECT interval '1 2:03' day to minute -- refused
SELECT interval '1.234' second(1) -- refused
SELECT '1'::interval day -- refused
SELECT '1 day 2 hours'::interval day -- refused
SELECT interval 1 day
SELECT interval '1 day' * 2 + interval '1 hour', interval '1' day * 2, - interval '1 day'
SELECT t::timestamp(0), t::timestamptz(3), t::time(0) FROM a -- refused
SELECT t::timetz FROM a -- refused
SELECT s::varchar(2), s::varchar FROM a
SELECT 'a'::char(3) || 'b', 'abc'::char -- refused
SELECT 'a '::char(2) = 'a' -- refused
SELECT 1.5::float(10), 0.1::float(24)::float8, 0.1::float(25), 0.1::real, 0.1::double precision
SELECT 1234.567::numeric(5), 1234.567::decimal(6,2), 1234.567::dec(8,4), 1254::numeric(5,-2)
SELECT 1234.567::numeric(5,2)
SELECT int4(1.5) -- refused
SELECT int '1', bool 't', numeric '1.50', date(timestamp '2027-01-31 12:00')
SELECT 1::int8::bool
SELECT 1::bool, true::int, true::text, 'yes'::bool, ' OFF '::bool
SELECT TRY_CAST('a' AS int)
SELECT NULL, NULL + 1, NULL || 'a', NULL::int IS NULL, NULL AND false, NULL OR true
SELECT '1' + 1, '1.5' * 2.0, '1' || 1, '2' > 10, '2' > '10'
SELECT '1.5' + 1
SELECT '1' + '1'
SELECT s + 1 FROM a
SELECT id FROM a WHERE s = 1
SELECT id FROM a WHERE k = '1'
SELECT id FROM a WHERE k = '1.0'
SELECT id FROM a WHERE k = 1.0 OR k < 0.5
SELECT id FROM a WHERE n = 1.500000 OR n > 9.995
SELECT id FROM a WHERE t >= '2027-01-01' AND t < date '2027-06-01'
SELECT id FROM a WHERE k
SELECT id FROM a WHERE 't'
SELECT id FROM a WHERE NULL
SELECT 1 || 2
SELECT true || 'a', 1.50 || '', t || '' FROM a

-- Special syntax of functions
SELECT substring(s FROM 2), substring(s FOR 2), substring(s FROM 0 FOR 2), substring(s, 2, 1), substr(s, 2) FROM a
SELECT substring(s FROM k::int FOR 2) FROM a
SELECT substring(s FROM k) FROM a
SELECT substring('abc123' FROM '[0-9]+'), substring('abc123' FROM '2'), substr('abc123', '2')
SELECT substring('abc123' FOR '2')
SELECT substring('foobar' FROM '%#"o_b#"%' FOR '#') -- refused
SELECT substring('abc', '1', '2') -- refused
SELECT trim(' a '), trim(BOTH 'x' FROM 'xax'), trim(LEADING 'x' FROM 'xax'), trim(TRAILING 'x' FROM 'xax'), trim('x' FROM 'xax')
SELECT trim(LEADING FROM ' a ') -- refused
SELECT trim(LEADING ' a ')
SELECT trim('xax', 'x')
SELECT position('b' IN 'abc'), strpos('abc', 'b'), overlay('abcdef' PLACING 'XY' FROM 2 FOR 3), overlay('abc' PLACING 'X' FROM 2)
SELECT position('b', 'abc')
SELECT position('b' || 'c' IN 'a' || 'bc')
SELECT extract(YEAR FROM t), extract('month' FROM t), extract(epoch FROM t), extract(doy FROM t), extract(isoyear FROM t), extract(milliseconds FROM t) FROM a
SELECT extract(years FROM t), extract(mon FROM t), extract(microseconds FROM t), extract(millennium FROM t) FROM a
SELECT extract(dayofweek FROM t) FROM a
SELECT extract(isoweek FROM t) FROM a
SELECT extract(year FROM '2027-01-31')
SELECT date_trunc('day', '2027-01-31 12:00')
SELECT date_trunc('month', date '2027-01-31'), to_char(date '2027-01-31', 'TZ'), age(date '2027-01-31', date '2000-02-29')
SELECT date '2027-01-31' + '1'
SELECT date '2027-01-31' - '2027-01-01', t - '2027-01-01', t + '1 day' FROM a
SELECT t - '1 day' FROM a
SELECT time '12:00' + '1 hour'
SELECT date '2027-01-31' + k FROM a
SELECT interval '1 day' * k, interval '1 hour' * n, interval '1 mon' / 7 FROM a
SELECT make_interval(days => 3), make_interval(1, 2), make_interval(secs => 1.5, hours => 2), make_interval()
SELECT make_date(year => 2027, day => 1, month => 2) -- refused
SELECT to_char(k, '990'), to_char(n, 'FM990.0'), to_char(1::smallint, '9'), to_char(time '13:00', 'HH12 AM') FROM a
SELECT (date '2027-01-01', date '2027-02-01') OVERLAPS (date '2027-01-15', date '2027-03-01') -- refused
SELECT s LIKE 'a%', s NOT LIKE '_', s ILIKE 'A%', s NOT ILIKE 'A%', s SIMILAR TO '(a|b)%', s NOT SIMILAR TO 'a' FROM a
SELECT 'a%' LIKE 'a#%' ESCAPE '#', 'a\' LIKE 'a\' ESCAPE '', 'a%' SIMILAR TO 'a#%' ESCAPE '#'
SELECT s LIKE ANY (ARRAY['a%', 'b%']), s NOT LIKE ALL (ARRAY['a%', 'b%']) FROM a -- refused
SELECT k LIKE '1%' FROM a
SELECT concat(k, n, f, s, b, t), concat_ws('-', k, NULL, s), format('%s|%L', b, n) FROM a
SELECT ceil(n), ceiling(k), floor(-n), round(k), round(f), round(k, 1), trunc(k) FROM a
SELECT round(f, 2) FROM a
SELECT ceil(n, 1) FROM a
SELECT coalesce(k, n), coalesce(n, f), coalesce(NULL, s, 'x'), coalesce(n, 0), nullif(k, 1.0), nullif(n, 1), nullif(k, f) FROM a
SELECT coalesce(s, 1) FROM a
SELECT coalesce(k, 1 / (k - k)) FROM a WHERE k IS NOT NULL
SELECT greatest(k, n, NULL), least(s, 'b'), greatest(f, 0), least(n, 1.5), greatest(1.0, 1.00), least(1.00, 1.0) FROM a
SELECT CASE k WHEN 1 THEN 'one' WHEN NULL THEN 'null' END, CASE WHEN b THEN 1 WHEN NOT b THEN 2.50 ELSE n END FROM a
SELECT CASE WHEN k = 0 THEN NULL ELSE 10 / k END, CASE WHEN k <> 0 THEN 10 / k + 10 / k END, CASE WHEN k <> 0 THEN 10 / k END FROM a
SELECT CASE WHEN b THEN true ELSE false END, CASE WHEN b THEN false WHEN k = 1 THEN true END FROM a
SELECT CASE '1' WHEN 1 THEN 1 END
SELECT id FROM a WHERE k <> 0 AND 10 / k > 1
SELECT 10 / k FROM a WHERE k <> 0
SELECT x FROM (SELECT 10 / k AS x FROM a WHERE k <> 0) q WHERE x > 1
SELECT 10 / k FROM a
SELECT lower(DISTINCT s) FROM a
SELECT lower(s) FILTER (WHERE b) FROM a
SELECT lower(s) OVER () FROM a
SELECT pg_catalog.lower('A'), "lower"('A'), LOWER('A')
SELECT public.lower('A')

-- NULL in lists and rows
SELECT k IN (1, NULL), k NOT IN (1, NULL), k IN (1, 2.0, 2.5), k NOT IN (1, 2, 3, 4, 5, 6), n IN (1.5, 1, 0), f IN (0, 'NaN') FROM a
SELECT k IN (1, 2) AND k IN (3, 4), k IN (1, 2) AND k NOT IN (1, 2), k NOT IN (1, 2) OR k NOT IN (3, 4) FROM a
SELECT id FROM a WHERE NOT (k IN (1, 2, 5, 6) AND k IN (3, 4, 7, 8))
SELECT id FROM a WHERE k IN (1, 2, 3, 4) AND k NOT IN (2, NULL, 7, 8)
SELECT k = k, k <> k, k * 0, k - k, k % 1, b OR NOT b, b AND NOT b, f = f, f * 0, s LIKE '%' FROM a
SELECT k = 1 AND k = 2, k = 1 AND k <> 2, k >= 1 AND k <= 1, k > 1 AND k > 2, k = 1 OR k <> 1 FROM a
SELECT id FROM a WHERE (k = 1 AND k = 2) IS NULL
SELECT k = ANY (ARRAY[1, NULL]), k <> ALL (ARRAY[1, 2]), k > ANY (ARRAY[1.5, 2]) FROM a
SELECT s = ANY ('{a,"b", NULL}') FROM a
SELECT k = ANY ('{1, 2}'::bigint[]), k <> ALL (('{1,NULL}')::int[]), k = ANY (ARRAY['1', '2']::int2[]), k > ALL ('{}'), k = ANY (NULL) FROM a
SELECT 'x, "y"' = ANY ('{ "x, \"y\"" , b c }'), 'b c' = ANY ('{ b c }'), 'null' = ANY ('{"null"}'), 'null' = ANY ('{null}'), '' = ANY ('{""}')
SELECT 2 = ANY ('{1.5}'::numeric[]::int[]), 2 = ANY (ARRAY[1.5]::int[]), 1.5 = ANY ('{1.50}')
SELECT 1 = ANY ('{1,}')
SELECT 1 = ANY ('{1.5}')
SELECT 'a' = ANY ('{a"b"}')
SELECT (k, s) = (1, 'a'), (k, s) <> (1, 'a'), (k, s) < (1, 'b'), (k, s) >= (1, NULL), (k, s) IN ((1, 'a'), (2, NULL)) FROM a
SELECT (k, s) IS NULL, (k, s) IS NOT NULL FROM a -- refused
SELECT (k, s) IS DISTINCT FROM (1, NULL) FROM a -- refused
SELECT count(DISTINCT (k, s)) FROM a -- refused

-- Subqueries
SELECT id FROM a WHERE k IN (SELECT k FROM c)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM c)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM c WHERE k IS NOT NULL)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM e)
SELECT id FROM a WHERE NOT (k IN (SELECT k FROM c))
SELECT id FROM a WHERE k NOT IN (SELECT k FROM c) OR id = 1
SELECT id FROM a WHERE (k IN (SELECT k FROM c)) IS NULL
SELECT id FROM a WHERE 7 NOT IN (SELECT k FROM c)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM c WHERE c.s = a.s)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM c WHERE c.id > a.id)
SELECT id FROM a WHERE (k, s) IN (SELECT k, s FROM c)
SELECT id FROM a WHERE (k, s) NOT IN (SELECT k, s FROM c)
SELECT id, (k, s) IN (SELECT k, s FROM c), (k, s) IN (SELECT k, s FROM c WHERE k IS NOT NULL AND s IS NOT NULL) FROM a
SELECT id, (k, s) NOT IN (SELECT k, s FROM c WHERE c.k <> a.id), (1, NULL::text) IN (SELECT k, s FROM c) FROM a
SELECT count(*) FROM generate_series(1, 300000) i WHERE (i, i + 1) IN (SELECT j * 2, j * 2 + 1 FROM generate_series(1, 300000) j)
SELECT id, k IN (SELECT k FROM c), k NOT IN (SELECT k FROM e) FROM a
SELECT id FROM a WHERE n IN (SELECT n FROM c)
SELECT id FROM a WHERE k IN (SELECT n FROM c)
SELECT id FROM a WHERE k IN (SELECT k FROM c ORDER BY id LIMIT 2)
SELECT id FROM a WHERE k IN (SELECT k FROM c WHERE c.s = a.s ORDER BY id LIMIT 1)
SELECT id FROM a WHERE k IN (SELECT count(*) FROM c WHERE c.k = a.k)
SELECT id, k > ALL (SELECT k FROM c), k <= ANY (SELECT k FROM c), k = ALL (SELECT k FROM e), k <> SOME (SELECT k FROM c) FROM a
SELECT id FROM a WHERE k >= ALL (SELECT k FROM c WHERE c.s = a.s)
SELECT id, EXISTS (SELECT 1 FROM c WHERE c.k = a.k), NOT EXISTS (SELECT 1 FROM c WHERE c.k > a.k) FROM a
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM c WHERE c.k = a.k)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.k = a.k LIMIT 0)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.k = a.k OFFSET 1)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.k = a.k HAVING count(*) > 1)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.k > a.k GROUP BY s HAVING count(*) > 1)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.k = a.k OR c.s = a.s)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.k = a.k UNION ALL SELECT 1 FROM c WHERE c.s = a.s)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c LEFT JOIN e ON e.k = a.k WHERE c.id = a.id)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE EXISTS (SELECT 1 FROM c d WHERE d.k = a.k AND d.id = c.id))
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM (SELECT row_number() OVER (ORDER BY id) AS r FROM c WHERE c.k = a.k) q WHERE r = 2)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM a WHERE a.k = 100)
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM c WHERE a.b)
SELECT id, (SELECT count(*) FROM c WHERE c.k = a.k), (SELECT sum(n) FROM c WHERE c.k = a.k) FROM a
SELECT id, (SELECT count(*) + 1 FROM c WHERE c.k = a.k), (SELECT coalesce(max(n), 0) FROM c WHERE c.k = a.k) FROM a
SELECT id, (SELECT count(*) FROM c WHERE c.k = a.k HAVING count(*) > 1), (SELECT count(*) FROM c WHERE c.k = a.k HAVING count(*) < 2) FROM a
SELECT id, (SELECT count(*) FROM c WHERE c.k = a.k GROUP BY c.k) FROM a
SELECT id, (SELECT count(*) FROM c WHERE c.k < a.k) FROM a
SELECT id, (SELECT count(*) FROM c WHERE c.n = a.n), (SELECT count(*) FROM c WHERE c.k / 2 = a.k) FROM a
SELECT id, (SELECT count(*) FROM c WHERE c.k IS NOT DISTINCT FROM a.k) FROM a
SELECT id, (SELECT count(*) FROM c WHERE c.k = a.k AND a.b) FROM a
SELECT id, (SELECT max(c.id) + a.id FROM c WHERE c.k = a.k) FROM a
SELECT id, (SELECT sum(c.id * a.id) FROM c) FROM a
SELECT id, (SELECT s FROM c WHERE c.id = a.id) FROM a
SELECT id, (SELECT s FROM c WHERE c.k = a.k) FROM a
SELECT id, (SELECT s FROM c WHERE c.k = a.k ORDER BY id DESC LIMIT 1) FROM a
SELECT id, (SELECT a.k + 1), (SELECT 1 WHERE a.b) FROM a
SELECT (SELECT sum(a.k)) FROM a -- refused
SELECT (SELECT k FROM e), (SELECT 1 FROM e) IS NULL, coalesce((SELECT id FROM e), 5), (SELECT count(*) FROM e)
SELECT (SELECT k FROM c)
SELECT (SELECT id, k FROM c LIMIT 1)
SELECT id FROM a WHERE (SELECT count(*) FROM c WHERE c.k = a.k) = 0
SELECT k, (SELECT count(*) FROM c WHERE c.k = a.k) FROM a GROUP BY k
SELECT k FROM a GROUP BY k HAVING count(*) > (SELECT count(*) FROM c WHERE c.k = a.k)
SELECT id FROM a ORDER BY (SELECT count(*) FROM c WHERE c.k = a.k), id
SELECT sum((SELECT count(*) FROM c WHERE c.k = a.k)) FROM a
SELECT a.id, q.* FROM a, LATERAL (SELECT count(*) FROM c WHERE c.k = a.k) q
SELECT a.id, q.* FROM a LEFT JOIN LATERAL (SELECT id, 1 FROM c WHERE c.k = a.k ORDER BY id LIMIT 1) q ON true

-- Joins
SELECT * FROM a JOIN c USING (k)
SELECT * FROM a LEFT JOIN c USING (k, s)
SELECT k, a.k, c.k FROM a RIGHT JOIN c USING (k)
SELECT n, a.n, c.n FROM a FULL JOIN c USING (n)
SELECT n FROM a JOIN c USING (n)
SELECT n FROM a RIGHT JOIN c USING (n)
SELECT * FROM a NATURAL JOIN c
SELECT * FROM (SELECT 1 AS x) p NATURAL FULL JOIN (SELECT 2 AS y) q
SELECT id FROM a FULL JOIN c USING (id) FULL JOIN e USING (id) WHERE id > 2
SELECT c.* FROM a JOIN c USING (k)
SELECT a.id, c.id FROM a LEFT JOIN c ON a.k = c.k AND a.b
SELECT a.id, c.id FROM a LEFT JOIN c ON a.k = c.k WHERE c.s IS DISTINCT FROM 'a'
SELECT a.id, c.id FROM a LEFT JOIN c ON a.k = c.k WHERE coalesce(c.s, 'x') = 'x'
SELECT a.id, c.id FROM a LEFT JOIN c ON a.k = c.k WHERE concat(c.s, 'x') = 'x'
SELECT a.id, c.id FROM a LEFT JOIN c ON a.k = c.k WHERE (c.id > 2) IS NOT TRUE
SELECT a.id, c.id FROM a LEFT JOIN c ON a.k = c.k WHERE NOT (c.id IS NOT NULL)
SELECT a.id, c.id FROM a LEFT JOIN c ON a.k = c.k WHERE NOT (c.id > 2 AND a.id > 5)
SELECT a.id, c.id FROM a FULL JOIN c ON a.k = c.k AND a.id < c.id
SELECT a.id, c.id FROM a LEFT JOIN c ON false
SELECT a.id, e.id, one FROM a LEFT JOIN (SELECT id, 1 AS one FROM e) e ON true
SELECT a.id, c.id FROM a JOIN c ON a.k IS NOT DISTINCT FROM c.k AND a.s = c.s
SELECT a.id, c.id FROM a, c WHERE a.k IS NOT DISTINCT FROM c.k
SELECT a.id, c.id, d.id FROM a JOIN c ON a.k IS NOT DISTINCT FROM c.k JOIN c d ON d.s = c.s
SELECT a.id, x.id FROM a JOIN a x ON a.f = x.f
SELECT a.id, c.id FROM a JOIN c ON a.f = c.n
SELECT a.id FROM a JOIN c
SELECT a.id, c.id, d.id FROM a LEFT JOIN (c JOIN c d ON c.k = d.id) ON a.k = c.k
SELECT a.id, c.id, d.id FROM a LEFT JOIN c JOIN c d ON c.k = d.id ON a.k = c.k -- refused
SELECT a.id, c.id, d.id FROM a, c RIGHT JOIN c d ON c.k = d.id
SELECT a.id, c.id, d.id FROM e a CROSS JOIN c RIGHT JOIN c d ON c.k = d.id
SELECT 1 FROM a, c JOIN c d ON a.id = d.id
SELECT count(*) FROM a LEFT JOIN c ON a.k = c.k
SELECT a.id FROM a LEFT JOIN c ON a.k = c.k AND c.id IN (SELECT id FROM a WHERE b)

-- Groups
SELECT count(*), count(k), sum(k), avg(n), min(s), bool_and(k > 0), string_agg(s, ',') FROM e
SELECT k, count(*) FROM e GROUP BY k
SELECT 1 FROM a GROUP BY ()
SELECT 1 FROM e HAVING true
SELECT count(*) FROM a HAVING false
SELECT 'x', count(*) FROM e GROUP BY 1
SELECT count(*) FROM a GROUP BY 'x'
SELECT count(*) FROM a GROUP BY 1
SELECT k / 2 AS k, count(*) FROM a GROUP BY k
SELECT k / 2 AS half, count(*) FROM a GROUP BY half
SELECT k / 2 AS half FROM a GROUP BY half + 1
SELECT k / 2 + 1, count(*) FROM a GROUP BY a.k / 2
SELECT k + 1.0 FROM a GROUP BY k + 1.00
SELECT k, count(*) FROM a GROUP BY (1), k, k
SELECT k, s, count(*) FROM a GROUP BY (k, s)
SELECT s FROM a GROUP BY k
SELECT k, count(*) AS total FROM a GROUP BY k HAVING total > 1
SELECT k AS x FROM a WHERE x = 1
SELECT k FROM a GROUP BY ALL
SELECT k FROM a WHERE count(*) > 1
SELECT sum(count(*)) FROM a
SELECT f + 0, count(*) FROM a GROUP BY f
SELECT count(*) FROM a GROUP BY CASE WHEN b THEN 1.0 ELSE 1.00 END
SELECT count(*) FROM a GROUP BY CASE WHEN b THEN interval '1 day' ELSE interval '24 hours' END
SELECT k, s, grouping(k), grouping(s, k), count(*) FROM a GROUP BY CUBE (k, s)
SELECT k, count(*) FROM e GROUP BY ROLLUP (k)
SELECT k, count(*) FROM a WHERE false GROUP BY ROLLUP (k)
SELECT k, count(*) FROM a GROUP BY GROUPING SETS ((k), (k), (), ())
SELECT b, k, s, count(*) FROM a GROUP BY b, ROLLUP ((k, s))
SELECT k, count(*) FROM a GROUP BY k, ROLLUP (k)
SELECT k, count(*) FROM a GROUP BY DISTINCT ROLLUP (k), ROLLUP (k) -- refused
SELECT id, count(*) FROM a GROUP BY ROLLUP (id) HAVING id IS NULL
SELECT * FROM (SELECT k, count(*) FROM a GROUP BY ROLLUP (k)) q WHERE k > 0
SELECT n * 1.5, coalesce(s, 'all'), sum(k), count(DISTINCT k) FROM a GROUP BY ROLLUP (1, s)
SELECT f + 0, count(*) FROM a GROUP BY ROLLUP (f)
SELECT count(DISTINCT k), sum(DISTINCT k), avg(DISTINCT n), count(DISTINCT f), count(DISTINCT s), count(*) FROM a
SELECT b, count(DISTINCT k), count(*), sum(id), min(s) FROM a GROUP BY b
SELECT count(DISTINCT k), count(*), sum(id) FROM e
SELECT count(DISTINCT k) FILTER (WHERE b), sum(k) FILTER (WHERE false), sum(10 / k) FILTER (WHERE k <> 0) FROM a
SELECT count(NULL), count(1), count('a'), sum(1), max('a'), min(NULL::int) FROM a
SELECT count(a.*) FROM c LEFT JOIN a ON false -- refused
SELECT count(k, s) FROM a
SELECT count() FROM a
SELECT sum(k + 1), sum(k + 2), sum(id + 1), sum(n * 2) FROM a
SELECT string_agg(s, ',' ORDER BY id DESC), string_agg(DISTINCT s, '' ORDER BY s), string_agg(s, k::text ORDER BY n NULLS FIRST, id) FROM a
SELECT array_agg(k ORDER BY id) FROM a
SELECT min(f), max(f), max(t) - min(t), avg(t - timestamptz '2027-01-01'), every(b), bool_or(b) FROM a
SELECT max(b) FROM a
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY k DESC), percentile_disc(0.5) WITHIN GROUP (ORDER BY s DESC), mode() WITHIN GROUP (ORDER BY k DESC) FROM a
SELECT k, max(f) FROM a GROUP BY k ORDER BY max(f) DESC, k LIMIT 2
SELECT k, max(id) FILTER (WHERE b) FROM a GROUP BY k ORDER BY 2 DESC, 1 LIMIT 3
SELECT s, min(k) FROM a GROUP BY s ORDER BY min(k) NULLS FIRST LIMIT 1

-- Order and limits
SELECT id FROM a ORDER BY k, id
SELECT id FROM a ORDER BY k DESC, s NULLS FIRST, id
SELECT id FROM a ORDER BY f, id
SELECT id FROM a ORDER BY n / 3 DESC NULLS LAST, id
SELECT id FROM a ORDER BY s, b DESC, id
SELECT -id AS id FROM a ORDER BY id
SELECT -id AS id FROM a ORDER BY id + 0
SELECT -id AS id FROM a ORDER BY a.id
SELECT -id AS id FROM a ORDER BY (id)
SELECT id::text FROM a ORDER BY id
SELECT id, -id FROM a ORDER BY (2)
SELECT id, -id FROM a ORDER BY +2, 1
SELECT id FROM a ORDER BY -1
SELECT id FROM a ORDER BY 0
SELECT id FROM a ORDER BY 1.0
SELECT id FROM a ORDER BY NULL
SELECT id AS x, k AS x FROM a ORDER BY x
SELECT id FROM a ORDER BY id USING > -- refused
SELECT id FROM a ORDER BY (k, id) -- refused
SELECT id FROM a ORDER BY id DESC, id
SELECT id FROM a ORDER BY id LIMIT 2 OFFSET 3
SELECT id FROM a ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM a ORDER BY id LIMIT ALL
SELECT id FROM a ORDER BY id LIMIT 1.5
SELECT id FROM a ORDER BY id LIMIT '2'
SELECT id FROM a ORDER BY id LIMIT -1
SELECT id FROM a ORDER BY id LIMIT 1, 2
SELECT id FROM a ORDER BY id LIMIT (SELECT 2) -- refused
SELECT id FROM a ORDER BY id LIMIT 9223372036854775807 OFFSET 9223372036854775807
SELECT id FROM a ORDER BY id OFFSET 2 ROWS FETCH FIRST 2 ROWS ONLY
SELECT id FROM a ORDER BY id FETCH FIRST ROW ONLY
SELECT k FROM a ORDER BY k FETCH FIRST 3 ROWS WITH TIES -- refused
SELECT TOP 1 id FROM a
SELECT * FROM (SELECT id FROM a ORDER BY id DESC LIMIT 5 OFFSET 1) q WHERE id % 2 = 0 ORDER BY id LIMIT 2 OFFSET 1
SELECT * FROM (SELECT id FROM a ORDER BY id DESC) q LIMIT 3
WITH q AS (SELECT id FROM a ORDER BY id DESC) SELECT * FROM q LIMIT 3
SELECT string_agg(id::text, ',') FROM (SELECT id FROM a ORDER BY id DESC) q -- refused
SELECT id, row_number() OVER () FROM (SELECT id FROM a ORDER BY id DESC) q -- refused
(SELECT id FROM a ORDER BY id DESC) LIMIT 3
SELECT count(*) FROM (SELECT id FROM a OFFSET 3) q
SELECT DISTINCT k, s FROM a ORDER BY k, s
SELECT DISTINCT k FROM a ORDER BY s
SELECT DISTINCT k + 1 FROM a ORDER BY k + 1 DESC LIMIT 2
SELECT count(*) FROM (SELECT DISTINCT f FROM a) q
SELECT DISTINCT ON (k) k, s, n FROM a ORDER BY k, s DESC, id
SELECT DISTINCT ON (1) k, id FROM a ORDER BY 1 DESC, 2 LIMIT 3
SELECT DISTINCT ON (s, k) id FROM a ORDER BY k, s, id
SELECT DISTINCT ON (k) id FROM a ORDER BY id
SELECT * FROM (SELECT DISTINCT ON (k) k, b FROM a ORDER BY k, id) q WHERE b
SELECT DISTINCT count(*) OVER (PARTITION BY k) FROM a
SELECT id FROM a TABLESAMPLE BERNOULLI (0) -- refused

-- Sets, VALUES and WITH
SELECT k FROM a UNION SELECT k FROM c ORDER BY k DESC
SELECT k FROM a INTERSECT SELECT k FROM c
SELECT k FROM a INTERSECT ALL SELECT k FROM c
SELECT k FROM a EXCEPT SELECT k FROM c
SELECT k FROM a EXCEPT ALL SELECT k FROM c
SELECT k, s FROM a EXCEPT ALL SELECT k, s FROM c
SELECT 1 UNION SELECT 2 INTERSECT SELECT 3
SELECT 1 EXCEPT SELECT 1 UNION SELECT 1
SELECT 1 UNION SELECT 1 UNION ALL SELECT 1
SELECT n FROM a UNION ALL SELECT n FROM c UNION ALL SELECT k FROM a
SELECT count(*) FROM (SELECT n FROM a UNION SELECT n FROM c) q
SELECT n FROM a INTERSECT SELECT n FROM c
SELECT 1 UNION SELECT '2'
SELECT NULL UNION SELECT NULL UNION SELECT 1
SELECT 1 UNION SELECT s FROM a
SELECT 1, 2 UNION SELECT 1
SELECT id FROM a UNION SELECT id FROM c ORDER BY -id
SELECT id AS x, k AS y FROM a UNION ALL SELECT id AS y, k AS x FROM c ORDER BY x, y
SELECT id, id FROM a UNION ALL SELECT id, k FROM c
(SELECT id FROM a ORDER BY id LIMIT 2) UNION ALL (SELECT id FROM c ORDER BY id DESC LIMIT 2) ORDER BY 1 LIMIT 3
SELECT k FROM a WHERE k = 1 UNION SELECT k FROM a WHERE k IS NULL
SELECT * FROM (SELECT 1 AS x, k FROM e UNION ALL SELECT 2, k FROM c) q WHERE x = 2
VALUES (1, 'a'), (2.50, NULL), (NULL, 'c') ORDER BY column1
VALUES (1), ('a')
VALUES (1), (1, 2)
SELECT x + 1 FROM (VALUES ('1')) v (x)
SELECT x + 1 FROM (SELECT NULL AS x) v
SELECT * FROM (VALUES (1, 2)) v (x)
SELECT * FROM (VALUES ((SELECT max(k) FROM a))) v
WITH a AS (SELECT id + 100 AS id FROM a) SELECT * FROM a
WITH a AS (SELECT 1 AS id) SELECT count(*) FROM public.a
WITH q (x) AS (SELECT k, s FROM a), r AS (SELECT x FROM q) SELECT * FROM q JOIN r USING (x)
WITH q AS (SELECT 1 AS x) SELECT * FROM (WITH q AS (SELECT 2 AS x) SELECT * FROM q) p, q
WITH q AS (SELECT 1), q AS (SELECT 2) SELECT * FROM q
WITH q AS MATERIALIZED (SELECT k FROM a WHERE k <> 0) SELECT * FROM q WHERE 10 / k > 1
WITH q AS (SELECT random() AS r) SELECT p.r = q.r FROM q, q p
SELECT r = r FROM (SELECT random() AS r) q
WITH q AS (SELECT id FROM a LIMIT 3) SELECT count(*) FROM q JOIN q p USING (id)
WITH RECURSIVE q (x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM q WHERE x < 5) SELECT sum(x) FROM q
WITH RECURSIVE q (x) AS (SELECT 1 UNION SELECT x % 3 + 1 FROM q) SELECT * FROM q
SELECT * FROM generate_series(1, 10, 4)
SELECT x FROM generate_series(3, 1) x
SELECT x FROM generate_series(3, 1, -1) g (x)
SELECT x FROM generate_series(1, NULL) x
SELECT x FROM generate_series(1, 2, 0) x
SELECT x * 2147483647 FROM generate_series(1, 2) x
SELECT x FROM generate_series(0, 1, 0.25) x -- refused
SELECT x FROM generate_series(timestamp '2027-01-31', '2027-05-01', '1 month') x
SELECT x::date FROM generate_series(date '2027-01-01', date '2027-01-05', interval '1 day') x
SELECT * FROM generate_series(5, 6) WITH ORDINALITY
SELECT generate_series(1, 3)

-- Windows
SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM a WINDOW w AS (ORDER BY f)
SELECT id, sum(n) OVER (ORDER BY k), count(*) OVER (PARTITION BY n / 3), avg(k) OVER (), min(s) OVER (ORDER BY k DESC) FROM a
SELECT id, rank() OVER (), percent_rank() OVER (), cume_dist() OVER (), dense_rank() OVER (ORDER BY 1) FROM a
SELECT id, ntile(4) OVER w, ntile(7) OVER w, ntile(100) OVER w FROM a WINDOW w AS (ORDER BY id)
SELECT id, ntile(0) OVER (ORDER BY id) FROM a
SELECT id, ntile(NULL) OVER (ORDER BY id), lag(k, NULL) OVER (ORDER BY id), nth_value(k, NULL) OVER (ORDER BY id) FROM a -- refused
SELECT id, lag(n) OVER w, lead(s, 2, 'x') OVER w, lag(k, -1) OVER w, lag(k, 0) OVER w, lag(n, 1, 0) OVER w, lag(k, 1, 0.5) OVER w FROM a WINDOW w AS (ORDER BY id)
SELECT id, lag(k, 1, id) OVER (ORDER BY id) FROM a -- refused
SELECT id, lag(id, k::int) OVER (ORDER BY id) FROM a -- refused
SELECT id, lag(k, -2147483647) OVER (ORDER BY id), lead(k, 2147483647) OVER (ORDER BY id) FROM a
SELECT id, lag(k) IGNORE NULLS OVER (ORDER BY id) FROM a
SELECT id, first_value(k) OVER w, last_value(k) OVER w, nth_value(k, 2) OVER w FROM a WINDOW w AS (ORDER BY id)
SELECT id, nth_value(k, -1) OVER (ORDER BY id) FROM a
SELECT id, nth_value(id, 2) OVER (ORDER BY id), nth_value(id, 2) OVER (ORDER BY id DESC), first_value(id) OVER (ORDER BY id DESC) FROM a
SELECT id, first_value(id) OVER w, last_value(id) OVER w, count(*) OVER w, sum(id) OVER w FROM a WINDOW w AS (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING)
SELECT id, sum(n) OVER w, max(s) OVER w, min(f) OVER w, sum(f) OVER w FROM a WINDOW w AS (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING)
SELECT id, sum(n / 3) OVER (ORDER BY id ROWS 1 PRECEDING), sum(CASE WHEN b THEN 1.000 ELSE 1 END) OVER (ORDER BY id ROWS 1 PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING) FROM a -- refused
SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 9223372036854775806 FOLLOWING) FROM e -- refused
SELECT id, count(*) OVER (ORDER BY k RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY k DESC RANGE 1 PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY k RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM a
SELECT id, count(*) OVER (ORDER BY k RANGE BETWEEN 9223372036854775807 PRECEDING AND 9223372036854775807 FOLLOWING) FROM a -- refused
SELECT id, count(*) OVER (ORDER BY n RANGE 0.505 PRECEDING) FROM a -- refused
SELECT id, count(*) OVER (ORDER BY f RANGE 1 PRECEDING) FROM a -- refused
SELECT id, count(*) OVER (ORDER BY t RANGE interval '1 month' PRECEDING) FROM a -- refused
SELECT id, count(*) OVER (ORDER BY t RANGE interval '30 days' PRECEDING), count(*) OVER (ORDER BY t::date RANGE '36 hours' PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY k GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING), sum(id) OVER (ORDER BY s, k GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM a
SELECT id, count(*) OVER (RANGE CURRENT ROW), count(*) OVER (ORDER BY k RANGE CURRENT ROW) FROM a
SELECT id, count(*) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING EXCLUDE CURRENT ROW) FROM a -- refused
SELECT id, sum(id) OVER (w ORDER BY id) FROM a WINDOW w AS (PARTITION BY k)
SELECT id, sum(id) OVER (w ORDER BY id) FROM a WINDOW w AS (ORDER BY k)
SELECT id, sum(id) FILTER (WHERE b) OVER (ORDER BY id), count(k) FILTER (WHERE b) OVER (ORDER BY id ROWS 2 PRECEDING) FROM a
SELECT id, count(DISTINCT k) OVER () FROM a
SELECT id, string_agg(s, ',') OVER (ORDER BY id), string_agg(s, ',') OVER (ORDER BY id DESC) FROM a -- refused
SELECT k, rank() OVER (ORDER BY count(*)), sum(sum(n)) OVER (ORDER BY k) FROM a GROUP BY k HAVING count(*) > 1
SELECT * FROM (SELECT id, k, row_number() OVER (PARTITION BY k ORDER BY id) AS r, count(*) OVER () FROM a) q WHERE r = 1 AND k > 0
SELECT id, lead(id, 2) OVER (ORDER BY id), count(*) OVER () FROM a ORDER BY id LIMIT 2
SELECT id, cume_dist() OVER (ORDER BY id), ntile(2) OVER (ORDER BY id) FROM a ORDER BY id LIMIT 2
SELECT id FROM a WHERE row_number() OVER () = 1
SELECT id FROM a QUALIFY row_number() OVER (ORDER BY id) = 1
SELECT id FROM a ORDER BY row_number() OVER (ORDER BY id DESC)
SELECT sum(row_number() OVER ()) FROM a
SELECT row_number() FROM a

-- Conditions that DataFusion's optimizer would have simplified or moved wrongly
SELECT id FROM a WHERE k >= 1 AND 1 < k
SELECT id FROM a WHERE k = 1 AND 1 = k
SELECT id FROM a WHERE k > NULL AND k > 0
SELECT a.id, c.id FROM c LEFT JOIN a ON a.s = c.s AND concat(c.s) <> 'a'
SELECT a.id, c.id FROM a JOIN c ON a.k <> c.k AND 6 / (a.k - c.k) > 1
SELECT id FROM a ORDER BY id LIMIT 0
SELECT * FROM (SELECT id FROM a ORDER BY id LIMIT 2) q OFFSET 2
SELECT id, count(*) OVER (ORDER BY k DESC NULLS LAST RANGE BETWEEN 1 PRECEDING AND 1 PRECEDING) FROM a -- refused
SELECT id, count(*) OVER (ORDER BY id RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING) FROM a
SELECT min(id) FROM (SELECT id FROM a ORDER BY k, id OFFSET 3) q
SELECT id, (SELECT count(*) FROM c HAVING max(id) < 0) FROM a
SELECT count(DISTINCT k) FROM a WHERE k = 0 AND (k = 2) IS NULL
SELECT k, min(id) FROM a WHERE k = 1 GROUP BY k ORDER BY 2 LIMIT 1000000000000000
SELECT n, rank() OVER (ORDER BY k), rank() OVER (ORDER BY k, n DESC) FROM (SELECT count(*) AS k, n FROM a GROUP BY n) q
SELECT * FROM (SELECT count(*) AS k, id FROM a GROUP BY id ORDER BY 1 LIMIT 100) q ORDER BY k, id DESC

-- What the parser accepts from other databases, more names and types, and the order of subqueries
SELECT ALL k FROM a
SELECT count(ALL k) FROM a
SELECT k FROM a UNION DISTINCT SELECT k FROM c
SELECT k FROM a MINUS SELECT k FROM c
SELECT k FROM a UNION BY NAME SELECT k FROM c
SELECT a.id FROM a NATURAL LEFT OUTER JOIN c
SELECT a.id FROM a CROSS JOIN c ON true
SELECT a.id FROM a JOIN c USING (k, k)
SELECT * FROM (a) q
SELECT * FROM ((SELECT 1 AS x)) q
SELECT id FROM a global JOIN c USING (id)
SELECT id FROM a straight_join JOIN c USING (id)
SELECT id FROM a 'x'
SELECT interval '1' hour + interval '1' minute
SELECT interval '1 day' + '1 hour', interval '1' + '1'
SELECT interval '1 day' / 2, interval '1 day' > interval '2 hours', interval '1 day'::text
SELECT interval (2) '1.234' -- refused
SELECT date '2027-01-31'::text, date '2027-01-31' + 1
SELECT varchar(2) 'abc'
SELECT numeric(3,1) '1.55'
SELECT date 20270131
SELECT text "s" FROM a
SELECT date FROM (SELECT 1 AS date) q
SELECT time, timestamp, interval, position, year FROM (SELECT 1 AS time, 2 AS timestamp, 3 AS interval, 4 AS position, 5 AS year) q
SELECT "user", "current_date" FROM (SELECT 1 AS "user", 2 AS "current_date") q
SELECT "true", true FROM (SELECT 1 AS "true") q
SELECT "null" FROM (SELECT 1 AS "null") q
SELECT "trim"(' a ')
SELECT "extract"('year', t) FROM a
SELECT "substring"(s, 1, 1), "substr"(s, 1, 1) FROM a
SELECT substring(s) FROM a
SELECT trim(BOTH 'a' FROM s, 'b') FROM a
SELECT trim(LEADING s, 'a') FROM a -- refused
SELECT extract(year, t) FROM a
SELECT extract("YEAR" FROM t), extract(Epoch FROM t) FROM a
SELECT extract(week(monday) FROM t) FROM a
SELECT ceil(n TO day) FROM a
SELECT convert(s, 'UTF8') FROM a
SELECT current_date > date '2020-01-01' IS NOT NULL, current_date()
SELECT id::int::text::numeric::float8 FROM a
SELECT s::int FROM a
SELECT s::int FROM a WHERE s ~ '^\d+$'
SELECT CAST(k AS "int4"), CAST(k AS pg_catalog.int8) FROM a
SELECT CAST(k AS "integer") FROM a
SELECT k::tinyint FROM a
SELECT k::double FROM a
SELECT k::string FROM a
SELECT t::datetime FROM a
SELECT k::int[] FROM a
SELECT 'abc'::bytea, '\x6162'::bytea || 'c', 'a'::bytea::text, 'ab'::text::bytea, 'a' || '\x62'::bytea, 'a'::text || '\x62'::bytea
SELECT length('äö'::bytea), length('äö'), 'a'::bytea < 'b', substring('abc'::bytea FROM 2)
SELECT 'a'::varchar || 1, 'abc'::varchar(2) = 'ab', coalesce('a'::varchar, 'b'), 'ab '::varchar(2)
SELECT id FROM a WHERE s::varchar IN ('a', 'b')
SELECT (k) IN ((1), (2)) FROM a
SELECT k IN () FROM a
SELECT k IN ((SELECT k FROM c)) FROM a
SELECT k = ANY ((SELECT k FROM c)) FROM a
SELECT k IN (VALUES (1), (2)) FROM a
SELECT k = (SELECT 1) + 1, (SELECT 1), (SELECT k), (SELECT max(k) FROM c), EXISTS (SELECT 1) FROM a
SELECT k + ANY (ARRAY[1]) FROM a
SELECT s ~ ANY (ARRAY['a', 'b']), s = ANY (ARRAY['a']), t > ANY (ARRAY[date '2027-02-01']) FROM a
SELECT k = ANY (ARRAY['1']) FROM a
SELECT k IN ('1', 2), n IN ('1.5'), t IN ('2027-02-28', '2027-01-01'), k IN (1.5, '2') FROM a
SELECT f::real IN (1.5, 2.5), 0.1::real IN (0.1), 0.1::real IN (0.1, 0.2), 0.1::real = 0.1 FROM a
SELECT 9007199254740993 = 9007199254740992::float8, 9007199254740993 = 9007199254740992.0, 16777217 = 16777216::real
SELECT '5' BETWEEN 1 AND '10', '5' BETWEEN '1' AND '10'
SELECT NULL BETWEEN 1 AND 2, 1 BETWEEN NULL AND 0, 1 NOT BETWEEN NULL AND 0
SELECT date '2027-01-31' = timestamp '2027-01-31', date '2027-01-31' < timestamptz '2027-01-31 00:00:01', time '01:00' = interval '1 hour'
SELECT CASE WHEN b THEN t::date ELSE t END, coalesce(t::timestamp, t), greatest(t::date, t::timestamp) FROM a
SELECT CASE WHEN b THEN time '01:00' ELSE interval '1 day' END FROM a
SELECT CASE WHEN b THEN 1::real ELSE 1::bigint END, CASE WHEN b THEN 0.1 ELSE 0.1::real END FROM a
SELECT CASE WHEN b THEN 'a' END, CASE WHEN b THEN NULL END, CASE WHEN true THEN 1 ELSE 1 / 0 END FROM a
SELECT CASE WHEN b THEN k ELSE id END::text, (k), -k, k::text, NOT b, 1::int, (SELECT s), CASE WHEN b THEN 1 END FROM a
SELECT 1 FROM e WHERE 'x'::int = 1
SELECT count(*) FROM (SELECT 1 / (k - k) FROM a) q
SELECT id FROM a WHERE k = 0 OR 6 / k > 2
SELECT CASE WHEN k <> 0 AND 6 / k > 2 THEN 1 END FROM a
SELECT count(*) FILTER (WHERE k <> 0 AND 6 / k > 2) FROM a
SELECT k FROM a GROUP BY k HAVING k <> 0 AND sum(id) / k > 2
SELECT id, CASE WHEN k = 2 THEN (SELECT id FROM c WHERE c.k = a.k) END FROM a
SELECT id, (SELECT sum(6 / c.k) FROM c WHERE c.id = a.id AND c.k > 0) FROM a
SELECT id, (SELECT count(*) FROM c WHERE c.k < a.f), (SELECT max(a.f::text || c.s) FROM c) FROM a
SELECT id, (SELECT max(x::text || c.s) FROM c) FROM (SELECT id, CASE WHEN b THEN 1.0 ELSE 1.00 END AS x FROM a) q
SELECT id, (SELECT max(x::text || c.s) FROM c) FROM (SELECT id, CASE WHEN b THEN interval '1 day' ELSE interval '24 hours' END AS x FROM a) q
SELECT id FROM (SELECT id, f FROM a) q WHERE f::text = '-0'
SELECT a.id, x.id FROM a JOIN a x ON a.f = x.f WHERE a.f::text = '0'
SELECT id, (SELECT string_agg(c.s, ',' ORDER BY c.id * a.k, c.id) FROM c) FROM a
SELECT id, (SELECT count(*) FILTER (WHERE c.k > a.k) FROM c), (SELECT count(DISTINCT s) FROM c WHERE c.k = a.k) FROM a
SELECT (SELECT count(*) FILTER (WHERE a.b) FROM c) FROM a
SELECT (SELECT max(a.k) FROM c) FROM a
SELECT id FROM a WHERE EXISTS (SELECT DISTINCT 1 FROM c WHERE c.k = a.k ORDER BY 1)
SELECT id, (WITH q AS (SELECT k FROM c) SELECT count(*) FROM q WHERE q.k = a.k) FROM a
SELECT k, (SELECT s) FROM a GROUP BY k
SELECT k, (SELECT count(*) FROM c WHERE c.s = a.s) FROM a GROUP BY k
SELECT (SELECT count(*) FROM c WHERE c.k = a.k) AS x, count(*) FROM a GROUP BY x
SELECT k + 1, k, count(*) FROM a GROUP BY GROUPING SETS ((k + 1), (k))
SELECT k, k + 1, sum(k) FROM a GROUP BY ROLLUP (k) ORDER BY grouping(k), k
SELECT k, rank() OVER (PARTITION BY grouping(k) ORDER BY count(*)) FROM a GROUP BY ROLLUP (k)
SELECT k, s, count(*) FROM a GROUP BY GROUPING SETS (k, (k, s), ())
SELECT k, count(*) FROM a GROUP BY k WITH ROLLUP
SELECT k AS x, k AS y, count(*) FROM a GROUP BY ROLLUP (x, y) -- refused
SELECT k, count(*) FROM a JOIN c USING (k) GROUP BY a.k
SELECT * FROM c GROUP BY 1, 2, 3, 4
SELECT count(*) FROM a ORDER BY k
SELECT 1 FROM a ORDER BY count(*)
SELECT count(DISTINCT *) FROM a
SELECT sum(DISTINCT k ORDER BY id) FROM a
SELECT string_agg(DISTINCT s, ',') FROM a
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY k) FROM a
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY k) FILTER (WHERE b) FROM a
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY k) OVER () FROM a
(SELECT id FROM a ORDER BY id) ORDER BY id DESC
(SELECT id FROM a ORDER BY id LIMIT 3) LIMIT 2
(SELECT id FROM a ORDER BY id LIMIT 3) OFFSET 1 -- refused
(SELECT id FROM a LIMIT 3) ORDER BY id DESC -- refused
(SELECT id FROM a OFFSET 3) ORDER BY id DESC -- refused
(SELECT -id AS k FROM a) ORDER BY k
SELECT id FROM a ORDER BY id OFFSET 1 LIMIT 2
SELECT id FROM a ORDER BY id LIMIT 2 FETCH FIRST 1 ROW ONLY
SELECT id FROM a ORDER BY id LIMIT 1 + 1 OFFSET 2 * 2
SELECT id FROM a ORDER BY id LIMIT true
SELECT id FROM a ORDER BY id LIMIT id
SELECT id FROM a ORDER BY ALL
SELECT id FROM a ORDER BY true, id
SELECT id FROM a ORDER BY 1::int DESC, id
SELECT id FROM a ORDER BY - -1 DESC
SELECT * FROM (SELECT id FROM a ORDER BY id DESC) q -- ordered
SELECT id + 1, 1 FROM (SELECT id FROM a ORDER BY id DESC) q WHERE id > 2 -- ordered
WITH q AS (SELECT id FROM a ORDER BY id DESC) SELECT * FROM q -- ordered
WITH q AS (SELECT id FROM a ORDER BY k, id) SELECT * FROM q OFFSET 2 -- ordered
SELECT id, lag(id) OVER () FROM (SELECT id FROM a ORDER BY k, id) q -- refused
SELECT id, sum(id) OVER (ROWS 1 PRECEDING) FROM (SELECT id FROM a ORDER BY k, id) q -- refused
SELECT id, row_number() OVER (PARTITION BY b) FROM (SELECT id, b FROM a ORDER BY id DESC) q -- refused
SELECT DISTINCT ON (k) id FROM (SELECT * FROM a ORDER BY k, id DESC) q -- refused
SELECT id FROM (SELECT id FROM a ORDER BY id DESC) q WHERE id > 2 LIMIT 2 -- ordered
SELECT x, row_number() OVER () FROM generate_series(20, 1, -1) x
SELECT x FROM generate_series(20, 1, -1) x ORDER BY x LIMIT 2
SELECT column1, row_number() OVER () FROM (VALUES (3), (1), (2), (9), (7), (5)) v -- ordered
VALUES (3), (1), (2), (9), (7), (5) -- ordered
SELECT x FROM generate_series(timestamptz '2027-01-31', '2026-11-01', '-1 month') x
SELECT x.x, generate_series FROM generate_series(1, 2) x, generate_series(1, 2)
SELECT x FROM generate_series(1::smallint, 2::smallint) x
SELECT x FROM generate_series(2147483646, 2147483647) x
SELECT x FROM generate_series(1, '3') x
WITH RECURSIVE q (x, y) AS (SELECT 1, 1.0 UNION ALL SELECT x + 1, y * 1.5 FROM q WHERE x < 5) SELECT * FROM q WHERE x > 2
WITH RECURSIVE q (x, y) AS (SELECT 1, 2 UNION ALL SELECT y, x + y FROM q WHERE y < 50) SELECT y FROM q
WITH RECURSIVE q (x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM q WHERE x < 4) SELECT * FROM q, q p WHERE q.x < p.x
WITH RECURSIVE q (x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM q WHERE x < (SELECT max(k) FROM a)) SELECT * FROM q
WITH RECURSIVE q (x) AS (SELECT 1::bigint UNION ALL SELECT 2 FROM q WHERE x < 2) SELECT * FROM q
WITH RECURSIVE q (x) AS (SELECT 1 UNION ALL SELECT NULL FROM q WHERE x < 2) SELECT x IS NULL FROM q
WITH RECURSIVE q (x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM q WHERE x < 4) SELECT id FROM a WHERE k NOT IN (SELECT x FROM q)
SELECT 1 AS aaaaaaaaaabbbbbbbbbbccccccccccddddddddddeeeeeeeeeeffffffffffgggggggggg
SELECT 1 AS Ä, 2 AS "a""b", 3 AS a$1, 4 AS "#1"
SELECT "id#1" FROM a
SELECT min(k) OVER (ORDER BY id DESC ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) FROM a ORDER BY 1 DESC NULLS LAST
SELECT max(n) OVER (ORDER BY id DESC) FROM a ORDER BY 1 DESC
SELECT min(n) OVER (ORDER BY id DESC) FROM a ORDER BY 1 DESC NULLS LAST
SELECT id, row_number() OVER () FROM (SELECT id FROM a ORDER BY k, id) q ORDER BY id -- refused
SELECT k, id FROM (SELECT k AS id, k FROM a UNION ALL SELECT k, k FROM c) q ORDER BY 1 DESC, 2
SELECT id, k, s FROM (SELECT DISTINCT k id, k, 1 n, s FROM c ORDER BY k, s LIMIT 1 OFFSET 1) q ORDER BY k, id DESC, s, n
SELECT a.id FROM a LEFT JOIN (SELECT k, 1 AS one FROM c ORDER BY id LIMIT 1) q USING (k) ORDER BY one NULLS FIRST, a.id

-- A key that is unique before a join is not so after it.
SELECT DISTINCT k, sum(id)::bigint FROM (SELECT DISTINCT k FROM c) x JOIN a USING (k) GROUP BY k, s
SELECT count(*) FROM (SELECT DISTINCT k, id FROM (SELECT k, id, count(*) FROM (SELECT DISTINCT k FROM c) x JOIN a USING (k) GROUP BY k, id) y) z
SELECT k, sum(total) FROM (SELECT k, id, sum(n) total FROM (SELECT DISTINCT k FROM c) x JOIN a USING (k) GROUP BY k, id) y GROUP BY k, id
SELECT id FROM c WHERE id = (SELECT count(*) FROM (SELECT DISTINCT k, id FROM (SELECT k, id, count(*) FROM (SELECT DISTINCT k FROM c) x JOIN a USING (k) GROUP BY k, id) y) z)
SELECT DISTINCT k, round(sum(n), 2) FROM (SELECT DISTINCT k FROM c) x JOIN a USING (k) GROUP BY k, id

-- A key of ROLLUP that looks like a part of coalesce, CASE or concat.
SELECT k IS NOT NULL, coalesce(k, 0), count(*) FROM a GROUP BY ROLLUP (k IS NOT NULL, k) -- refused
SELECT k = 1, CASE k WHEN 1 THEN 'one' ELSE 'other' END, count(*) FROM a GROUP BY ROLLUP (k = 1, k) -- refused
SELECT concat('k', k), count(*) FROM a GROUP BY ROLLUP (k::text, k) -- refused
SELECT greatest(k, id), count(*) FROM a GROUP BY CUBE (k IS NOT NULL, k, id) -- refused
SELECT known, coalesce(k, 0), count(*) FROM (SELECT k IS NOT NULL known, k FROM a) x GROUP BY ROLLUP (known, k)
SELECT coalesce(id / 3, -1), coalesce(id, -1), count(*) FROM a GROUP BY ROLLUP (id / 3, id)

(SELECT DISTINCT ON (k) k, id FROM a) ORDER BY k, id DESC -- refused
((SELECT DISTINCT ON (k) k, id FROM a)) ORDER BY k, id -- refused
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM (VALUES (9223372036854775807), (NULL), (1)) v (x)
SELECT x, count(*) OVER (ORDER BY x NULLS FIRST RANGE 2 PRECEDING) FROM (VALUES (-9223372036854775807), (NULL), (1)) v (x)
SELECT x, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 5 PRECEDING AND 1 FOLLOWING) FROM (VALUES (9223372036854775806), (NULL), (1)) v (x)
SELECT 0.1::real IN (0.1, count(*)), 0.1::real IN (0.1, sum(id)), 0.1::real IN (0.1, count(*) OVER ()) FROM a
SELECT id, (SELECT count(*) FROM c WHERE 0.1::real IN (0.1, a.id)), 0.1::real IN (0.1, id) FROM a
SELECT sum(random()) = sum(random()) FROM a -- refused
SELECT DISTINCT min(random()) OVER () = max(random()) OVER (), sum(random()) OVER () = sum(random()) OVER () FROM a -- refused
SELECT count(*) FROM (SELECT random() x, random() y FROM a ORDER BY 1) r WHERE x = y -- refused
SELECT count(DISTINCT r) FROM (SELECT (SELECT random() WHERE a.b) r FROM a) x -- refused
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT (SELECT max(n) FROM r) FROM generate_series(1, 1)) SELECT n FROM r LIMIT 3
SELECT CASE WHEN (SELECT count(*) FROM a) = 1 THEN (SELECT id FROM a) ELSE 0 END, coalesce(1, (SELECT id FROM a))
SELECT id FROM a WHERE CASE WHEN id > 0 THEN true ELSE (SELECT 1 / min(k - k) FROM c) > 0 END
SELECT CASE WHEN id > 9 THEN (SELECT id FROM a) END FROM a
SELECT int 1
SELECT substr('abc' FROM 2)
SELECT 1::int array
SELECT count(*) FROM elsewhere.public.a
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT m FROM (SELECT 2 * n AS m FROM r WHERE n < 4) q WHERE m > 0 LIMIT 2
SELECT substr('abc', 2), 1 AS array

-- PostgreSQL knows a key of ROLLUP by how it is written, and not within a subquery.
SELECT id / '3', count(*) FROM a GROUP BY ROLLUP (id, id / 3) -- refused
SELECT id / 3, count(*) FROM a GROUP BY GROUPING SETS (id, id / 3::bigint) -- refused
SELECT (SELECT id / 3), count(*) FROM a GROUP BY ROLLUP (id, id / 3) -- refused
SELECT id / (SELECT 3), count(*) FROM a GROUP BY ROLLUP (id, id / (SELECT 3)) -- refused
SELECT (SELECT id / 3), count(*) FROM a GROUP BY ROLLUP (id, (SELECT id / 3)) -- refused
SELECT id / 3, count(*) FROM a GROUP BY GROUPING SETS (id / 3, id / (1 + 2)) -- refused
SELECT s, count(*) FROM a GROUP BY GROUPING SETS (s, s::varchar) -- refused
SELECT coalesce(id) AS x, count(*) FROM a GROUP BY GROUPING SETS (x, id) -- refused
SELECT (a.id / 3), ABS(id), count(*) FROM a GROUP BY ROLLUP (id / 3, abs("id"), id)
SELECT id / 3 AS x, s::text, (SELECT s), count(*) FROM a GROUP BY GROUPING SETS ((x), (1, s), (a.id / 3, (s), id))
SELECT id / 3, id, sum(k * id) FROM a WHERE id % 2 = 1 GROUP BY ROLLUP (id / 3, id)
SELECT id / 3, sum(id / '3'), count(*) FILTER (WHERE id / (1 + 2) > 1) FROM a WHERE id / coalesce(3, 1) < 3 GROUP BY ROLLUP (id / 3, id)
SELECT id / 3 * 3, id + 1, id + row_number() OVER (ORDER BY id, id / 3), id + count(*) FROM a GROUP BY ROLLUP (id / 3, id)
SELECT extract(year FROM t) * 100 + extract(month FROM t), count(*) FROM a GROUP BY ROLLUP (extract(year FROM t), extract(month FROM t))
SELECT to_char(date_trunc('month', t), 'YYYY-MM'), t::date, count(*) FROM a GROUP BY ROLLUP (date_trunc('month', t), t::date)
SELECT date_trunc('year', t), date_trunc('quarter', t), date_trunc('month', t), date_trunc('week', t), t FROM a GROUP BY ROLLUP (1, 2, 3, 4, 5)
SELECT coalesce(split_part(s, '#', 1), 'all'), lower(s), left(s, 50 - 49), s FROM a GROUP BY ROLLUP (split_part(s, '#', 1), 2, 3, s)
SELECT CASE WHEN id > 1000 THEN 'big' ELSE 'small' END, id / 1000000000, id / 10000000000 FROM a GROUP BY ROLLUP (1, 2, 3)
SELECT round(n), round(n, 1), n, floor(f), f FROM a WHERE f > 1 GROUP BY ROLLUP (1, 2, 3, 4, 5)
SELECT CASE WHEN id > 3 THEN 'late' ELSE 'early' END, coalesce(id > 3, false), count(*) FROM a GROUP BY ROLLUP (id > 3)
SELECT date_trunc('year', to_date(m::text, 'YYYYMM')), date_trunc('quarter', to_date(m::text, 'YYYYMM')), date_trunc('month', to_date(m::text, 'YYYYMM')) FROM (SELECT 202600 + g m, g * 1500000000::bigint w FROM generate_series(1, 12) g) v GROUP BY ROLLUP (1, 2, 3)
SELECT extract(quarter FROM to_date(m::text, 'YYYYMM')), extract(month FROM to_date(m::text, 'YYYYMM')) FROM (SELECT 202600 + g m, g * 1500000000::bigint w FROM generate_series(1, 12) g) v GROUP BY ROLLUP (1, 2)
SELECT w / 1000 / 1000 / 10, w / 1000 / 1000, w >> 22, w >> 20 FROM (SELECT 202600 + g m, g * 1500000000::bigint w FROM generate_series(1, 12) g) v GROUP BY ROLLUP (1, 2, 3, 4)
SELECT date_trunc('month', to_timestamp(w / 1000)), date_trunc('day', to_timestamp(w / 1000)) FROM (SELECT 202600 + g m, g * 1500000000::bigint w FROM generate_series(1, 12) g) v GROUP BY ROLLUP (1, 2)
SELECT extract(dow FROM t), extract(isodow FROM t) FROM a GROUP BY ROLLUP (1, 2)
SELECT CASE WHEN grouping(m / 100, m) = 3 THEN 0 ELSE m / 100 END, m FROM (SELECT 202600 + g m, g * 1500000000::bigint w FROM generate_series(1, 12) g) v GROUP BY ROLLUP (m / 100, m)
SELECT CASE WHEN grouping(m / 100) = 1 AND grouping(m) = 1 THEN 0 ELSE m / 100 END FROM (SELECT 202600 + g m, g * 1500000000::bigint w FROM generate_series(1, 12) g) v GROUP BY ROLLUP (m / 100, m)
SELECT id, a.id, c.id, id + 1, count(*) FROM a FULL JOIN c USING (id) GROUP BY ROLLUP (id, a.id, c.id)
SELECT id / 3, id, sum(coalesce(a.id, c.id)) FROM a FULL JOIN c USING (id) GROUP BY ROLLUP (id / 3, id)
SELECT count(*) FROM (SELECT 1)
SELECT x FROM (SELECT 1.5::numeric(5, 1) x) p JOIN (SELECT 1.50 x) q USING (x)
SELECT x FROM (SELECT 1::bigint x) p JOIN (SELECT 1.0::numeric(5, 1) x) q USING (x)
WITH RECURSIVE r (i, n) AS (SELECT 1, 1.5::numeric(5, 1) UNION ALL SELECT i + 1, n * 1.11 FROM r WHERE i < 2) SELECT n FROM r
WITH RECURSIVE r (i, n) AS (SELECT 1, 1.5::numeric(5, 1) UNION ALL SELECT i + 1, n FROM r WHERE i < 2) SELECT n FROM r
SELECT x FROM (SELECT interval '1' day x) p JOIN (SELECT interval '24 hours' x) q USING (x)
SELECT x FROM (SELECT interval '1' day x) p JOIN (SELECT interval '24' hour x) q USING (x)
WITH RECURSIVE r (n) AS (SELECT interval '1' day UNION ALL SELECT n + interval '1' hour FROM r WHERE n < '26 hours') SELECT n FROM r
WITH RECURSIVE r (n) AS (SELECT time(6) '01:00' UNION ALL SELECT n + interval '1' hour FROM r WHERE n < '03:00') SELECT n FROM r
SELECT id, (SELECT sum(b.id::float8) FROM a b WHERE b.k = a.k) IN (SELECT k * 2 FROM c), (SELECT max(n / 2) FROM c WHERE c.k = a.k) > ALL (SELECT n FROM e) FROM a
SELECT id, (k, 1) NOT IN (SELECT c.k, (SELECT min(d.id::float8) FROM c d WHERE d.k = a.k) FROM c WHERE c.s = a.s) FROM a
SELECT id, CASE WHEN k <> 0 THEN (SELECT max(c.id::float8 / a.k) FROM c) >= ALL (SELECT id FROM c) END FROM a

-- A timestamp is not taken for the equal timestamptz
SELECT DISTINCT timestamp '2027-01-01', timestamptz '2027-01-01' FROM a
SELECT DISTINCT NULL::timestamptz, NULL::timestamp FROM a
SELECT DISTINCT CASE WHEN id > 3 THEN timestamp '2027-01-01' END, CASE WHEN id > 3 THEN timestamptz '2027-01-01' END FROM a
SELECT (CASE WHEN id > 3 THEN timestamp '2027-01-01' END)::text, (CASE WHEN id > 3 THEN timestamptz '2027-01-01' END)::text FROM a ORDER BY 1, 2, id
SELECT DISTINCT (CASE WHEN id > 3 THEN now() END)::text LIKE '%+00', (CASE WHEN id > 3 THEN localtimestamp END)::text LIKE '%+00' FROM a
SELECT x::text LIKE '%+00', y::text LIKE '%+00' FROM (SELECT DISTINCT now() x, localtimestamp y FROM a) p
SELECT timestamp '2027-01-01', timestamptz '2027-01-01', count(*) FROM a GROUP BY 1, 2
SELECT CASE WHEN id > 3 THEN timestamp '2027-01-01' END, CASE WHEN id > 3 THEN timestamptz '2027-01-01' END FROM a GROUP BY 1, 2
SELECT CASE WHEN id > 3 THEN timestamptz '2027-01-01' END FROM a GROUP BY id, CASE WHEN id > 3 THEN timestamp '2027-01-01' END
SELECT CASE WHEN id > 3 THEN timestamptz '2027-01-01' END FROM a GROUP BY CASE WHEN id > 3 THEN timestamp '2027-01-01' END
SELECT coalesce(t, '2027-01-01'), count(*) FROM a GROUP BY coalesce(t, timestamptz '2027-01-01')
SELECT CASE WHEN id > 3 THEN timestamp '2027-01-01' END, CASE WHEN k > 1 THEN timestamptz '2027-01-01' END FROM a GROUP BY ROLLUP (1, 2)
SELECT max(timestamp '2027-01-01'), max(timestamptz '2027-01-01'), min(DISTINCT timestamp '2027-01-01') FROM a
SELECT max((CASE WHEN id > 3 THEN timestamp '2027-01-01' END)::text), max((CASE WHEN id > 3 THEN timestamptz '2027-01-01' END)::text) FROM a
SELECT id, max(timestamp '2027-01-01') OVER (), max(timestamptz '2027-01-01') OVER () FROM a
SELECT id, lag(timestamp '2027-01-01') OVER w, lag(timestamptz '2027-01-01') OVER w, lag(t, 1, '2027-01-01') OVER w FROM a WINDOW w AS (ORDER BY id)
SELECT DISTINCT ON (1, 2) timestamptz '2027-01-01', timestamp '2027-01-01', id FROM a ORDER BY 1, 2, 3
SELECT DISTINCT CASE WHEN id > 3 THEN (SELECT timestamp '2027-01-01') END, CASE WHEN id > 3 THEN (SELECT timestamptz '2027-01-01') END FROM a
SELECT timestamp '2027-01-01', timestamptz '2027-01-01' UNION SELECT timestamp '2027-01-01', t FROM a
SELECT * FROM (SELECT timestamp '2027-01-01' x, id FROM a) p FULL JOIN (SELECT timestamptz '2027-01-01' y, id FROM c) q ON x = y AND p.id = q.id
WITH RECURSIVE r (x, y) AS (SELECT timestamp '2027-01-01', timestamptz '2027-01-01' UNION ALL SELECT x, y + interval '1 day' FROM r WHERE y < '2027-01-03') SELECT * FROM r

-- Arrays
SELECT ARRAY[1, 2.5, NULL], ARRAY['a b', '', 'NULL', 'x"y\z', NULL], ARRAY[true], ARRAY[]::int[], '{ 1 , 2 }'::int8[], '[0:1]={7,8}'::int[]
SELECT ARRAY[id, k], ARRAY[n], ARRAY[f], ARRAY[s, 'x'], ARRAY[t], ARRAY[b, NULL], ARRAY[t - t], ARRAY[s::bytea] FROM a
SELECT (ARRAY[id, k])[2], (ARRAY[n])[0], (ARRAY[s, s])[k], ('[0:1]={7,8}'::int[])[0], (ARRAY[1, 2, 3])[k:2], (ARRAY[1, 2, 3])[2:] FROM a
SELECT q.v[1], v[2], v[:1] FROM (SELECT ARRAY[id, k] AS v FROM a) q
SELECT array_length(v, 1), array_length(v, 2), array_lower(v, 1), array_upper(v, 1), cardinality(v), array_ndims(v) FROM (VALUES ('{}'::int[]), (NULL), ('[3:4]={1,NULL}')) q (v)
SELECT array_to_string(ARRAY[id, k], '-'), array_to_string(ARRAY[b, true], ',', '?'), array_to_string(ARRAY[t], s), ARRAY[t]::text, ARRAY[b]::text FROM a
SELECT ARRAY[n]::int[], ARRAY[id]::text[], ARRAY[s]::varchar(1)[], '{1.005}'::numeric(5, 2)[], ARRAY[k]::text::float8[], ARRAY[b]::text[] FROM a
SELECT ARRAY[1] || k, k || ARRAY[1], ARRAY[id] || ARRAY[1.5], ARRAY[s] || '{z}', NULL::int[] || 1, NULL::int[] || NULL::int[], '{}'::int[] || NULL::int[] FROM a
SELECT array_append(ARRAY[s], 'x'), array_prepend(0, '[0:0]={1}'::int[]), array_cat('[0:0]={1}'::int[], ARRAY[k::int]), array_remove(ARRAY[id, k], 1), array_position(ARRAY[id, k], k) FROM a
SELECT ARRAY[id, k] @> ARRAY[1::int8], ARRAY[k] <@ '{1,2}', ARRAY[s] && ARRAY['a', NULL], ARRAY[k] @> '{}' FROM a
SELECT ARRAY[1] = ARRAY[1::int8]
SELECT ARRAY[n] = '{1.0}', ARRAY[f] = '{0}', ARRAY[k, id] < ARRAY[1::int8, 2], ARRAY[s] IS DISTINCT FROM ARRAY[NULL], '[0:0]={1}' < ARRAY[1] FROM a
SELECT ARRAY[k, id] AS v FROM a UNION SELECT ARRAY[k] FROM a UNION SELECT '{}' UNION SELECT NULL ORDER BY v
SELECT ARRAY[s] AS v, count(*), count(ARRAY[k]), count(DISTINCT ARRAY[k]) FROM a GROUP BY 1 ORDER BY v DESC
SELECT a.id, q.v, coalesce(q.v, '{0}'), CASE WHEN b THEN q.v END, q.v IS NULL FROM a LEFT JOIN (SELECT id, ARRAY[k] AS v FROM c) q USING (id)
SELECT a.id, c.id FROM a JOIN c ON ARRAY[a.k] = ARRAY[c.k]
SELECT id, k = ANY (v), k <> ALL (v), 1.0 < ANY (v), NULL = ANY (v) FROM (SELECT id, k, CASE WHEN id > 8 THEN '{}' WHEN id < 8 THEN ARRAY[k + id - 1, nullif(id, 5)] END AS v FROM a) q
SELECT s LIKE ANY (ARRAY['a%', 'b']), s NOT LIKE ANY ('{a,b}'), s ~ ANY (string_to_array('^A,b', ',')), k = ANY ('{}'::int[]), k = ALL (NULL::int[]) FROM a
SELECT array_agg(k ORDER BY id), array_agg(s ORDER BY id DESC) FILTER (WHERE b), array_agg(DISTINCT n), array_agg(t ORDER BY id) FILTER (WHERE false) FROM a
SELECT k, array_agg(id ORDER BY id), (SELECT array_agg(c.s ORDER BY c.id) FROM c WHERE c.k = a.k) FROM a GROUP BY k
SELECT id, ARRAY(SELECT c.n FROM c WHERE c.k = a.k ORDER BY c.id DESC), ARRAY(SELECT id FROM e), (SELECT ARRAY[c.k] FROM c WHERE c.id = a.id) FROM a
SELECT '{{1},{2}}'::int[] -- refused
SELECT array_position(ARRAY[1.0], 1.00) -- refused
SELECT '{1,}'::int[]
SELECT '[1:3]={1}'::int[]
SELECT '{x}'::int[]
SELECT ARRAY[]

-- Functions that give rows, and LATERAL
SELECT * FROM unnest(ARRAY[3, NULL, 1]), unnest('{a}'::text[]) u, unnest('{}'::int[] || 1) w (x)
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY AS u (x, y)
SELECT * FROM generate_series(5, 1, -2) WITH ORDINALITY
SELECT * FROM upper('a'), lower('B') l, string_to_table('x,y', ',') AS p (part)
SELECT id, unnest(ARRAY[k, id]), generate_series(1, k) + 1, generate_subscripts('[4:4]={1}'::int[], 1) FROM a
SELECT id, unnest(ARRAY[9, 8, 7, 6, 5]) FROM a ORDER BY id DESC LIMIT 12
SELECT DISTINCT unnest(array_agg(s)) FROM a GROUP BY k
SELECT id, g FROM a, generate_series(1, k) g WHERE id < 9 AND g > 1
SELECT a.id, g, c.id FROM a, LATERAL generate_series(1, a.k) g LEFT JOIN c ON c.id = g
SELECT id, u.* FROM a LEFT JOIN LATERAL unnest(string_to_array(s, NULL)) WITH ORDINALITY u ON true
SELECT a.id, l.* FROM a, LATERAL (SELECT c.id, c.s, ARRAY[a.t] AS v FROM c WHERE c.k <= a.k ORDER BY c.id DESC LIMIT 2) l
SELECT a.id, l.* FROM a LEFT JOIN LATERAL (SELECT c.n FROM c WHERE c.k = a.k) l ON true WHERE a.id > 1
SELECT a.id, l.*, m.* FROM a JOIN LATERAL (SELECT sum(c.n) + a.n AS x FROM c WHERE c.k = a.k) l ON x > 2 CROSS JOIN LATERAL (SELECT x * a.id) m
SELECT (information_schema._pg_expandarray('[5:6]={7,8}'::int[])).n, (q.r).x FROM (SELECT information_schema._pg_expandarray(ARRAY['a', 'b']) AS r) q
SELECT * FROM pg_options_to_table(ARRAY['a=b=c', 'd'])
SELECT CASE WHEN b THEN unnest(ARRAY[1]) END FROM a
SELECT id FROM a WHERE unnest(ARRAY[true])
SELECT sum(unnest(ARRAY[1]))
SELECT id FROM a WHERE EXISTS (SELECT unnest(string_to_array(a.s, ',')))
SELECT id FROM a WHERE id IN (SELECT unnest(ARRAY[k, 3]) FROM c)

-- Subqueries that are run for each outer row
SELECT id, (SELECT c.n FROM c WHERE c.k >= a.k ORDER BY c.id LIMIT 1), EXISTS (SELECT 1 FROM c WHERE c.k = a.k OFFSET 1), k IN (SELECT k FROM c WHERE c.id < a.id GROUP BY k) FROM a
SELECT id, (SELECT max(x) FROM (SELECT c.id + a.id AS x FROM c ORDER BY c.id LIMIT 2) q), (SELECT max(id) FROM c) FROM a
SELECT id, (SELECT (SELECT e2.id FROM c e2 WHERE e2.id > c.id AND e2.id > a.k ORDER BY 1 LIMIT 1) FROM c WHERE c.id <= a.id ORDER BY c.id DESC LIMIT 1) FROM a
SELECT id, (WITH w AS (SELECT c.id FROM c WHERE c.id > a.id ORDER BY 1 LIMIT 2) SELECT sum(w.id * v.id) FROM w, w v) FROM a
SELECT a.id, c.id FROM a LEFT JOIN c ON c.id = (SELECT min(d.id) FROM c d WHERE d.k = a.k)
SELECT id, CASE WHEN k <> 0 THEN (SELECT 10 / a.k FROM c ORDER BY c.id LIMIT 1) END FROM a
SELECT k, (SELECT c.id FROM c WHERE c.k = a.k ORDER BY 1 LIMIT 1) FROM a GROUP BY k
SELECT k, (SELECT c.id FROM c WHERE c.k = a.id ORDER BY 1 LIMIT 1) FROM a GROUP BY k
SELECT (SELECT c.id FROM c WHERE c.k = a.k LIMIT 5) FROM a
SELECT (SELECT max(a.id) FROM c LIMIT 1) FROM a -- refused
WITH RECURSIVE r (id, depth) AS (SELECT 1::int8, 0 UNION ALL SELECT a.id, depth + 1 FROM r JOIN a ON a.k = r.id AND a.id > r.id) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (n * 3) % 7 FROM r) SELECT * FROM r
SELECT id, (WITH RECURSIVE r (n) AS (SELECT a.id UNION SELECT c.k FROM r, c WHERE c.id = r.n) SELECT count(*) FROM r) FROM a
WITH RECURSIVE r (n) AS (SELECT 1::int8 UNION SELECT max(n) FROM r) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1::int8 UNION SELECT n FROM a LEFT JOIN r ON false) SELECT * FROM r

-- JSON
SELECT to_json(id), to_json(n), to_json(f), to_json(s), to_json(b), to_json(t), to_json(t::date), to_json(t::timestamp), to_json(t - t), to_json(ARRAY[s, NULL]), to_jsonb(ARRAY[f]), to_jsonb(1e20::float8) FROM a
SELECT json_build_object('a', id, id, s, true, ARRAY[k], 'a', NULL), jsonb_build_object('long', n, 'a', 1, 'a', json_build_array(s, '{"x": 1}'::jsonb)), json_build_object(), jsonb_build_array() FROM a
SELECT json_build_object(s, 1) FROM a
SELECT json_build_object('a')
SELECT json_agg(s ORDER BY id), jsonb_agg(n ORDER BY id), json_agg(json_build_object('k', k) ORDER BY id), json_object_agg(id, s ORDER BY id), jsonb_object_agg(id % 2, k ORDER BY id), json_agg(id) FILTER (WHERE false) FROM a
SELECT j -> 'a' -> 1 ->> 'b', j['a'][0], j #>> '{a,1}', jsonb_extract_path_text(j, 'a', '1', 'b'), (j -> 'a' -> 0)::int + 1, j || '{"z": 1}', j - 'a', j ? 'a' FROM (SELECT jsonb_build_object('a', jsonb_build_array(id, jsonb_build_object('b', s))) AS j FROM a) q
SELECT j FROM unnest('{1,1.5,-3,null,true,false,"\"b\"","\"ab\"",[],[0],"[1,0]",[[]],"{}","{\"b\":1}","{\"aa\":0}","{\"a\":0,\"b\":0}"}'::jsonb[]) j ORDER BY j
SELECT count(DISTINCT to_jsonb(n)), count(to_json(n)) FROM (SELECT n FROM a UNION ALL SELECT n FROM c) q
SELECT to_json(id) FROM a ORDER BY 1
SELECT DISTINCT to_json(id) FROM e
SELECT * FROM json_each('{"b": [1,  2], "a": "x", "b": null}'), jsonb_each_text('{"b": [1,  2], "a": "x", "c": null}') t
SELECT value, e, jsonb_object_keys('{"b": 1, "a": 2}') FROM (SELECT value FROM json_array_elements('[1, "a", {"b" :null}]')) v, jsonb_array_elements_text('["x", null]') AS e (e)
SELECT * FROM jsonb_array_elements('{}')

-- Other spellings
TABLE c
SELECT id FROM ONLY a WHERE id IN (TABLE e) IS NULL
SELECT s COLLATE "C" < 'b', s ~ 'b' COLLATE pg_catalog.default, EXISTS (SELECT FROM c WHERE c.k = a.k), array_to_json(ARRAY[s]), 1 OPERATOR(pg_catalog.+) 2 * 3, 2 * 3 OPERATOR(pg_catalog.=) 6, k OPERATOR(pg_catalog.=) ANY (ARRAY[1]) FROM a
SELECT 2 OPERATOR(pg_catalog.*) 3 + 4
SELECT format('%I %L', 'a b', 1), quote_literal(k), quote_nullable(b) FROM a

-- Joins on several computed keys
SELECT x.id, y.id FROM a x JOIN a y ON extract(year FROM x.t) = extract(year FROM y.t) AND extract(month FROM x.t) = extract(month FROM y.t)
SELECT a.id, c.id FROM a FULL JOIN c ON a.id + 1 = c.id + 1 AND a.k + 1 = c.k + 1 AND a.id + 1 = c.k + 1
SELECT a.id, c.id FROM a, c WHERE a.n = c.n AND a.k = c.n AND a.id::int = c.id AND a.k::int = c.k
SELECT id, (SELECT count(*) FROM c WHERE c.id = a.id + 1 AND c.k = a.k + 1) FROM a
SELECT id FROM a WHERE (id + 1, k + 1) IN (SELECT id, k FROM c)
SELECT count(*) FROM a x JOIN a y ON x.id + 1 = y.id + 2 AND x.k + 0 = y.k + 0 JOIN c ON c.id + 0 = x.id + 1 AND c.k + 0 = y.k + 1

-- A subquery tells an outer -0 from 0
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.k = a.k AND c.n > a.f)
SELECT id, (SELECT max(c.s || a.f::text) FROM c WHERE c.k > a.f) FROM a
SELECT id, CASE WHEN id < 6 THEN (SELECT max(c.s || r::text || f::text) FROM c) END FROM (SELECT id, f, -f::real AS r FROM a) q

-- An equality does not match NULLs, though another key of its join does
SELECT x.id, y.id FROM a x LEFT JOIN a y ON x.id IS NOT DISTINCT FROM y.id WHERE x.k = y.k
SELECT x.id, y.id FROM a x RIGHT JOIN a y ON x.id IS NOT DISTINCT FROM y.id WHERE x.s = y.s AND y.k = x.k
SELECT x.id, y.id FROM a x FULL JOIN a y ON x.id IS NOT DISTINCT FROM y.id WHERE x.k = y.k
SELECT x.id, y.id, z.id FROM a x JOIN a y ON x.k IS NOT DISTINCT FROM y.k JOIN a z ON z.k = y.k
SELECT x.id, y.id, z.id FROM a x JOIN a y ON x.k = y.k JOIN a z ON z.s IS NOT DISTINCT FROM y.s
SELECT id FROM a x WHERE k = (SELECT max(k) FROM a y WHERE y.id BETWEEN x.id AND x.id)
