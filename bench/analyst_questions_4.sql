-- Correlated questions about the freight schema, for compare_questions.py. {day} is a date.
-- name: discounted_against_customer_rate
SELECT s.status, count(*), sum(s.weight_kg) FROM shipments s WHERE s.ship_date = DATE '{day}' - 1
  AND s.cost / nullif(s.weight_kg, 0) < (SELECT 0.613 * avg(p.cost / nullif(p.weight_kg, 0)) FROM shipments p WHERE p.customer_id = s.customer_id AND p.ship_date BETWEEN DATE '{day}' - 19 AND DATE '{day}' - 2)
GROUP BY 1 ORDER BY 1;
-- name: largest_invoice_in_trailing_fortnight
SELECT i.issued_on, count(*), max(i.amount) FROM invoices i WHERE i.issued_on BETWEEN DATE '{day}' - 2 AND DATE '{day}'
  AND i.amount > (SELECT max(j.amount) FROM invoices j WHERE j.customer_id = i.customer_id AND j.issued_on < i.issued_on AND j.issued_on >= i.issued_on - INTERVAL '14 days')
GROUP BY 1 ORDER BY 1;
-- name: shipment_dominates_lane_day
SELECT l.region, count(*) FROM shipments s JOIN lanes l USING (lane_id) WHERE s.ship_date BETWEEN DATE '{day}' - 3 AND DATE '{day}'
  AND s.weight_kg > 0.25 * (SELECT sum(p.weight_kg) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date = s.ship_date AND p.shipment_id <> s.shipment_id)
GROUP BY 1 ORDER BY 1;
-- name: account_statement
SELECT c.customer_id, c.name,
  (SELECT sum(i.amount) FROM invoices i WHERE i.customer_id = c.customer_id AND i.issued_on BETWEEN DATE '{day}' - 20 AND DATE '{day}') AS billed,
  (SELECT sum(i.amount) FROM invoices i WHERE i.customer_id = c.customer_id AND i.paid_on BETWEEN DATE '{day}' - 20 AND DATE '{day}') AS collected,
  (SELECT min(i.due_on) FROM invoices i WHERE i.customer_id = c.customer_id AND i.paid_on IS NULL) AS next_due
FROM customers c WHERE c.name LIKE '%77' ORDER BY billed DESC NULLS LAST, 1 LIMIT 40;
-- name: invoices_before_proof_of_delivery
SELECT i.currency, i.status, count(*), sum(i.amount) FROM invoices i WHERE i.issued_on BETWEEN DATE '{day}' - 2 AND DATE '{day}'
  AND NOT EXISTS (SELECT * FROM shipments s WHERE s.shipment_id = i.shipment_id AND s.customer_id = i.customer_id AND s.delivered_at::date <= i.issued_on)
GROUP BY 1, 2 ORDER BY 1, 2;
-- name: abandoned_customer_lanes
SELECT l.region, count(*) FROM (SELECT DISTINCT customer_id, lane_id FROM shipments WHERE ship_date = DATE '{day}' - 21) u JOIN lanes l ON l.lane_id = u.lane_id
WHERE NOT EXISTS (SELECT 1 FROM shipments n WHERE n.customer_id = u.customer_id AND n.lane_id = u.lane_id AND n.ship_date > DATE '{day}' - 21 AND n.ship_date <= DATE '{day}')
GROUP BY 1 ORDER BY 1;
-- name: reorder_within_day_of_delivery
SELECT s.delivered_at > s.promised_at AS was_late, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' - 12
  AND EXISTS (SELECT 1 FROM shipments n WHERE n.customer_id = s.customer_id AND n.shipped_at > s.delivered_at AND n.shipped_at <= s.delivered_at + INTERVAL '1 day')
GROUP BY 1 ORDER BY 1;
-- name: first_departure_mode_per_lane
SELECT region, first_mode, count(*) FROM (
  SELECT l.region, (SELECT k.mode FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}'
    ORDER BY s.shipped_at, s.shipment_id LIMIT 1) AS first_mode FROM lanes l) t
GROUP BY 1, 2 ORDER BY 1, 2 NULLS LAST;
-- name: worst_delays_per_carrier
SELECT k.carrier_id, w.tracking_code, w.delay FROM carriers k,
LATERAL (SELECT s.shipment_id, s.tracking_code, s.delivered_at - s.promised_at AS delay FROM shipments s
  WHERE s.carrier_id = k.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 17 AND DATE '{day}' - 4 AND s.delivered_at > s.promised_at ORDER BY delay DESC, s.shipment_id LIMIT 2) w
ORDER BY k.carrier_id, w.shipment_id;
-- name: customers_by_number_of_lanes
SELECT least(lane_count, 10), count(*) FROM (
  SELECT (SELECT count(DISTINCT s.lane_id) FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 4 AND DATE '{day}') AS lane_count FROM customers c) t
GROUP BY 1 ORDER BY 1;
-- name: lanes_with_worsening_punctuality
SELECT l.region, count(*) FROM lanes l
WHERE (SELECT avg(CASE WHEN s.delivered_at > s.promised_at THEN 1.0 ELSE 0.0 END) FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' - 7)
  > 0.05137 + (SELECT avg(CASE WHEN s.delivered_at > s.promised_at THEN 1.0 ELSE 0.0 END) FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 23 AND DATE '{day}' - 14)
GROUP BY 1 ORDER BY 1;
-- name: cheaper_than_some_other_service_booking
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.cost * 10 < ANY (SELECT p.cost FROM shipments p WHERE p.customer_id = s.customer_id AND p.service_level <> s.service_level AND p.ship_date BETWEEN DATE '{day}' - 7 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: invoices_in_previously_paid_currency
SELECT i.currency, count(*), sum(i.amount) FROM invoices i WHERE i.issued_on = DATE '{day}'
  AND i.currency IN (SELECT j.currency FROM invoices j WHERE j.customer_id = i.customer_id AND j.paid_on BETWEEN DATE '{day}' - 20 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: customers_shipping_more_than_billed
SELECT s.customer_id, count(*), sum(s.cost) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 5 AND DATE '{day}' GROUP BY s.customer_id
HAVING count(*) >= 10 AND sum(s.cost) > (SELECT 1.5 * coalesce(sum(i.amount), 0) FROM invoices i WHERE i.customer_id = s.customer_id AND i.issued_on BETWEEN DATE '{day}' - 5 AND DATE '{day}')
ORDER BY 3 DESC, 1 LIMIT 30;
-- name: lanes_that_won_returning_customers
SELECT l.region, count(*) FROM lanes l
WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date = DATE '{day}'
  AND NOT EXISTS (SELECT 1 FROM shipments p WHERE p.customer_id = s.customer_id AND p.ship_date BETWEEN DATE '{day}' - 15 AND DATE '{day}' - 1))
GROUP BY 1 ORDER BY 1;
-- name: invoice_outliers_within_segment
SELECT c.segment, i.currency, count(*) FROM invoices i JOIN customers c ON c.customer_id = i.customer_id WHERE i.issued_on = DATE '{day}'
  AND i.amount > (SELECT avg(j.amount) + 3 * stddev_pop(j.amount) FROM invoices j JOIN customers d ON d.customer_id = j.customer_id
    WHERE d.segment = c.segment AND j.currency = i.currency AND j.issued_on BETWEEN DATE '{day}' - 8 AND DATE '{day}' - 1)
GROUP BY 1, 2 ORDER BY 1, 2;
-- name: retention_matrix
SELECT segment, active_before, active_now, count(*) FROM (SELECT c.segment,
  EXISTS (SELECT 1 FROM shipments s WHERE s.customer_id = c.customer_id AND s.shipped_at >= DATE '{day}' - INTERVAL '10 days' AND s.shipped_at < DATE '{day}' - INTERVAL '5 days') AS active_before,
  EXISTS (SELECT 1 FROM shipments s WHERE s.customer_id = c.customer_id AND s.shipped_at >= DATE '{day}' - INTERVAL '5 days' AND s.shipped_at < DATE '{day}') AS active_now FROM customers c) t
GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
-- name: departures_in_congested_hours
SELECT s.status, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.lane_id % 10 = 3
  AND (SELECT count(*) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date BETWEEN DATE '{day}' - 1 AND DATE '{day}'
    AND p.shipped_at >= s.shipped_at - INTERVAL '2 hours' AND p.shipped_at < s.shipped_at) > 5
GROUP BY 1 ORDER BY 1;
-- name: carrier_transit_percentile
SELECT k.carrier_id, k.mode, (SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY extract(epoch FROM s.delivered_at - s.shipped_at) / 3600.0)
  FROM shipments s WHERE s.carrier_id = k.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' - 8) AS transit_hours
FROM carriers k ORDER BY 1;
-- name: customers_dependent_on_one_carrier
SELECT c.segment, count(*) FROM customers c WHERE c.customer_id <= 100000
  AND (SELECT 2 * max(t.spend) - sum(t.spend) FROM (SELECT sum(s.cost) AS spend FROM shipments s
    WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 11 AND DATE '{day}' GROUP BY s.carrier_id) t) > 0
GROUP BY 1 ORDER BY 1;
-- name: payments_slower_than_usual
SELECT i.currency, count(*), sum(i.amount) FROM invoices i WHERE i.paid_on = DATE '{day}'
  AND i.paid_on - i.issued_on > (SELECT max(j.paid_on - j.issued_on) + 2 FROM invoices j WHERE j.customer_id = i.customer_id AND j.paid_on < DATE '{day}')
GROUP BY 1 ORDER BY 1;
-- name: shipments_for_billing_audit
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 11 AND DATE '{day}' - 10
  AND (s.carrier_id IS NULL OR (SELECT count(*) FROM invoices i WHERE i.shipment_id = s.shipment_id) > 1
    OR EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id AND abs(i.amount - s.cost) > 0.1 * s.cost))
GROUP BY 1 ORDER BY 1;
-- name: lane_price_spread
SELECT l.lane_id, l.origin, p.shipment_count, p.highest - p.lowest AS spread, p.open_count FROM lanes l
JOIN LATERAL (SELECT count(*) AS shipment_count, min(s.cost) AS lowest, max(s.cost) AS highest, count(*) - count(s.delivered_at) AS open_count
  FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 27 AND DATE '{day}') p ON p.shipment_count >= 50
ORDER BY spread DESC NULLS LAST, 1 LIMIT 25;
-- name: cumulative_regional_spend
WITH daily AS (SELECT l.region, s.ship_date, sum(s.cost) AS spend FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id WHERE s.ship_date BETWEEN DATE '{day}' - 11 AND DATE '{day}' GROUP BY 1, 2)
SELECT d.region, d.ship_date, d.spend, (SELECT sum(e.spend) FROM daily e WHERE e.region = d.region AND e.ship_date <= d.ship_date) FROM daily d ORDER BY 1, 2;
-- name: overtaken_shipments
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' - 9
  AND EXISTS (SELECT 1 FROM shipments p WHERE p.lane_id = s.lane_id AND p.carrier_id = s.carrier_id AND p.ship_date BETWEEN DATE '{day}' - 9 AND DATE '{day}' - 7
    AND p.shipped_at > s.shipped_at AND p.delivered_at < s.delivered_at)
GROUP BY 1 ORDER BY 1;
-- name: billing_delay_by_mode
SELECT k.mode, avg((SELECT min(i.issued_on) FROM invoices i WHERE i.shipment_id = s.shipment_id AND i.issued_on >= s.ship_date) - s.ship_date), count(*)
FROM shipments s LEFT JOIN carriers k ON k.carrier_id = s.carrier_id WHERE s.ship_date BETWEEN DATE '{day}' - 18 AND DATE '{day}' - 16 GROUP BY 1 ORDER BY 1 NULLS LAST;
-- name: suspected_double_bookings
SELECT s.ship_date, count(*), sum(s.cost) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}'
  AND EXISTS (SELECT 1 FROM shipments p WHERE p.customer_id = s.customer_id AND p.lane_id = s.lane_id AND p.ship_date = s.ship_date
    AND abs(p.weight_kg - s.weight_kg) <= 5 AND p.tracking_code <> s.tracking_code)
GROUP BY 1 ORDER BY 1;
-- name: expensive_for_weight_band
SELECT s.service_level, count(*), sum(s.cost) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.cost > (SELECT 1.617 * avg(p.cost) FROM shipments p WHERE floor(p.weight_kg / 50) = floor(s.weight_kg / 50)
    AND p.service_level = s.service_level AND p.ship_date IN (DATE '{day}' - 7, DATE '{day}' - 14, DATE '{day}' - 21, DATE '{day}' - 28))
GROUP BY 1 ORDER BY 1;
-- name: customers_with_mostly_unpaid_invoices
SELECT c.segment, count(*), sum(c.credit_limit) FROM customers c
WHERE (SELECT CASE WHEN count(*) >= 4 THEN count(*) - 3 * count(i.paid_on) END FROM invoices i WHERE i.customer_id = c.customer_id AND i.issued_on BETWEEN DATE '{day}' - 32 AND DATE '{day}' - 12) > 0
GROUP BY 1 ORDER BY 1;
-- name: lanes_served_every_day
SELECT l.region, count(*) FROM lanes l
WHERE NOT EXISTS (SELECT 1 FROM (VALUES (0), (1), (2), (3), (4)) AS d (days_ago)
  WHERE NOT EXISTS (SELECT 1 FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date = DATE '{day}' - d.days_ago AND s.weight_kg > 100))
GROUP BY 1 ORDER BY 1;
-- name: customers_with_due_date_concentration
SELECT c.segment, count(*) FROM customers c
WHERE EXISTS (SELECT i.due_on FROM invoices i WHERE i.customer_id = c.customer_id AND i.paid_on IS NULL AND i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}'
  GROUP BY i.due_on HAVING sum(i.amount) > 0.1 * c.credit_limit)
GROUP BY 1 ORDER BY 1;
-- name: top_customers_and_previous_volume
WITH leaders AS (SELECT customer_id, count(*) AS shipment_count FROM shipments WHERE ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100)
SELECT t.customer_id, (SELECT c.name FROM customers c WHERE c.customer_id = t.customer_id), t.shipment_count
  - (SELECT count(*) FROM shipments p WHERE p.customer_id = t.customer_id AND p.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' - 7) AS growth
FROM leaders t ORDER BY growth DESC, 1;
-- name: lanes_that_lost_a_carrier
SELECT l.region, count(*) FROM lanes l
WHERE EXISTS (SELECT s.carrier_id FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date = DATE '{day}' - 7
  EXCEPT SELECT s.carrier_id FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}')
GROUP BY 1 ORDER BY 1;
-- name: savings_against_competitor_average
SELECT s.service_level, sum(greatest(s.cost - (SELECT avg(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.carrier_id <> s.carrier_id
  AND p.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}'), 0))
FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.carrier_id <= 20 GROUP BY 1 ORDER BY 1;
-- name: week_to_date_weight_on_longest_lanes
SELECT l.origin, l.lane_id, (SELECT coalesce(sum(s.weight_kg), 0) * l.distance_km FROM shipments s WHERE s.lane_id = l.lane_id
  AND s.shipped_at >= date_trunc('week', DATE '{day}'::timestamp) AND s.ship_date <= DATE '{day}') AS kilogram_kilometres
FROM lanes l WHERE l.distance_km = (SELECT max(m.distance_km) FROM lanes m WHERE m.origin = l.origin) ORDER BY 3 DESC, 2 LIMIT 50;
-- name: return_load_availability
SELECT l.region, count(*), sum(CASE WHEN EXISTS (SELECT 1 FROM lanes r JOIN shipments b ON b.lane_id = r.lane_id
  WHERE r.origin = l.destination AND b.carrier_id = s.carrier_id AND b.ship_date = s.ship_date + 1) THEN 1 ELSE 0 END)
FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id WHERE s.ship_date = DATE '{day}' - 1 GROUP BY 1 ORDER BY 1;
-- name: currency_changed_since_previous_invoice
SELECT i.currency, count(*) FROM invoices i WHERE i.issued_on = DATE '{day}' AND i.customer_id > 2000
  AND i.currency <> (SELECT j.currency FROM invoices j WHERE j.customer_id = i.customer_id AND j.issued_on < i.issued_on AND j.issued_on >= DATE '{day}' - 9
    ORDER BY j.issued_on DESC, j.invoice_id DESC, j.shipment_id DESC LIMIT 1)
GROUP BY 1 ORDER BY 1;
-- name: last_delivery_of_each_customer
SELECT s.service_level, count(*), count(*) FILTER (WHERE s.delivered_at > s.promised_at) FROM customers c
JOIN shipments s ON s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 9 AND DATE '{day}' - 6
  AND s.delivered_at = (SELECT max(p.delivered_at) FROM shipments p WHERE p.customer_id = c.customer_id AND p.ship_date BETWEEN DATE '{day}' - 9 AND DATE '{day}' - 6)
WHERE c.credit_limit IS NOT NULL GROUP BY 1 ORDER BY 1;
-- name: carrier_days_to_cash
SELECT k.carrier_id, upper(k.country), (SELECT avg(i.paid_on - s.ship_date) FROM shipments s, invoices i
  WHERE i.shipment_id = s.shipment_id AND s.carrier_id = k.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 30 AND DATE '{day}' - 24 AND i.paid_on <= DATE '{day}')
FROM carriers k ORDER BY 1;
-- name: shipments_accepted_over_credit_limit
SELECT c.segment, count(*), sum(s.cost) FROM shipments s JOIN customers c ON c.customer_id = s.customer_id WHERE s.ship_date BETWEEN DATE '{day}' - 1 AND DATE '{day}'
  AND coalesce(c.credit_limit, 0) < (SELECT sum(i.amount) FROM invoices i WHERE i.customer_id = s.customer_id AND i.issued_on BETWEEN s.ship_date - 14 AND s.ship_date
    AND coalesce(i.paid_on, DATE '9999-12-31') > s.ship_date)
GROUP BY 1 ORDER BY 1;
