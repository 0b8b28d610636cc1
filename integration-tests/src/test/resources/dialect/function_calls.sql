-- For PostgreSQL, after catalog_probes.sql. Returns the OID of each built-in function, and a call that is not evaluated.
SELECT p.oid, format('SELECT pg_catalog.%I(%s)%s WHERE false', proname,
  coalesce((SELECT string_agg(pg_temp.format_null(type_id), ', ')
   FROM unnest(proargtypes[0:CASE aggkind WHEN 'o' THEN aggnumdirectargs ELSE pronargs - pronargdefaults END - 1]) type_id),
    CASE WHEN proname = 'count' THEN '*' END),
  CASE WHEN prokind = 'w' THEN ' OVER ()'
    WHEN aggkind = 'o' THEN format(' WITHIN GROUP (ORDER BY %s)', pg_temp.format_null(proargtypes[pronargs - 1])) END)
FROM pg_proc p LEFT JOIN pg_aggregate ON aggfnoid = p.oid WHERE pronamespace = 'pg_catalog'::regnamespace
  -- It resolves for the catalog queries of SQLAlchemy, and fails when it is evaluated.
  AND proname <> 'json_build_object'
