-- For PostgreSQL, after catalog_probes.sql. Returns the OID of each built-in function, and a call that is not evaluated.
SELECT p.oid, format(CASE
    WHEN proname ~ '^jsonb?_extract_path' THEN 'SELECT %I(NULL, NULL)'
    WHEN proname ~ '^jsonb?_to_record' THEN 'SELECT FROM %I(NULL) AS r(id integer)'
    WHEN proname = 'row_to_json' THEN 'SELECT %I(ROW(1)' || repeat(', true', pronargs - 1) || ')'
    ELSE 'SELECT pg_catalog.%I(%s)%s WHERE false' END, proname,
  coalesce((SELECT string_agg(pg_temp.format_null(type_id), ', ')
   FROM unnest(proargtypes[0:CASE aggkind WHEN 'o' THEN aggnumdirectargs ELSE pronargs - pronargdefaults END - 1]) type_id),
    CASE WHEN proname = 'count' THEN '*' END),
  CASE WHEN prokind = 'w' THEN ' OVER ()'
    WHEN aggkind = 'o' THEN format(' WITHIN GROUP (ORDER BY %s)', pg_temp.format_null(proargtypes[pronargs - 1])) END)
FROM pg_proc p LEFT JOIN pg_aggregate ON aggfnoid = p.oid WHERE pronamespace = 'pg_catalog'::regnamespace
