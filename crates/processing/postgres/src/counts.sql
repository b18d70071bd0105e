-- Tells a whole copy of the sink's tables from one with rows missing, doubled or edited, without the original at hand.

-- How many rows each table has as of the head, and the sum of their digests. Publishing keeps both up to date.
-- `place` is where the table was when that was last known to be true. A dump carries it to where it no longer fits.
CREATE TABLE counts (relation text PRIMARY KEY, total bigint NOT NULL, digest numeric NOT NULL, place text);

-- A row's binary form depends on no setting but the client's encoding, and a dump keeps it.
CREATE FUNCTION digest_of(anyelement) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT ('x' || encode(substr(sha256(record_send($1)), 1, 8), 'hex'))::bit(64)::bigint
$$;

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
    INSERT INTO counts VALUES ($1, 0, 0, place_of($1));
$$;
SELECT start_count(relation) FROM counted;

CREATE FUNCTION add_to_count(relation text, added bigint, digests numeric) RETURNS void LANGUAGE sql AS $$
    UPDATE counts SET total = total + $2, digest = digest + coalesce($3, 0) WHERE relation = $1 AND ($2 <> 0 OR $3 <> 0)
$$;

-- The sum of the digests of a worker's own rows, whose `_order` is in `own`. Those of others may be committed already.
CREATE FUNCTION digest_copied(relation text, epoch bigint, own int8range) RETURNS numeric LANGUAGE plpgsql
SET enable_seqscan = off AS $$
DECLARE
    digest numeric;
BEGIN
    EXECUTE format('SELECT sum(digest_of(_row)) FROM %I AS _row WHERE epoch = $1 AND _order <@ $2', relation)
    INTO digest USING epoch, own;
    RETURN digest;
END $$;

-- The rows of transactions that are committed and not yet published.
CREATE VIEW unpublished AS
    SELECT relation, sum(total)::bigint AS total, sum(digest) AS digest
    FROM receipts, unnest(relations, totals, digests) AS copied (relation, total, digest) GROUP BY relation;

CREATE FUNCTION count_published(name text, OUT total bigint, OUT digest numeric) LANGUAGE plpgsql STABLE
SET client_encoding = 'UTF8' SET max_parallel_workers_per_gather = 0 AS $$
BEGIN
    EXECUTE format('SELECT count(*), coalesce(sum(digest_of(_row)), 0) FROM %I AS _row', name) INTO total, digest;
    total := total - coalesce((SELECT unpublished.total FROM unpublished WHERE relation = name), 0);
    digest := digest - coalesce((SELECT unpublished.digest FROM unpublished WHERE relation = name), 0);
END $$;

-- Reads only the tables that are in a new place. Being stable, it sees them all at one moment, even while the job runs.
CREATE FUNCTION check_counts() RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
    moved record;
    present record;
    is_current boolean;
BEGIN
    FOR moved IN
        SELECT relation, total, digest, name, definition LIKE '%deletes: true' AS has_deletes
        FROM counted LEFT JOIN counts USING (relation) LEFT JOIN tables ON relation = name || '_rows'
        WHERE place IS DISTINCT FROM place_of(relation)
    LOOP
        SELECT * INTO present FROM count_published(moved.relation);
        IF present.total IS DISTINCT FROM moved.total THEN
            RAISE 'the table `%` has % rows, and should have %: this is no whole copy (see docs/postgres.md)',
                moved.relation, present.total, coalesce(moved.total::text, 'an entry in `counts`');
        END IF;
        IF moved.name IS NOT NULL THEN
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
        END IF;
        IF present.digest <> moved.digest THEN
            RAISE 'the table `%` has other values than the job wrote: this is no true copy (see docs/postgres.md)', moved.relation;
        END IF;
    END LOOP;
END $$;

-- A copy that has passed is not counted again.
CREATE FUNCTION admit_copy() RETURNS void LANGUAGE sql SET search_path FROM CURRENT AS $$
    SELECT check_counts();
    UPDATE counts SET place = place_of(relation) WHERE place IS DISTINCT FROM place_of(relation);
$$;

-- For an operator who has deleted or changed rows on purpose: takes the tables to be right as they are.
CREATE FUNCTION recount() RETURNS void LANGUAGE sql SET search_path FROM CURRENT AS $$
    SELECT FROM job FOR UPDATE;
    DELETE FROM counts;
    INSERT INTO counts SELECT relation, total, digest, place_of(relation) FROM counted, count_published(relation);
$$;
