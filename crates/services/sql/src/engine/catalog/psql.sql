-- Pairs of statements: one that psql sends for \d, and one with its columns and no rows. See idioms.rs.

SELECT pol.polname, pol.polpermissive, CASE WHEN pol.polroles = '{0}' THEN NULL ELSE
    pg_catalog.array_to_string(array(select rolname from pg_catalog.pg_roles where oid = any (pol.polroles) order by
    1),',') END, pg_catalog.pg_get_expr(pol.polqual, pol.polrelid), pg_catalog.pg_get_expr(pol.polwithcheck,
    pol.polrelid), CASE pol.polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN
    'DELETE' END AS cmd FROM pg_catalog.pg_policy pol WHERE pol.polrelid = '1' ORDER BY 1;
SELECT NULL::text AS "polname", NULL::bool AS "polpermissive", NULL::text AS "case", NULL::text AS "pg_get_expr",
    NULL::text AS "pg_get_expr", NULL::text AS "cmd" WHERE false

SELECT oid, stxrelid::pg_catalog.regclass, stxnamespace::pg_catalog.regnamespace::pg_catalog.text AS nsp, stxname,
    pg_catalog.pg_get_statisticsobjdef_columns(oid) AS columns, 'd' = any(stxkind) AS ndist_enabled, 'f' = any(stxkind)
    AS deps_enabled, 'm' = any(stxkind) AS mcv_enabled, stxstattarget FROM pg_catalog.pg_statistic_ext WHERE stxrelid =
    '1' ORDER BY nsp, stxname;
SELECT NULL::int AS "oid", NULL::text AS "stxrelid", NULL::text AS "nsp", NULL::text AS "stxname", NULL::text AS
    "columns", NULL::bool AS "ndist_enabled", NULL::bool AS "deps_enabled", NULL::bool AS "mcv_enabled", NULL::int AS
    "stxstattarget" WHERE false

SELECT pubname , NULL , NULL FROM pg_catalog.pg_publication p JOIN pg_catalog.pg_publication_namespace pn ON p.oid =
    pn.pnpubid JOIN pg_catalog.pg_class pc ON pc.relnamespace = pn.pnnspid WHERE pc.oid ='1' and
    pg_catalog.pg_relation_is_publishable('1') UNION SELECT pubname , pg_get_expr(pr.prqual, c.oid) , (CASE WHEN
    pr.prattrs IS NOT NULL THEN (SELECT string_agg(attname, ', ') FROM pg_catalog.generate_series(0,
    pg_catalog.array_upper(pr.prattrs::pg_catalog.int2[], 1)) s, pg_catalog.pg_attribute WHERE attrelid = pr.prrelid AND
    attnum = prattrs[s]) ELSE NULL END) FROM pg_catalog.pg_publication p JOIN pg_catalog.pg_publication_rel pr ON p.oid
    = pr.prpubid JOIN pg_catalog.pg_class c ON c.oid = pr.prrelid WHERE pr.prrelid = '1' UNION SELECT pubname , NULL ,
    NULL FROM pg_catalog.pg_publication p WHERE p.puballtables AND pg_catalog.pg_relation_is_publishable('1') ORDER BY 1;
SELECT NULL::text AS "pubname", NULL::text AS "?column?", NULL::text AS "?column?" WHERE false

SELECT c.oid::pg_catalog.regclass FROM pg_catalog.pg_class c, pg_catalog.pg_inherits i WHERE c.oid = i.inhparent AND
    i.inhrelid = '1' AND c.relkind != 'p' AND c.relkind != 'I' ORDER BY inhseqno;
SELECT NULL::text AS "oid" WHERE false

SELECT c.oid::pg_catalog.regclass, c.relkind, inhdetachpending, pg_catalog.pg_get_expr(c.relpartbound, c.oid) FROM
    pg_catalog.pg_class c, pg_catalog.pg_inherits i WHERE c.oid = i.inhrelid AND i.inhparent = '1' ORDER BY
    pg_catalog.pg_get_expr(c.relpartbound, c.oid) = 'DEFAULT', c.oid::pg_catalog.regclass::pg_catalog.text;
SELECT NULL::text AS "oid", NULL::text AS "relkind", NULL::bool AS "inhdetachpending", NULL::text AS "pg_get_expr" WHERE
    false
