-- An epoch that is written, and that a recovering cluster does not know to be decided.
--
-- That cluster may be a snapshot of the real one, from just before the decision. So an epoch that was offered is only
-- set aside. It is kept until another is offered: from then on, the job belongs to the cluster that did so.

CREATE TABLE aside (generation bigint NOT NULL, epoch bigint NOT NULL, relation text NOT NULL, line text NOT NULL);

-- The tables that workers write to.
CREATE VIEW written AS SELECT 'receipts' AS relation UNION ALL SELECT name || '_changes' FROM tables;

-- Undecided rows come and go, and nothing would undo what a trigger did with them. In its type, 4 is INSERT and 8 DELETE.
CREATE FUNCTION check_triggers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    name text;
BEGIN
    FOR name IN SELECT relation FROM written, pg_trigger
        WHERE tgrelid = to_regclass(quote_ident(relation)) AND tgtype & 12 <> 0 AND NOT tgisinternal
    LOOP
        RAISE 'a trigger on `%` would also run for rows that are never shown: remove it, and read the views by `epoch`', name;
    END LOOP;
END $$;

-- The last step before the decision.
CREATE FUNCTION offer(caller text, generation bigint, epoch bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM job FOR UPDATE;
    UPDATE job SET offered = NULL WHERE offered = generation;
    PERFORM admit(caller, generation, epoch);
    IF EXISTS (SELECT FROM receipts WHERE receipts.generation <> offer.generation) THEN
        RAISE 'it still has rows of another generation. Has its name led to another server since?';
    END IF;
    UPDATE job SET offered = generation;
    DELETE FROM aside;
END $$;

-- Takes out the committed and unpublished rows of generations before `before`. These settings print values exactly.
CREATE FUNCTION discard(caller text, before bigint) RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off SET datestyle = 'ISO' SET timezone = 'UTC' SET extra_float_digits = 3 AS $$
DECLARE
    state job;
    stray_epochs bigint[];
    name text;
BEGIN
    SELECT * INTO STRICT state FROM job FOR UPDATE;
    -- A coordinator that has been replaced may call this at any time.
    IF state.owner <> caller OR state.fence > before OR state.offered >= before OR state.is_decided
        OR EXISTS (SELECT FROM receipts WHERE generation >= before) THEN
        RETURN;
    END IF;
    SELECT array_agg(DISTINCT epoch) INTO stray_epochs FROM receipts WHERE epoch > state.head;
    PERFORM check_triggers() WHERE stray_epochs IS NOT NULL;
    FOR name IN SELECT relation FROM written WHERE stray_epochs IS NOT NULL LOOP
        EXECUTE format(
            'WITH gone AS (DELETE FROM %1$I AS _row WHERE epoch = ANY ($1) RETURNING epoch, CASE WHEN $2 IS NOT NULL THEN _row::text END AS line)
            INSERT INTO aside SELECT $2, epoch, %1$L, line FROM gone WHERE line IS NOT NULL', name
        ) USING stray_epochs, state.offered;
    END LOOP;
    UPDATE job SET offered = NULL WHERE offered IS NOT NULL;
END $$;

-- Puts back an epoch that was set aside though it is decided, if there is one. `own` has raised the fence.
CREATE FUNCTION take_back(caller text, own bigint, decider bigint, decided bigint) RETURNS void LANGUAGE plpgsql
SET datestyle = 'ISO' AS $$
DECLARE
    name text;
BEGIN
    PERFORM check_fence(job, caller, own) FROM job FOR UPDATE;
    IF NOT EXISTS (SELECT FROM aside, job WHERE generation = decider AND epoch = decided AND epoch = head + 1) THEN
        RETURN;
    END IF;
    PERFORM discard(caller, own);
    FOR name IN SELECT DISTINCT relation FROM aside LOOP
        EXECUTE format(
            'INSERT INTO %1$I SELECT (_row).* FROM (SELECT line::%1$I FROM aside WHERE relation = %1$L OFFSET 0) AS kept (_row)', name
        );
    END LOOP;
    DELETE FROM aside;
    UPDATE job SET offered = decider, is_decided = true;
END $$;
