-- Fails if `publish` would, for any reason that can be known beforehand. It touches no row.
--
-- It runs each of that function's statements on no rows, since only the server knows all its reasons: a missing key or
-- column, a right, a publication that needs a replica identity.
DO $$
DECLARE
    found_name text;
BEGIN
    PERFORM set_config('enable_seqscan', 'off', true);
    IF (SELECT count(*) FROM job) <> 1 THEN
        RAISE 'the sink''s table `job` must have one row';
    ELSIF EXISTS (SELECT FROM epochs WHERE epoch > (SELECT head FROM job)) THEN
        RAISE 'the sink''s tables `epochs` and `job` are of different times';
    ELSIF NOT has_function_privilege('publish(bigint, bigint[], bigint[], text[], bigint[], bigint[], float8, bigint)', 'EXECUTE') THEN
        RAISE 'permission denied for function publish';
    END IF;

    -- A restore makes a table's indexes after its rows, so one without any may lack rows too.
    FOR found_name IN SELECT unnest(ARRAY['tables', 'counts']) UNION ALL TABLE counted LOOP
        IF NOT EXISTS (SELECT FROM pg_index WHERE indrelid = quote_ident(found_name)::regclass AND indisvalid) THEN
            RAISE 'the table `%` has no index, as after a restore that did not finish', found_name;
        END IF;
    END LOOP;

    -- These would not fail. They would show other rows than the job wrote.
    FOR found_name IN SELECT relation FROM counted WHERE relation NOT IN ('epochs', 'epoch_offsets') LOOP
        IF EXISTS (
            SELECT FROM pg_class WHERE oid = quote_ident(found_name)::regclass AND (
                row_security_active(oid) OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = pg_class.oid)
                -- The type's lowest bits mean FOR EACH ROW, and BEFORE.
                OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = pg_class.oid AND tgtype & 3 = 3)
            )
        ) THEN
            RAISE 'a rule, row security or a trigger BEFORE each row was added to `%`, and could change or drop rows: remove it', found_name;
        END IF;
    END LOOP;
    PERFORM check_triggers();

    FOR found_name IN SELECT name FROM tables WHERE is_keyed LOOP
        EXECUTE format('SELECT %I(-1, 0, 0)', found_name || '_merge');
        -- Whether these refuse an epoch depends on its rows.
        IF EXISTS (
            SELECT FROM pg_constraint
            WHERE quote_ident(found_name || '_rows')::regclass IN (conrelid, confrelid) AND contype IN ('c', 'f', 'x')
        ) OR 1 < (
            SELECT count(*) FROM pg_index
            WHERE indrelid = quote_ident(found_name || '_rows')::regclass AND indisunique AND indisvalid
        ) THEN
            RAISE 'a constraint or a unique index was added to `%_rows`, and could refuse rows: drop it', found_name;
        END IF;
    END LOOP;

    PERFORM add_to_count('', 0, digest_of(job)), (SELECT count(*) FROM unpublished) FROM job;
    FOR found_name IN TABLE written UNION ALL SELECT 'aside' LOOP
        EXECUTE format('DELETE FROM %I WHERE false', found_name);
    END LOOP;
    INSERT INTO epochs SELECT 0, now(), 0, 0 WHERE false;
    INSERT INTO epoch_offsets SELECT 0, '', 0, 0 WHERE false;
    UPDATE job SET head = head, trimmed = trimmed WHERE false;
END $$;
