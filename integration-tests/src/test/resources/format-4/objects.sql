CREATE TYPE status AS ENUM ('booked', 'delivered');
ALTER TYPE status ADD VALUE 'in_transit' BEFORE 'delivered';
CREATE DOMAIN cost AS numeric(8, 2) DEFAULT 0 NOT NULL CHECK (VALUE >= 0);
CREATE SEQUENCE labels START 100 INCREMENT 5;
CREATE FUNCTION is_late(promised timestamp, delivered timestamp) RETURNS boolean RETURN delivered > promised;
CREATE TABLE carriers (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text COLLATE "C.utf8",
  label bigint DEFAULT nextval('labels')) WITH (distribution = 'replicated');
INSERT INTO carriers (name) VALUES ('łódź'), ('münchen');
CREATE TABLE shipments (id bigint PRIMARY KEY, lane integer NOT NULL CHECK (lane >= 0), carrier integer, day date,
  promised timestamp, delivered timestamp, status status, cost cost) WITH (sort_key = 'day');
ALTER TABLE shipments ADD FOREIGN KEY (carrier) REFERENCES carriers NOT ENFORCED;
INSERT INTO shipments SELECT i, i % 2 * (i % 50), i % 3, DATE '2026-01-01' + i / 5000, TIMESTAMP '2026-01-05',
  TIMESTAMP '2026-01-05' + (i % 20 - 18) * INTERVAL '1 hour', 'booked', i % 700 / 4.0 FROM generate_series(1, 11000) g (i);
CREATE INDEX by_lane ON shipments (lane, day) INCLUDE (id, carrier, cost);
CREATE INDEX late_by_carrier ON shipments (carrier) INCLUDE (id) WHERE delivered > promised;
CREATE TABLE events (id uuid PRIMARY KEY, code text UNIQUE, payload jsonb, signature bytea, tags integer[], at timestamptz,
  delay interval, ratio double precision, total numeric(30, 4), size smallint, obsolete text);
INSERT INTO events SELECT md5(i::text)::uuid, 'E-' || i, jsonb_build_object('n', i, 'items', jsonb_build_array('a', NULL)),
  '\x00ff', ARRAY[i, NULL], TIMESTAMPTZ '2026-01-01 00:00Z' + i * INTERVAL '1 minute', i * INTERVAL '1 day', i / 8.0,
  i * 1e20, nullif(i % 5, 0), 'x' FROM generate_series(1, 1800) g (i);
ALTER TABLE events DROP COLUMN obsolete;
ALTER TABLE events ADD COLUMN source text DEFAULT 'scanner';
ALTER TABLE events RENAME COLUMN size TO pallet_count;
ALTER TABLE carriers ALTER label TYPE numeric;
ANALYZE shipments;
UPDATE shipments SET status = 'delivered', cost = cost + 1 WHERE id % 7 = 0;
UPDATE shipments SET lane = 51, status = 'in_transit' WHERE id = 3;
DELETE FROM shipments WHERE day >= DATE '2026-01-03';
DELETE FROM events WHERE code = 'E-9';
INSERT INTO shipments (id, lane, cost) VALUES (5, 1, 9), (20000, 1, 9) ON CONFLICT (id) DO UPDATE SET cost = excluded.cost;
MERGE INTO shipments s USING (VALUES (6), (20001)) v (id) ON s.id = v.id
  WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, lane) VALUES (v.id, 2);
BEGIN;
UPDATE events SET code = 'renamed' WHERE code = 'E-1';
SAVEPOINT before_delete;
DELETE FROM events WHERE pallet_count = 1;
ROLLBACK TO before_delete;
COMMIT;
CREATE VIEW late_shipments AS SELECT id, lane FROM shipments WHERE is_late(promised, delivered);
CREATE MATERIALIZED VIEW lane_costs AS SELECT lane, sum(cost) AS total FROM shipments GROUP BY lane;
DELETE FROM shipments WHERE id = 11;
COMMENT ON TABLE shipments IS 'One row for each shipment';
ALTER TABLE shipments ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_lane ON shipments TO portal USING (lane = 1);
GRANT SELECT (id, lane) ON shipments TO portal;
