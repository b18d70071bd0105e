-- The sink's own tables and functions. They go into the private schema, which is the session's search path.

-- One row. `head` is the newest epoch that is shown or skipped, and the changes of those up to `trimmed` are gone.
-- `offered` is the generation whose next epoch may have been decided. With `is_decided`, it has been.
-- `fenced_by` is a random number of the recovery that raised the fence.
CREATE TABLE job (
    owner text NOT NULL, fence bigint NOT NULL, head bigint NOT NULL, trimmed bigint NOT NULL,
    offered bigint, is_decided boolean NOT NULL DEFAULT false, fenced_by numeric
);
INSERT INTO job VALUES ('{owner}', 0, 0, 0);

CREATE TABLE tables (name text PRIMARY KEY, definition text NOT NULL, is_keyed boolean NOT NULL);

-- Each transaction adds a row for itself. Once it is no longer prepared, only this tells committed from lost.
-- It says how many rows the transaction has for each table, and the sum of their digests.
CREATE TABLE receipts (
    generation bigint NOT NULL, epoch bigint NOT NULL, writer bigint NOT NULL,
    relations text[], totals bigint[], digests numeric[], written_at timestamptz DEFAULT clock_timestamp(),
    UNIQUE (generation, epoch, writer)
);

-- `running_ms` is for how long the job had run by then. Changes expire by that, so neither a stop nor a wrong clock counts.
CREATE TABLE epochs (epoch bigint PRIMARY KEY, committed_at timestamptz NOT NULL, generation bigint, running_ms bigint);
CREATE TABLE epoch_offsets (
    epoch bigint, topic text, log_partition bigint, next_offset bigint NOT NULL,
    PRIMARY KEY (epoch, topic, log_partition)
);

-- Fails a reader of changes that has got as far as an expired epoch. Its cost puts it after the reader's own conditions.
CREATE FUNCTION expired(epoch bigint) RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE COST 1000 AS $$
BEGIN
    RAISE 'the query may need the changes of epoch %, which have expired', epoch USING ERRCODE = '72000',
        HINT = 'Compare `epoch` with a number or a subquery, or SET weir.expired_changes = ''skip''.';
END $$;

CREATE FUNCTION check_fence(state job, caller text, generation bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF state.owner <> caller THEN
        RAISE 'the schema "{schema}" belongs to another cluster: choose another `schema`';
    ELSIF state.fence > generation THEN
        RAISE 'generation % is fenced: generation % has begun', generation, state.fence;
    END IF;
END $$;

CREATE FUNCTION check_head(state job, next_epoch bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF state.head < next_epoch - 1 THEN
        RAISE 'the job is at epoch %, and this database only at epoch %. It has lost what it committed, or is not the '
            'one that the job began with. The job waits until that one is back', next_epoch, state.head;
    END IF;
END $$;

-- Copies of a cluster count their generations alike. Two with one number would take each other's transactions for their own.
CREATE FUNCTION fence(caller text, generation bigint, recovery numeric) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_fence(job, caller, generation) FROM job FOR UPDATE;
    IF EXISTS (SELECT FROM job WHERE fence = generation AND fenced_by <> recovery) THEN
        RAISE 'another copy of this cluster has begun generation % already', generation;
    END IF;
    UPDATE job SET fence = generation, fenced_by = recovery;
END $$;

-- Passes over the epochs that the job completed without this sink. `given` is the last that it had before them.
-- Moving the head would show undecided rows, which are still here if recovery has cleaned up another server of this name.
CREATE FUNCTION skip(caller text, generation bigint, given bigint, through bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_fence(job, caller, generation), check_head(job, given + 1) FROM job FOR UPDATE;
    PERFORM discard(caller, generation);
    UPDATE job SET head = greatest(head, through);
END $$;

-- Fails unless a worker of `generation` may write `epoch`.
CREATE FUNCTION admit(caller text, generation bigint, epoch bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_fence(job, caller, generation) FROM job;
    IF epoch <= (SELECT head FROM job) THEN
        RAISE 'epoch % is visible already, so nothing can be added to it', epoch;
    ELSIF (SELECT offered FROM job) IS NOT NULL THEN
        RAISE 'an epoch is about to be published, so nothing can be added to epoch %', epoch;
    END IF;
    -- An epoch that was decided in an older database could be published neither there nor in the right one.
    PERFORM check_head(job, epoch), check_triggers() FROM job;
END $$;

-- Shows an epoch whose transactions have been committed, and trims old changes. Calling it again does nothing.
CREATE FUNCTION publish(
    new_epoch bigint, generations bigint[], writers bigint[],
    topics text[], partitions bigint[], offsets bigint[], kept_seconds float8, passed_ms bigint
) RETURNS void LANGUAGE plpgsql
-- Statistics never know the newest epoch, and a plan that scans whole tables would get slower as they grow.
SET enable_seqscan = off SET work_mem = '64MB' AS $$
DECLARE
    state job;
    lost bigint[];
    now_ms bigint;
    expired bigint;
    keyed text;
BEGIN
    SELECT * INTO STRICT state FROM job FOR UPDATE;
    IF state.head >= new_epoch THEN
        IF (SELECT generation FROM epochs WHERE epoch = new_epoch) <> generations[1] THEN
            RAISE 'epoch % is visible already, with other contents than its checkpoint has', new_epoch;
        END IF;
        RETURN;
    END IF;
    PERFORM check_head(state, new_epoch);

    SELECT array_agg(writer) INTO lost FROM (
        SELECT * FROM unnest(generations, writers) AS decided (generation, writer)
        EXCEPT SELECT generation, writer FROM receipts WHERE epoch = new_epoch
    ) AS missing;
    IF lost IS NOT NULL THEN
        RAISE 'the prepared transactions of writers % in epoch % were lost: rolled back by hand, or gone in a restore '
            'or a failover. The job waits, rather than show part of an epoch', lost, new_epoch;
    ELSIF (SELECT count(*) FROM receipts) <> cardinality(writers) THEN
        RAISE 'a prepared transaction that no checkpoint holds was committed by hand. The job waits, rather than '
            'show its rows in epoch %', new_epoch;
    END IF;
    PERFORM add_to_count(relation, total, digest) FROM unpublished;
    DELETE FROM receipts;

    now_ms := coalesce((SELECT running_ms FROM epochs ORDER BY epoch DESC LIMIT 1), 0) + passed_ms;
    -- A few epochs at a time, so that the first commit after a long stop is as quick as any.
    SELECT coalesce(max(epoch), state.trimmed) INTO expired
    FROM (SELECT * FROM epochs WHERE epoch > state.trimmed ORDER BY epoch LIMIT 4) AS oldest
    WHERE now_ms - running_ms >= kept_seconds * 1000;
    FOR keyed IN SELECT name FROM tables WHERE is_keyed LOOP
        EXECUTE format('SELECT %I($1, $2, $3)', keyed || '_merge') USING new_epoch, state.trimmed, expired;
    END LOOP;

    INSERT INTO epochs VALUES (new_epoch, clock_timestamp(), generations[1], now_ms);
    INSERT INTO epoch_offsets SELECT new_epoch, * FROM unnest(topics, partitions, offsets);
    PERFORM add_to_count('epochs', 1, digest_of(_row)) FROM epochs AS _row WHERE epoch = new_epoch;
    PERFORM add_to_count('epoch_offsets', count(*), sum(digest_of(_row))) FROM epoch_offsets AS _row WHERE epoch = new_epoch;
    UPDATE job SET head = new_epoch, trimmed = expired, offered = NULL, is_decided = false;
END $$;
