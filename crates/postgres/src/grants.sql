-- Who may read the views. Dropping a view takes its grants along, so they are noted before each epoch.

-- An empty `view` stands for the schema.
CREATE TABLE grants (view text, grantee text, PRIMARY KEY (view, grantee));

CREATE FUNCTION present_grants() RETURNS SETOF grants LANGUAGE sql STABLE AS $$
    SELECT DISTINCT view, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
    FROM (
        SELECT relname::text, relacl FROM pg_class WHERE relnamespace = to_regnamespace('"{schema}"') AND relkind = 'v'
        UNION ALL SELECT '', nspacl FROM pg_namespace WHERE nspname = '{schema}'
    ) AS objects (view, rights), aclexplode(rights)
    WHERE privilege_type IN ('SELECT', 'USAGE')
$$;

-- What is missing just now keeps its entries.
CREATE FUNCTION note_grants() RETURNS void LANGUAGE sql AS $$
    DELETE FROM grants WHERE (view, grantee) NOT IN (SELECT * FROM present_grants()) AND CASE view
        WHEN '' THEN to_regnamespace('"{schema}"')::oid ELSE to_regclass(format('"{schema}".%I', view))::oid
    END IS NOT NULL;
    INSERT INTO grants SELECT * FROM present_grants() ON CONFLICT DO NOTHING;
$$;

CREATE FUNCTION grant_again(name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    reader text;
BEGIN
    FOR reader IN SELECT grantee FROM grants WHERE view = name AND (grantee = 'PUBLIC' OR to_regrole(grantee) IS NOT NULL) LOOP
        IF name = '' THEN
            EXECUTE format('GRANT USAGE ON SCHEMA "{schema}" TO %s', reader);
        ELSE
            EXECUTE format('GRANT SELECT ON "{schema}".%I TO %s', name, reader);
        END IF;
    END LOOP;
END $$;
