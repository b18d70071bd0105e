-- Takes from a view or schema that was just made again what default privileges have given. It may have been revoked before.
DO $$
DECLARE
    reader text;
BEGIN
    FOR reader IN
        SELECT DISTINCT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
        FROM aclexplode(({rights})) WHERE grantee <> grantor
    LOOP
        EXECUTE 'REVOKE ALL ON {object} FROM ' || reader;
    END LOOP;
END $$;
