-- Who may read the views. Dropping a view takes its grants along, so they are noted before each epoch.

-- An empty `view` stands for the schema, and an empty `field` for all columns.
CREATE TABLE grants (view text, field text, grantee text, may_grant boolean, PRIMARY KEY (view, field, grantee, may_grant));

CREATE FUNCTION present_grants() RETURNS SETOF grants LANGUAGE sql STABLE AS $$
    WITH views AS (SELECT oid, relname::text, relacl FROM pg_class WHERE relnamespace = to_regnamespace('"{schema}"') AND relkind = 'v')
    SELECT DISTINCT view, field, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, is_grantable
    FROM (
        SELECT relname, '', relacl FROM views
        UNION ALL SELECT relname, attname::text, attacl FROM views JOIN pg_attribute ON attrelid = views.oid
        UNION ALL SELECT '', '', nspacl FROM pg_namespace WHERE nspname = '{schema}'
    ) AS objects (view, field, rights), aclexplode(rights)
    WHERE privilege_type IN ('SELECT', 'USAGE')
$$;

-- What is missing just now keeps its entries.
CREATE FUNCTION note_grants() RETURNS void LANGUAGE sql AS $$
    DELETE FROM grants WHERE (view, field, grantee, may_grant) NOT IN (SELECT * FROM present_grants()) AND CASE view
        WHEN '' THEN to_regnamespace('"{schema}"')::oid ELSE to_regclass(format('"{schema}".%I', view))::oid
    END IS NOT NULL;
    INSERT INTO grants SELECT * FROM present_grants() ON CONFLICT DO NOTHING;
$$;

CREATE FUNCTION grant_again(name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    noted grants;
BEGIN
    FOR noted IN SELECT * FROM grants WHERE view = name AND (grantee = 'PUBLIC' OR to_regrole(grantee) IS NOT NULL) LOOP
        -- The column may have been renamed by hand.
        CONTINUE WHEN noted.field <> '' AND NOT EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = to_regclass('"{schema}".' || quote_ident(nullif(name, ''))) AND attname = noted.field
        );
        EXECUTE format(
            'GRANT %s TO %s %s',
            CASE
                WHEN name = '' THEN 'USAGE ON SCHEMA "{schema}"'
                WHEN noted.field = '' THEN format('SELECT ON "{schema}".%I', name)
                ELSE format('SELECT (%I) ON "{schema}".%I', noted.field, name)
            END,
            noted.grantee, CASE WHEN noted.may_grant THEN 'WITH GRANT OPTION' END
        );
    END LOOP;
END $$;
