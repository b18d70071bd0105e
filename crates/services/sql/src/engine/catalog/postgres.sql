-- Writes postgres.txt: the columns of the catalog's tables, and the rows that are the same in every PostgreSQL 15.
--
--     psql -XqAt -f postgres.sql > postgres.txt
--
-- A table is a line of its number, kind, schema and name, and then `name:type` for each column, with `!` if it is never
-- NULL. Its rows follow, as COPY writes them. A table that is named here, and gets no rows here or in rows/, is empty.
-- The table `others` has the names of all of PostgreSQL's functions and views, to tell what is lacking from what is misspelt.
CREATE FUNCTION pg_temp.heading(relation regclass) RETURNS text LANGUAGE sql AS $$
    SELECT concat_ws(' ', '#', c.oid, relkind, relnamespace::regnamespace, relname, string_agg(
        attname || ':' || CASE
            WHEN typname = 'yes_or_no' THEN 'varchar3'
            WHEN typname IN ('pg_ndistinct', 'pg_dependencies', 'pg_mcv_list', '_pg_statistic') THEN 'anyarray'
            ELSE (SELECT b.typname FROM pg_type b WHERE b.oid = coalesce(nullif(t.typbasetype, 0), t.oid))
        END || CASE WHEN attnotnull THEN '!' ELSE '' END, ' ' ORDER BY attnum))
    FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 JOIN pg_type t ON t.oid = atttypid
    WHERE c.oid = relation GROUP BY c.oid, relkind, relnamespace, relname $$;

CREATE TEMP VIEW types AS
    WITH own AS (SELECT oid, typarray FROM pg_type WHERE typname = ANY (string_to_array(
        'bool bytea char name int8 int2 int2vector int4 regproc text oid xid oidvector json pg_node_tree float4 float8 '
        'unknown inet aclitem bpchar varchar date time timestamp timestamptz interval numeric regclass regtype cstring '
        'anyarray void internal pg_lsn jsonb regnamespace regrole record trigger event_trigger table_am_handler index_am_handler', ' ')))
    SELECT * FROM pg_type WHERE oid IN (SELECT oid FROM own UNION SELECT typarray FROM own);
CREATE TEMP VIEW classes AS
    SELECT * FROM pg_opclass WHERE opcmethod = 403 AND opcdefault AND opcintype IN (SELECT oid FROM types);

SELECT pg_temp.heading('pg_type');
COPY (SELECT * FROM types ORDER BY oid) TO STDOUT;
SELECT pg_temp.heading('pg_proc');
COPY (SELECT * FROM pg_proc WHERE oid IN (
    SELECT unnest(ARRAY[typinput, typoutput, typreceive, typsend, typmodin, typmodout, typanalyze, typsubscript]) FROM types
    UNION SELECT amhandler FROM pg_am WHERE amname IN ('heap', 'btree')) ORDER BY oid) TO STDOUT;
SELECT pg_temp.heading('pg_am');
COPY (SELECT * FROM pg_am WHERE amname IN ('heap', 'btree') ORDER BY oid) TO STDOUT;
SELECT pg_temp.heading('pg_opclass');
COPY (SELECT * FROM classes ORDER BY oid) TO STDOUT;
SELECT pg_temp.heading('pg_opfamily');
COPY (SELECT * FROM pg_opfamily WHERE oid IN (SELECT opcfamily FROM classes) ORDER BY oid) TO STDOUT;
SELECT pg_temp.heading('pg_collation');
COPY (SELECT * FROM pg_collation WHERE collname IN ('default', 'C', 'POSIX') ORDER BY oid) TO STDOUT;
SELECT pg_temp.heading('pg_language');
COPY (SELECT oid, lanname, lanowner, lanispl, lanpltrusted, 0, 0, 0, lanacl FROM pg_language WHERE lanname = 'internal') TO STDOUT;
SELECT pg_temp.heading('pg_tablespace');
COPY (SELECT * FROM pg_tablespace WHERE spcname = 'pg_default') TO STDOUT;

SELECT pg_temp.heading(oid) FROM pg_class
WHERE relnamespace = 'pg_catalog'::regnamespace AND (
    relkind = 'r' AND relname <> ALL ('{pg_type,pg_proc,pg_am,pg_opclass,pg_opfamily,pg_collation,pg_language,pg_tablespace}')
    OR relname = ANY (string_to_array(
        'pg_available_extension_versions pg_available_extensions pg_group pg_indexes pg_matviews pg_policies '
        'pg_prepared_xacts pg_publication_tables pg_replication_slots pg_roles pg_rules pg_seclabels pg_sequences '
        'pg_settings pg_stat_all_tables pg_stat_user_tables pg_statio_all_tables pg_statio_user_tables pg_stats '
        'pg_tables pg_user pg_user_mappings pg_views', ' ')))
OR relnamespace = 'information_schema'::regnamespace AND relname = ANY (string_to_array(
    'check_constraints columns constraint_column_usage domains key_column_usage parameters referential_constraints '
    'role_table_grants routines schemata sequences table_constraints table_privileges tables triggers views', ' '))
ORDER BY relnamespace, relname;

SELECT '# 0 f pg_catalog pg_available_extensions() name:name default_version:text comment:text';
SELECT '# 0 f pg_catalog pg_get_keywords() word:text catcode:char barelabel:bool catdesc:text baredesc:text';
COPY (SELECT * FROM pg_get_keywords()) TO STDOUT;
SELECT '# 0 f - others name:text';
SELECT DISTINCT CASE WHEN pronamespace = 11 THEN '' ELSE 'information_schema.' END || proname FROM pg_proc
WHERE oid < 16384 AND NOT ARRAY['internal', 'cstring']::regtype[]::oid[] && (proargtypes::oid[] || prorettype)
    AND oid NOT IN (SELECT oprcode FROM pg_operator WHERE obj_description(oprcode, 'pg_proc') LIKE 'implementation of%')
UNION SELECT relnamespace::regnamespace || '.' || relname FROM pg_class WHERE oid < 16384 AND relkind = 'v' ORDER BY 1;
