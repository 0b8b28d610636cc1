-- Lookups as analysts write them, over the freight tables and lookup_tables.sql. measure_growth.py times them.
-- A query whose name ends in _rewritten is the tuned equivalent of those since the previous one.

-- name: join_on_maximum
SELECT count(DISTINCT s.shipment_id), max(s.shipped_at - p.shipped_at) FROM shipments s JOIN shipments p ON p.customer_id = s.customer_id
  AND p.shipped_at = (SELECT max(q.shipped_at) FROM shipments q WHERE q.customer_id = s.customer_id AND q.shipped_at < s.shipped_at)
WHERE s.ship_date = DATE '{day}';

-- name: join_on_maximum_rewritten
SELECT count(DISTINCT s.shipment_id), max(s.shipped_at - p.shipped_at) FROM shipments s, LATERAL (SELECT shipped_at FROM shipments p
  WHERE p.customer_id = s.customer_id AND p.shipped_at < s.shipped_at ORDER BY shipped_at DESC LIMIT 1) p
WHERE s.ship_date = DATE '{day}';

-- name: rate_by_maximum
SELECT count(*), sum(i.amount * r.rate) FROM invoices i JOIN fx_rates r ON r.currency = i.currency
  AND r.rate_date = (SELECT max(q.rate_date) FROM fx_rates q WHERE q.currency = r.currency AND q.rate_date <= i.issued_on)
WHERE i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}';

-- name: rate_by_outer_join
SELECT count(*), sum(i.amount * r.rate) FROM invoices i LEFT JOIN fx_rates r ON r.currency = i.currency
  AND r.rate_date = (SELECT max(q.rate_date) FROM fx_rates q WHERE q.currency = r.currency AND q.rate_date <= i.issued_on)
WHERE i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}';

-- name: rate_not_before_all
SELECT count(*), sum(i.amount * r.rate) FROM invoices i JOIN fx_rates r ON r.currency = i.currency AND r.rate_date <= i.issued_on
WHERE i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}'
  AND r.rate_date >= ALL (SELECT q.rate_date FROM fx_rates q WHERE q.currency = r.currency AND q.rate_date <= i.issued_on);

-- name: rate_by_row_number
SELECT count(*), sum(amount * rate) FROM (SELECT i.amount, r.rate,
    row_number() OVER (PARTITION BY i.shipment_id, i.invoice_id ORDER BY r.rate_date DESC) AS position
  FROM invoices i JOIN fx_rates r ON r.currency = i.currency AND r.rate_date <= i.issued_on
  WHERE i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}') rates WHERE position = 1;

-- name: rate_without_later_rate
SELECT count(*), sum(i.amount * r.rate) FROM invoices i JOIN fx_rates r ON r.currency = i.currency AND r.rate_date <= i.issued_on
WHERE i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}'
  AND NOT EXISTS (SELECT 1 FROM fx_rates q WHERE q.currency = r.currency AND q.rate_date > r.rate_date AND q.rate_date <= i.issued_on);

-- name: rate_without_later_rate_rewritten
SELECT count(*), sum(i.amount * r.rate) FROM invoices i, LATERAL (SELECT rate FROM fx_rates r
  WHERE r.currency = i.currency AND r.rate_date <= i.issued_on ORDER BY rate_date DESC LIMIT 1) r
WHERE i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}';

-- name: null_safe_equality
SELECT count(*), sum(t.n) FROM shipments s JOIN (SELECT carrier_id, count(*) AS n FROM shipments s WHERE s.ship_date = DATE '{day}' GROUP BY 1) t
  ON s.carrier_id = t.carrier_id OR (s.carrier_id IS NULL AND t.carrier_id IS NULL)
WHERE s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}';

-- name: null_safe_equality_rewritten
SELECT count(*), sum(t.n) FROM shipments s JOIN (SELECT carrier_id, count(*) AS n FROM shipments s WHERE s.ship_date = DATE '{day}' GROUP BY 1) t
  ON s.carrier_id IS NOT DISTINCT FROM t.carrier_id
WHERE s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}';

-- name: either_key
SELECT count(*) FROM shipments s JOIN invoices i ON i.shipment_id = s.shipment_id OR (i.customer_id = s.customer_id AND i.amount = s.cost)
WHERE s.ship_date = DATE '{day}' AND i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}';

-- name: either_key_rewritten
SELECT (SELECT count(*) FROM shipments s JOIN invoices i ON i.shipment_id = s.shipment_id
        WHERE s.ship_date = DATE '{day}' AND i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}')
  + (SELECT count(*) FROM shipments s JOIN invoices i ON i.customer_id = s.customer_id AND i.amount = s.cost AND i.shipment_id <> s.shipment_id
     WHERE s.ship_date = DATE '{day}' AND i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}');

-- name: tolerance
SELECT count(*) FROM invoices a WHERE a.issued_on = DATE '{day}' AND EXISTS (SELECT 1 FROM invoices b
  WHERE b.customer_id = a.customer_id AND b.issued_on = a.issued_on AND b.invoice_id <> a.invoice_id AND abs(b.amount - a.amount) <= 0.05);

-- name: tolerance_rewritten
SELECT count(*) FROM invoices a WHERE a.issued_on = DATE '{day}' AND EXISTS (SELECT 1 FROM invoices b
  WHERE b.customer_id = a.customer_id AND b.issued_on = a.issued_on AND b.invoice_id <> a.invoice_id
    AND b.amount BETWEEN a.amount - 0.05 AND a.amount + 0.05);

-- name: within_a_minute
SELECT count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' AND EXISTS (SELECT 1 FROM shipments p
  WHERE p.customer_id = s.customer_id AND p.shipment_id <> s.shipment_id AND abs(extract(epoch FROM p.shipped_at - s.shipped_at)) <= 60);

-- name: within_a_minute_rewritten
SELECT count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' AND EXISTS (SELECT 1 FROM shipments p
  WHERE p.customer_id = s.customer_id AND p.shipment_id <> s.shipment_id
    AND p.shipped_at BETWEEN s.shipped_at - INTERVAL '1 minute' AND s.shipped_at + INTERVAL '1 minute');

-- name: band
SELECT count(*), sum(f.price * s.weight_kg) FROM shipments s
JOIN fuel_prices f ON f.valid_from > s.shipped_at - INTERVAL '1 hour' AND f.valid_from <= s.shipped_at
WHERE s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}';

-- name: validity_range
SELECT count(*), sum(f.price * s.weight_kg) FROM shipments s JOIN fuel_prices f ON s.shipped_at >= f.valid_from AND s.shipped_at < f.valid_to
WHERE s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}';

-- name: open_validity_range
SELECT count(*), sum(f.price * s.weight_kg) FROM shipments s
LEFT JOIN fuel_prices f ON s.shipped_at >= f.valid_from AND (f.valid_to IS NULL OR s.shipped_at < f.valid_to)
WHERE s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}';

-- name: open_validity_range_rewritten
SELECT count(*), sum(f.price * s.weight_kg) FROM shipments s
LEFT JOIN LATERAL (SELECT price FROM fuel_prices f WHERE f.valid_from <= s.shipped_at ORDER BY valid_from DESC LIMIT 1) f ON true
WHERE s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}';

-- name: nearest_row
SELECT count(*), sum(f.price) FROM shipments s,
  LATERAL (SELECT price FROM fuel_prices f ORDER BY abs(extract(epoch FROM f.valid_from - s.shipped_at)), f.valid_from LIMIT 1) f
WHERE s.ship_date = DATE '{day}';

-- name: nearest_row_in_band
SELECT count(*), sum((SELECT price FROM fuel_prices f
  WHERE f.valid_from BETWEEN s.shipped_at - INTERVAL '2 hours' AND s.shipped_at + INTERVAL '2 hours'
  ORDER BY abs(extract(epoch FROM f.valid_from - s.shipped_at)), f.valid_from LIMIT 1))
FROM shipments s WHERE s.ship_date = DATE '{day}';

-- name: nearest_row_in_band_rewritten
SELECT count(*), sum(CASE WHEN a.valid_from - s.shipped_at < s.shipped_at - b.valid_from THEN a.price ELSE b.price END) FROM shipments s,
  LATERAL (SELECT * FROM fuel_prices f WHERE f.valid_from <= s.shipped_at ORDER BY valid_from DESC LIMIT 1) b,
  LATERAL (SELECT * FROM fuel_prices f WHERE f.valid_from > s.shipped_at ORDER BY valid_from LIMIT 1) a
WHERE s.ship_date = DATE '{day}';

-- name: float_tolerance
SELECT count(*) FROM invoices a WHERE a.issued_on = DATE '{day}' AND EXISTS (SELECT 1 FROM invoices b
  WHERE b.customer_id = a.customer_id AND b.issued_on = a.issued_on AND b.invoice_id <> a.invoice_id
    AND abs(b.amount::float8 - a.amount::float8) <= 0.055);

-- name: float_tolerance_rewritten
SELECT count(*) FROM invoices a WHERE a.issued_on = DATE '{day}' AND EXISTS (SELECT 1 FROM invoices b
  WHERE b.customer_id = a.customer_id AND b.issued_on = a.issued_on AND b.invoice_id <> a.invoice_id
    AND b.amount::float8 BETWEEN a.amount::float8 - 0.055 AND a.amount::float8 + 0.055);

-- name: float_band
SELECT count(*), sum(w.class_id) FROM shipments s JOIN weight_classes w ON abs(w.weight - s.weight_kg) < 1.25
WHERE s.ship_date = DATE '{day}';

-- name: nearest_float
SELECT count(*), sum(w.class_id) FROM shipments s,
  LATERAL (SELECT class_id FROM weight_classes w ORDER BY abs(w.weight - s.weight_kg) LIMIT 1) w
WHERE s.ship_date = DATE '{day}';

-- name: nearest_float_with_ties
SELECT count(*), sum(w.class_id) FROM shipments s,
  LATERAL (SELECT class_id FROM weight_classes w ORDER BY abs(w.weight - s.weight_kg), class_id LIMIT 1) w
WHERE s.ship_date = DATE '{day}';

-- name: nearest_float_with_ties_rewritten
SELECT count(*), sum(CASE WHEN a.weight - s.weight_kg < s.weight_kg - b.weight THEN a.class_id ELSE b.class_id END) FROM shipments s,
  LATERAL (SELECT * FROM weight_classes w WHERE w.weight <= s.weight_kg ORDER BY weight DESC LIMIT 1) b,
  LATERAL (SELECT * FROM weight_classes w WHERE w.weight > s.weight_kg ORDER BY weight LIMIT 1) a
WHERE s.ship_date = DATE '{day}';

-- name: longest_prefix
SELECT count(*), sum(t.fee) FROM shipments s,
  LATERAL (SELECT fee FROM tariffs t WHERE s.tracking_code LIKE t.prefix || '%' ORDER BY length(prefix) DESC LIMIT 1) t
WHERE s.ship_date = DATE '{day}';

-- name: longest_prefix_by_join
SELECT count(*), sum(fee) FROM (SELECT DISTINCT ON (s.shipment_id) t.fee FROM shipments s JOIN tariffs t ON s.tracking_code LIKE t.prefix || '%'
  WHERE s.ship_date = DATE '{day}' ORDER BY s.shipment_id, length(t.prefix) DESC) matches;

-- name: longest_prefix_by_join_rewritten
SELECT count(*), sum(coalesce(t6.fee, t5.fee, t4.fee, t3.fee, t2.fee, t1.fee)) FROM shipments s
LEFT JOIN tariffs t1 ON t1.prefix = left(s.tracking_code, 1) LEFT JOIN tariffs t2 ON t2.prefix = left(s.tracking_code, 2)
LEFT JOIN tariffs t3 ON t3.prefix = left(s.tracking_code, 3) LEFT JOIN tariffs t4 ON t4.prefix = left(s.tracking_code, 4)
LEFT JOIN tariffs t5 ON t5.prefix = left(s.tracking_code, 5) LEFT JOIN tariffs t6 ON t6.prefix = left(s.tracking_code, 6)
WHERE s.ship_date = DATE '{day}';

-- name: grouped_range_join
SELECT count(*), sum(n) FROM (SELECT s.shipment_id, count(p.cost) AS n FROM shipments s
  LEFT JOIN shipments p ON p.lane_id = s.lane_id AND p.shipped_at >= s.shipped_at - INTERVAL '3 days' AND p.shipped_at < s.shipped_at
  WHERE s.ship_date = DATE '{day}' GROUP BY 1) counts;

-- name: grouped_range_join_rewritten
SELECT count(*), sum((SELECT count(p.cost) FROM shipments p
  WHERE p.lane_id = s.lane_id AND p.shipped_at >= s.shipped_at - INTERVAL '3 days' AND p.shipped_at < s.shipped_at))
FROM shipments s WHERE s.ship_date = DATE '{day}';

-- name: range_under_grouping
SELECT sum(g.n) FROM shipments s, LATERAL (SELECT count(*) AS n FROM shipments p
  WHERE p.lane_id = s.lane_id AND p.shipped_at >= s.shipped_at - INTERVAL '3 days' AND p.shipped_at < s.shipped_at
  GROUP BY p.service_level ORDER BY 1 DESC LIMIT 1) g
WHERE s.ship_date = DATE '{day}';

-- name: range_under_grouping_rewritten
SELECT sum((SELECT greatest(count(*) FILTER (WHERE p.service_level = 'standard'), count(*) FILTER (WHERE p.service_level = 'express'),
    count(*) FILTER (WHERE p.service_level NOT IN ('standard', 'express')))
  FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at >= s.shipped_at - INTERVAL '3 days' AND p.shipped_at < s.shipped_at))
FROM shipments s WHERE s.ship_date = DATE '{day}';
