-- Tells a whole copy of the sink's tables from one with rows missing or doubled, without the original at hand.

-- How many rows each table has, as of the head. Publishing keeps `total` up to date without counting.
-- `place` is where the table was when that was last known to be true. A dump carries it to where it no longer fits.
CREATE TABLE counts (relation text PRIMARY KEY, total bigint NOT NULL, place text);

CREATE VIEW counted AS
    SELECT unnest(ARRAY['epochs', 'epoch_offsets']) AS relation
    UNION ALL SELECT name || '_changes' FROM tables
    UNION ALL SELECT name || '_rows' FROM tables WHERE is_keyed;

CREATE FUNCTION place_of(relation text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT concat_ws(':', system_identifier, pg_database.oid, to_regclass(quote_ident(relation))::oid)
    FROM pg_control_system(), pg_database WHERE datname = current_database()
$$;

CREATE FUNCTION start_count(relation text) RETURNS void LANGUAGE sql AS $$
    DELETE FROM counts WHERE relation = $1;
    INSERT INTO counts VALUES ($1, 0, place_of($1));
$$;
SELECT start_count(relation) FROM counted;

CREATE FUNCTION add_to_count(relation text, added bigint) RETURNS void LANGUAGE sql AS $$
    UPDATE counts SET total = total + $2 WHERE relation = $1 AND $2 <> 0
$$;

-- The rows of transactions that are committed and not yet published.
CREATE VIEW unpublished AS
    SELECT relation, sum(total)::bigint AS total
    FROM receipts, unnest(relations, totals) AS copied (relation, total) GROUP BY relation;

CREATE FUNCTION count_published(name text) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE
    present bigint;
BEGIN
    EXECUTE format('SELECT count(*) FROM %I', name) INTO present;
    RETURN present - coalesce((SELECT total FROM unpublished WHERE relation = name), 0);
END $$;

-- Reads only the tables that are in a new place. Being stable, it sees them all at one moment, even while the job runs.
CREATE FUNCTION check_counts() RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
    moved record;
    present bigint;
    is_current boolean;
BEGIN
    FOR moved IN
        SELECT relation, total, name, definition LIKE '%deletes: true' AS has_deletes
        FROM counted LEFT JOIN counts USING (relation) LEFT JOIN tables ON relation = name || '_rows'
        WHERE place IS DISTINCT FROM place_of(relation)
    LOOP
        present := count_published(moved.relation);
        IF present IS DISTINCT FROM moved.total THEN
            RAISE 'the table `%` has % rows, and should have %: this is no whole copy (see docs/postgres.md)',
                moved.relation, present, coalesce(moved.total::text, 'an entry in `counts`');
        END IF;
        CONTINUE WHEN moved.name IS NULL;
        -- Current rows from another time can be just as many.
        EXECUTE format(
            'SELECT (SELECT count(*) FROM %1$I WHERE epoch >= changed.newest)
                = (SELECT count(*) FROM %2$I WHERE epoch = changed.newest %3$s)
            FROM (SELECT max(epoch) FROM %2$I WHERE epoch <= (SELECT head FROM job)) AS changed (newest)',
            moved.relation, moved.name || '_changes', CASE WHEN moved.has_deletes THEN 'AND NOT deleted' END
        ) INTO is_current;
        IF NOT is_current THEN
            RAISE 'the tables `%` and `%_changes` are of different times (see docs/postgres.md)', moved.relation, moved.name;
        END IF;
    END LOOP;
END $$;

-- A copy that has passed is not counted again.
CREATE FUNCTION admit_copy() RETURNS void LANGUAGE sql SET search_path FROM CURRENT AS $$
    SELECT check_counts();
    UPDATE counts SET place = place_of(relation) WHERE place IS DISTINCT FROM place_of(relation);
$$;

-- For an operator who has deleted rows on purpose: takes the tables to be right as they are.
CREATE FUNCTION recount() RETURNS void LANGUAGE sql SET search_path FROM CURRENT AS $$
    SELECT FROM job FOR UPDATE;
    DELETE FROM counts;
    INSERT INTO counts SELECT relation, count_published(relation), place_of(relation) FROM counted;
$$;
