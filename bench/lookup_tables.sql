-- The tables that lookup_variations.sql reads besides the freight tables. Their sizes do not depend on the daily volume.
DROP TABLE IF EXISTS fx_rates, fuel_prices, tariffs, weight_classes;

CREATE TABLE fx_rates AS
SELECT currency, DATE '2027-03-01' - n AS rate_date, (1 + n % 97 / 1000.0)::numeric(8, 4) AS rate
FROM (SELECT DISTINCT currency FROM invoices) c, generate_series(0, 1500) n WHERE n % 7 < 5;

CREATE TABLE fuel_prices AS
SELECT n AS price_id, valid_from, lead(valid_from) OVER (ORDER BY n) AS valid_to, (1.5 + n % 89 / 100.0)::numeric(6, 2) AS price
FROM generate_series(1, 8760) n, LATERAL (SELECT TIMESTAMP '2026-01-02' + n * INTERVAL '1 hour' AS valid_from) t;

CREATE TABLE tariffs AS
SELECT DISTINCT left(tracking_code, 1 + (shipment_id % 6)::integer) AS prefix, 1 + shipment_id % 6 AS fee
FROM (SELECT shipment_id, tracking_code FROM shipments ORDER BY shipment_id LIMIT 6000) s;

CREATE TABLE weight_classes AS SELECT n AS class_id, n * 2.5::float8 AS weight FROM generate_series(-1, 20000) n;

ANALYZE fx_rates, fuel_prices, tariffs, weight_classes;
