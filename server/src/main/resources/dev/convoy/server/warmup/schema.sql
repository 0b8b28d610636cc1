-- Scratch tables with the common column types, encodings and key layouts. Key 1 of each reference is frequent.
CREATE TABLE kinds (id integer PRIMARY KEY, name text NOT NULL, family text NOT NULL) WITH (distribution = 'replicated');
CREATE TABLE sources (id integer PRIMARY KEY, name text NOT NULL, zone text NOT NULL, quota numeric(12, 2));
CREATE TABLE events (id bigint PRIMARY KEY, source_id integer NOT NULL, kind_id integer, day date NOT NULL,
  started_at timestamp NOT NULL, ended_at timestamp, state text NOT NULL, amount numeric(12, 2), score double precision,
  code text NOT NULL, size numeric(9, 1) NOT NULL) WITH (sort_key = 'started_at');
CREATE TABLE notes (event_id bigint, id bigint, source_id integer NOT NULL, day date NOT NULL, closed_on date,
  amount numeric(12, 2) NOT NULL, state text NOT NULL, PRIMARY KEY (event_id, id)) WITH (sort_key = 'day');
CREATE INDEX events_by_source ON events (source_id, started_at) INCLUDE (id, kind_id, day, ended_at, state, amount, size);
INSERT INTO kinds SELECT n, 'kind ' || n, 'f' || n % 8 FROM generate_series(1, 200) n;
INSERT INTO sources SELECT n, 'source ' || n, 'z' || n % 6, nullif(n % 50, 0) * 100 FROM generate_series(1, 1500) n;
INSERT INTO events
SELECT n, CASE WHEN n % 5 < 2 THEN 1 ELSE 1 + n * n % 1499 END, nullif(n * 31 % 199 * (n % 7) % 200, 0), DATE '2020-01-01' + (n / 2500)::integer,
  TIMESTAMP '2020-01-01' + n * INTERVAL '34.56 s', TIMESTAMP '2020-01-01' + (n + nullif(n * 13 % 23, 0) * 300) * INTERVAL '34.56 s',
  (ARRAY['open', 'done', 'done', 'done', 'failed'])[(1 + n * 7 % 11 % 5)::integer], nullif(n * 7919 % 100003, 7) / 100.0 + nullif(n % 97, 0),
  n % 1013 / 7.0, 'C' || 1000000 + n * 104729 % 97001, (1 + n * n % 30011 * (n % 13) / 12) * 0.1
FROM generate_series(1::bigint, 100000) n;
INSERT INTO notes SELECT id, id, source_id, day + (id % 5)::integer, day + nullif(id % 9, 0)::integer, coalesce(amount, 0), state
FROM events WHERE id % 4 > 0;
ANALYZE;
