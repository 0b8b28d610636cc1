-- The kinds of queries that Grafana's PostgreSQL data source sends: its query builder, then its macros.
DROP TABLE IF EXISTS grafana_samples;
CREATE TABLE grafana_samples (taken_at timestamptz, metric text, value double precision);
INSERT INTO grafana_samples VALUES ('2026-01-01 00:01Z', 'a', 1), ('2026-01-01 00:02Z', 'a', 3), ('2026-01-01 00:06Z', 'a', 5);
SELECT current_setting('server_version_num')::int / 100 AS version;
SELECT extversion FROM pg_extension WHERE extname = 'timescaledb';
SELECT CASE WHEN quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
    FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                         array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
      string_to_array(current_setting('search_path'), ',') s)
  THEN quote_ident(table_name) ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
FROM information_schema.tables
WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog') AND table_name LIKE 'grafana%';
SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
WHERE CASE WHEN array_length(parse_ident('public.grafana_samples'), 1) = 2
  THEN quote_ident(table_schema) = (parse_ident('public.grafana_samples'))[1] AND quote_ident(table_name) = (parse_ident('public.grafana_samples'))[2]
  ELSE quote_ident(table_name) = 'public.grafana_samples' END
ORDER BY ordinal_position;
SELECT floor(extract(epoch from taken_at) / 300) * 300 AS "time", metric, avg(value) FROM grafana_samples
WHERE taken_at BETWEEN '2026-01-01T00:00:00.123Z' AND '2026-01-01T01:00:00Z' GROUP BY 1, 2 ORDER BY 1;
