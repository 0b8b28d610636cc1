-- Variations of the freight queries with inequality correlation. After `bin/convoy bench freight load`, run
-- `psql -At -f bench/range_variations.sql`: it prints each name, its answer and its CPU time in milliseconds.

\echo another carrier, average
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND s.cost > (SELECT avg(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at >= s.shipped_at -
    INTERVAL '30 days' AND p.shipped_at < s.shipped_at AND p.carrier_id <> s.carrier_id);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo another carrier, maximum
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND s.cost > (SELECT max(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at >= s.shipped_at -
    INTERVAL '30 days' AND p.shipped_at < s.shipped_at AND p.carrier_id <> s.carrier_id);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo interval overlap
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND (SELECT count(*) FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at <= s.shipped_at AND
    p.delivered_at > s.shipped_at) > 5000;
SELECT round(cpu_ms) FROM convoy.last_query;

\echo second range on weight
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND s.cost > (SELECT avg(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at >= s.shipped_at -
    INTERVAL '30 days' AND p.shipped_at < s.shipped_at AND p.weight_kg BETWEEN s.weight_kg * 0.9 AND s.weight_kg *
    1.1);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo average plus two standard deviations
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND s.cost > (SELECT avg(p.cost) + 2 * stddev(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at
    >= s.shipped_at - INTERVAL '30 days' AND p.shipped_at < s.shipped_at);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo OR of two equalities
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND s.cost > (SELECT avg(p.cost) FROM shipments p WHERE (p.lane_id = s.lane_id OR p.customer_id = s.customer_id) AND
    p.shipped_at >= s.shipped_at - INTERVAL '30 days' AND p.shipped_at < s.shipped_at);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo outer column in FILTER
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND (SELECT count(*) FILTER (WHERE p.cost > s.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at >=
    s.shipped_at - INTERVAL '30 days' AND p.shipped_at < s.shipped_at) < 10;
SELECT round(cpu_ms) FROM convoy.last_query;

\echo correlation through a join
SELECT count(*) FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND s.cost > (SELECT avg(p.cost) FROM shipments p JOIN lanes pl ON pl.lane_id = p.lane_id WHERE pl.origin = l.origin
    AND pl.destination = l.destination AND p.shipped_at >= s.shipped_at - INTERVAL '30 days' AND p.shipped_at <
    s.shipped_at);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo median
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND s.cost > (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY p.cost) FROM shipments p WHERE p.lane_id =
    s.lane_id AND p.shipped_at >= s.shipped_at - INTERVAL '30 days' AND p.shipped_at < s.shipped_at);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo distinct count
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND (SELECT count(DISTINCT p.carrier_id) FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at >=
    s.shipped_at - INTERVAL '30 days' AND p.shipped_at < s.shipped_at) > 5;
SELECT round(cpu_ms) FROM convoy.last_query;

\echo three highest costs
SELECT count(*), sum(t.cost) FROM shipments s, LATERAL (SELECT p.cost FROM shipments p WHERE p.lane_id = s.lane_id AND
    p.shipped_at >= s.shipped_at - INTERVAL '30 days' AND p.shipped_at < s.shipped_at AND p.cost IS NOT NULL ORDER BY
    p.cost DESC LIMIT 3) t
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31';
SELECT round(cpu_ms) FROM convoy.last_query;

\echo average of the previous ten
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND s.cost > (SELECT avg(cost) FROM (SELECT p.cost FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at <
    s.shipped_at ORDER BY p.shipped_at DESC, p.shipment_id DESC LIMIT 10) r);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo previous shipment, unbounded
SELECT count(*) FROM shipments s
WHERE s.ship_date = DATE '2026-12-30'
  AND s.cost > 2 * (SELECT p.cost FROM shipments p WHERE p.customer_id = s.customer_id AND p.shipped_at < s.shipped_at
    ORDER BY p.shipped_at DESC, p.shipment_id DESC LIMIT 1);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo previous shipment of another carrier
SELECT count(*) FROM shipments s
WHERE s.ship_date = DATE '2026-12-30'
  AND s.cost > 2 * (SELECT p.cost FROM shipments p WHERE p.customer_id = s.customer_id AND p.shipped_at < s.shipped_at
    AND p.carrier_id <> s.carrier_id AND p.ship_date BETWEEN DATE '2026-12-30' - 7 AND DATE '2026-12-30' ORDER BY
    p.shipped_at DESC, p.shipment_id DESC LIMIT 1);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo cost rank among other carriers
SELECT count(*) FROM shipments s
WHERE s.ship_date = DATE '2026-12-30'
  AND (SELECT count(*) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date = s.ship_date AND p.cost > s.cost
    AND p.carrier_id <> s.carrier_id) < 3;
SELECT round(cpu_ms) FROM convoy.last_query;

\echo outer rows selected by date
SELECT count(*) FROM shipments s
WHERE s.ship_date = DATE '2026-12-30'
  AND s.cost > (SELECT avg(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at >= s.shipped_at -
    INTERVAL '30 days' AND p.shipped_at < s.shipped_at);
SELECT round(cpu_ms) FROM convoy.last_query;

\echo argument that can fail
SELECT count(*) FROM shipments s
WHERE s.shipped_at >= TIMESTAMP '2026-12-30' AND s.shipped_at < TIMESTAMP '2026-12-31'
  AND s.cost / s.weight_kg > (SELECT avg(p.cost / p.weight_kg) FROM shipments p WHERE p.lane_id = s.lane_id AND
    p.shipped_at >= s.shipped_at - INTERVAL '3 days' AND p.shipped_at < s.shipped_at);
SELECT round(cpu_ms) FROM convoy.last_query;
