-- For PostgreSQL. Each query returns statements that name one built-in object each, without evaluating it.
CREATE FUNCTION pg_temp.format_null(type_id oid) RETURNS text RETURN 'NULL::' || CASE
  WHEN type_id::regtype::text IN ('anyarray', 'anycompatiblearray') THEN 'integer[]'
  WHEN type_id::regtype::text IN ('"any"', 'anyelement', 'anycompatible', 'anynonarray') THEN 'integer'
  ELSE format_type(type_id, -1) END;
SELECT format('SELECT pg_catalog.%I(%s)%s WHERE false', proname,
  (SELECT string_agg(pg_temp.format_null(type_id), ', ') FROM unnest(proargtypes[0:argument_count - 1]) type_id),
  CASE prokind WHEN 'w' THEN ' OVER ()' END)
FROM pg_proc, generate_series(pronargs - pronargdefaults, pronargs::integer) argument_count WHERE pronamespace = 'pg_catalog'::regnamespace ORDER BY 1;
SELECT format('SELECT %s %s %s WHERE false', CASE oprkind WHEN 'b' THEN pg_temp.format_null(oprleft) END, oprname, pg_temp.format_null(oprright))
FROM pg_operator ORDER BY oprname, 1;
SELECT format('SELECT %s::%s', pg_temp.format_null(castsource), casttarget::regtype) FROM pg_cast;
SELECT format('SELECT NULL::pg_catalog.%I', typname) FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace ORDER BY 1;
SELECT format('SELECT %I FROM %s.%I WHERE false', column_name, table_schema, table_name)
FROM information_schema.columns WHERE table_schema IN ('pg_catalog', 'information_schema') ORDER BY table_name, 1;
SELECT format('SHOW %I', name) FROM pg_settings;
