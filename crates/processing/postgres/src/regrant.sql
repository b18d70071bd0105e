-- Gives a view that was just made again the grants that were noted, and no others. An empty name is the schema.
DO $$
DECLARE
    given grants;
BEGIN
    -- Default privileges would bring back what was revoked. Since any revocation, at least the owner is noted.
    FOR given IN
        SELECT * FROM present_grants() WHERE view = '{view}' AND view IN (SELECT view FROM grants) EXCEPT TABLE grants
    LOOP
        CONTINUE WHEN given.grantee = quote_ident(current_user);
        EXECUTE format(
            'REVOKE %s FROM %s',
            CASE given.view WHEN '' THEN 'USAGE ON SCHEMA "{schema}"' ELSE 'SELECT ON "{schema}"."{view}"' END, given.grantee
        );
    END LOOP;
    PERFORM grant_again('{view}');
END $$;
