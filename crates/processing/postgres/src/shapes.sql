-- Fails if a table has been altered so that it could show other rows than the job wrote, without any error.
DO $$
DECLARE
    -- The public schema. The private one is the session's.
    shown text := left(current_schema(), -length('_weir'));
    own record;
    odd record;
    may_have_parts boolean;
    has_lost_its_view boolean;
BEGIN
    FOR own IN
        WITH declared AS (
            SELECT name, is_keyed, split_part(definition, ';', 1) AS fields, definition LIKE '%deletes: true' AS has_deletes,
                CASE WHEN EXISTS (
                    SELECT FROM regexp_matches(split_part(definition, ';', 2), '"[^"]+"', 'g') AS key
                    WHERE strpos(definition, key[1] || ' timestamptz') > 0
                ) THEN ', _early bytea NOT NULL' END AS early
            FROM tables
        ), made (relation, view, fields) AS (
            VALUES
                ('job', NULL, 'owner text NOT NULL, fence bigint NOT NULL, head bigint NOT NULL, trimmed bigint NOT NULL, '
                    'offered bigint, is_decided boolean NOT NULL, fenced_by numeric'),
                ('tables', NULL, 'name text NOT NULL, definition text NOT NULL, is_keyed boolean NOT NULL'),
                ('receipts', NULL, 'generation bigint NOT NULL, epoch bigint NOT NULL, writer bigint NOT NULL, '
                    'relations text[], totals bigint[], digests numeric[], written_at timestamptz'),
                ('counts', NULL, 'relation text NOT NULL, total bigint NOT NULL, digest numeric NOT NULL, place text'),
                ('aside', NULL, 'generation bigint NOT NULL, epoch bigint NOT NULL, relation text NOT NULL, line text NOT NULL'),
                ('epochs', 'epochs', 'epoch bigint NOT NULL, committed_at timestamptz NOT NULL, generation bigint, running_ms bigint'),
                ('epoch_offsets', 'epoch_offsets',
                    'epoch bigint NOT NULL, topic text NOT NULL, log_partition bigint NOT NULL, next_offset bigint NOT NULL'),
                ('log_gaps', 'log_gaps', 'topic text NOT NULL, log_partition bigint NOT NULL, first_offset bigint NOT NULL, '
                    'next_offset bigint NOT NULL, epoch bigint NOT NULL'),
                ('lost_epochs', NULL, 'epoch bigint NOT NULL')
            UNION ALL SELECT name || '_changes', name || CASE WHEN is_keyed THEN '_changes' ELSE '' END, concat(
                CASE WHEN has_deletes THEN replace(fields, ' NOT NULL', '') || ', deleted boolean NOT NULL' ELSE fields END,
                ', epoch bigint NOT NULL, _order bigint NOT NULL', early
            ) FROM declared
            UNION ALL SELECT name || '_rows', name, concat(fields, ', epoch bigint NOT NULL', early) FROM declared WHERE is_keyed
        )
        SELECT made.*, to_regclass(quote_ident(relation)) AS oid FROM made
    LOOP
        -- Whatever needs a missing table fails by itself.
        CONTINUE WHEN own.oid IS NULL;
        -- Only changes can be partitioned, and not under the merge of 0.2.0.
        may_have_parts := own.relation ~ '_changes$' AND NOT EXISTS (
            SELECT FROM pg_proc WHERE oid = to_regproc(left(own.relation, -length('changes')) || 'merge') AND prosrc NOT LIKE '%.tableoid%'
        );
        FOR odd IN
            WITH RECURSIVE parts (oid) AS (
                SELECT own.oid::oid UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = parts.oid)) FROM parts
            ) SELECT oid, relname, relkind, relpersistence, relispartition FROM pg_class WHERE oid = ANY (ARRAY(TABLE parts))
        LOOP
            IF NOT (odd.relkind = 'r' OR odd.relkind = 'p' AND may_have_parts)
                OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = odd.oid) AND (odd.oid = own.oid OR NOT odd.relispartition)
            THEN
                RAISE '`%` is no plain table, and could lose rows: undo its partitioning or inheritance', own.relation;
            ELSIF odd.relpersistence <> 'p' THEN
                RAISE '`%` is unlogged, so a crash would empty it: alter it with SET LOGGED', odd.relname;
            ELSIF row_security_active(odd.oid) OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = odd.oid)
                -- The type's bits mean FOR EACH ROW, BEFORE, INSERT and DELETE.
                OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = odd.oid AND tgtype & 3 = 3)
            THEN
                RAISE 'a rule, row security or a trigger BEFORE each row was added to `%`, and could change or drop rows: remove it',
                    odd.relname;
            ELSIF odd.oid <> own.oid AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = odd.oid AND tgtype & 12 <> 0 AND NOT tgisinternal) THEN
                RAISE 'a trigger on `%` would also run for rows that are never shown: remove it', odd.relname;
            END IF;
        END LOOP;

        -- Rows are written by position, and the server converts or rounds a value to fit its column.
        SELECT * INTO odd FROM (
            SELECT position, coalesce(field[1], attname) AS name, field[2] AS type,
                field IS NOT NULL AND (
                    (field[1], replace(replace(field[2], ', ', ','), 'timestamptz', 'timestamp with time zone'))
                        IS DISTINCT FROM (attname::text, replace(format_type(atttypid, atttypmod), '"', ''))
                    OR EXISTS (SELECT FROM pg_collation WHERE oid = attcollation AND NOT collisdeterministic)
                ) AS differs,
                attnotnull AND CASE WHEN field IS NULL THEN NOT atthasdef AND attidentity = '' ELSE field[3] IS NULL END AS is_strict,
                field IS NULL AND attgenerated = '' AND own.relation ~ '_changes$' AS is_added
            FROM regexp_matches(
                own.fields, '(?:^|, )"?([^" ]+)"? (double precision|numeric[(]38, [0-9]+[)]|[^ ,]+)( NOT NULL)?', 'g'
            ) WITH ORDINALITY AS wanted (field, position)
            FULL JOIN (
                SELECT row_number() OVER (ORDER BY attnum) AS position, attname, atttypid, atttypmod, attcollation, attnotnull,
                    atthasdef, attidentity, attgenerated
                FROM pg_attribute WHERE attrelid = own.oid AND attnum > 0 AND NOT attisdropped
            ) AS present USING (position)
        ) AS compared WHERE differs OR is_added OR is_strict ORDER BY position LIMIT 1;
        IF odd.differs THEN
            RAISE 'the column `%` does not exist in `%` as it was made: make it column % again, of type % and with a '
                'deterministic collation, if any', odd.name, own.relation, odd.position, odd.type;
        ELSIF odd.is_added THEN
            RAISE 'the column `%` was added to `%`, whose rows are written and counted whole: drop it', odd.name, own.relation;
        ELSIF odd.is_strict THEN
            RAISE 'NOT NULL was added to the column `%` of `%`, and could refuse rows: drop it', odd.name, own.relation;
        END IF;

        -- A view follows a table that is renamed, and not the one that takes its name.
        WITH RECURSIVE read (oid) AS (
            SELECT to_regclass(quote_ident(shown) || '.' || quote_ident(own.view))::oid
            UNION SELECT unnest(ARRAY(
                SELECT refobjid FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass
                    AND objid = (SELECT oid FROM pg_rewrite WHERE ev_class = read.oid AND rulename = '_RETURN')
            )) FROM read
        ) SELECT every(oid <> own.oid) AND (
            -- The name of a table that the job no longer has is free. Only a writer knows which those are.
            own.relation !~ '_(rows|changes)$'
            OR regexp_replace(own.relation, '_(rows|changes)$', '') = ANY (string_to_array(current_setting('weir.tables', true), ' '))
            OR bool_or(EXISTS (
                SELECT FROM pg_class WHERE pg_class.oid = read.oid AND relnamespace = to_regnamespace(quote_ident(current_schema()))
                    AND relname NOT IN ('epochs', 'epoch_offsets', 'log_gaps', 'lost_epochs', 'job')
                    AND regexp_replace(relname, '_(rows|changes)$', '') NOT IN (SELECT name FROM tables)
            ))
        ) INTO has_lost_its_view FROM read;
        IF has_lost_its_view THEN
            RAISE '`%.%` does not read `%`, to which the job writes: drop it with CASCADE, and Weir makes the view '
                'again, without its grants',
                shown, own.view, own.relation;
        END IF;
    END LOOP;
END $$;
