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

    PERFORM check_triggers();

    FOR found_name IN SELECT name FROM tables WHERE is_keyed LOOP
        EXECUTE format('SELECT %I(-1, 0, 0)', found_name || '_merge');
    END LOOP;

    -- Whether these refuse an epoch depends on its rows. `keys` is null if publishing adds no row to the table.
    FOR found_name IN
        SELECT relation FROM (
            VALUES ('epochs', 1, false), ('epoch_offsets', 1, false), ('counts', 1, false), ('job', 0, false), ('receipts', NULL, true)
            UNION ALL SELECT name || '_rows', 1, true FROM tables WHERE is_keyed
            UNION ALL SELECT name || '_changes', NULL, true FROM tables WHERE is_keyed
        ) AS touched (relation, keys, loses_rows), to_regclass(quote_ident(relation)) AS own
        WHERE EXISTS (
            SELECT FROM pg_constraint
            WHERE contype IN ('c', 'f', 'x') AND (keys IS NOT NULL AND conrelid = own OR loses_rows AND confrelid = own)
        ) OR keys < (SELECT count(*) FROM pg_index WHERE indrelid = own AND indisunique AND indisvalid)
    LOOP
        RAISE 'a constraint or a unique index was added to `%`, and could refuse rows: drop it', found_name;
    END LOOP;

    PERFORM add_to_count('', 0, digest_of(job)), (SELECT count(*) FROM unpublished) FROM job;
    FOR found_name IN TABLE written UNION ALL SELECT 'aside' LOOP
        EXECUTE format('DELETE FROM %I WHERE false', found_name);
    END LOOP;
    INSERT INTO epochs SELECT 0, now(), 0, 0 WHERE false;
    INSERT INTO epoch_offsets SELECT 0, '', 0, 0 WHERE false;
    UPDATE job SET head = head, trimmed = trimmed WHERE false;
END $$;
