-- Has a view of the private schema depend on the job's views, so that PostgreSQL refuses to drop those without CASCADE.
-- Its name is all that PostgreSQL's error can say.
DO $$
DECLARE
    guard text := '"CASCADE loses its grants: see Dropped views in Weir 0.4.0"';
    views oid[] := ARRAY(
        SELECT oid FROM pg_class
        WHERE relnamespace = to_regnamespace('"{schema}"') AND relkind = 'v' AND relname = ANY ({views}) ORDER BY 1
    );
BEGIN
    IF views <> ARRAY(
        SELECT DISTINCT refobjid FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
        WHERE ev_class = to_regclass(guard) AND refclassid = 'pg_class'::regclass AND refobjid <> ev_class ORDER BY 1
    ) THEN
        EXECUTE format('CREATE OR REPLACE VIEW %s AS SELECT FROM %s WHERE false', guard, array_to_string(views::regclass[], ', '));
    END IF;
-- No right depends on the guard, so a role that may no longer create anything goes on without it.
EXCEPTION WHEN insufficient_privilege THEN
END $$;
