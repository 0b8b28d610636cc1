-- Correlated questions about the freight schema, for compare_questions.py. {day} is a date.
-- name: cost_above_weighted_lane_price
SELECT s.status, count(*), max(s.cost) FROM shipments s WHERE s.ship_date = DATE '{day}' - 2
  AND s.cost > (SELECT 1.113 * sum(p.cost * p.weight_kg) / nullif(sum(p.weight_kg), 0) FROM shipments p
    WHERE p.lane_id = s.lane_id AND p.cost IS NOT NULL AND p.ship_date BETWEEN DATE '{day}' - 22 AND DATE '{day}' - 3)
GROUP BY 1 ORDER BY 1;
-- name: near_record_load_for_carrier
SELECT k.country, count(*), sum(s.weight_kg) FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id WHERE s.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}'
  AND s.weight_kg >= (SELECT 0.95 * max(p.weight_kg) FROM shipments p WHERE p.carrier_id = k.carrier_id AND p.service_level = s.service_level AND s.ship_date - p.ship_date BETWEEN 1 AND 9)
GROUP BY 1 ORDER BY 1;
-- name: shipment_exceeds_recent_payments
SELECT s.service_level, count(*), count(DISTINCT s.customer_id) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.cost > coalesce((SELECT sum(i.amount) FROM invoices i WHERE i.customer_id = s.customer_id AND i.paid_on > DATE '{day}' - 10 AND i.paid_on <= DATE '{day}'), 0)
GROUP BY 1 ORDER BY 1;
-- name: short_lane_operations_report
SELECT l.lane_id, l.destination,
  (SELECT sum(s.weight_kg) FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 8 AND DATE '{day}') AS weight,
  (SELECT min(s.promised_at) FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 8 AND DATE '{day}' AND s.delivered_at IS NULL) AS oldest_promise,
  (SELECT count(*) FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date = DATE '{day}' AND s.carrier_id IS NULL) AS unassigned
FROM lanes l WHERE l.distance_km < 900 ORDER BY weight DESC NULLS LAST, 1 LIMIT 35;
-- name: shipments_without_substantial_payment
SELECT l.region, s.service_level, count(*) FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id WHERE s.ship_date BETWEEN DATE '{day}' - 29 AND DATE '{day}' - 27 AND s.cost > 0
  AND NOT EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id AND i.paid_on <= s.ship_date + 25 AND i.amount >= 0.5 * s.cost)
GROUP BY 1, 2 ORDER BY 1, 2;
-- name: customers_trying_new_service_level
SELECT c.segment, s.service_level, count(*), avg(s.cost) FROM shipments s JOIN customers c ON c.customer_id = s.customer_id WHERE s.ship_date = DATE '{day}'
  AND 0 = (SELECT count(*) FROM shipments p WHERE p.customer_id = c.customer_id AND p.service_level = s.service_level AND p.ship_date BETWEEN DATE '{day}' - 24 AND DATE '{day}' - 1)
GROUP BY 1, 2 ORDER BY 1, 2;
-- name: isolated_deliveries
SELECT k.mode, count(*) FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id WHERE s.ship_date = DATE '{day}' - 10 AND s.delivered_at IS NOT NULL
  AND NOT EXISTS (SELECT 1 FROM shipments p WHERE p.carrier_id = s.carrier_id AND p.lane_id = s.lane_id AND p.customer_id <> s.customer_id AND p.ship_date BETWEEN DATE '{day}' - 12 AND DATE '{day}' - 8
    AND p.delivered_at > s.delivered_at - INTERVAL '90 minutes' AND p.delivered_at < s.delivered_at + INTERVAL '90 minutes')
GROUP BY 1 ORDER BY 1;
-- name: next_amount_due_by_segment
SELECT c.segment, sum((SELECT i.amount FROM invoices i WHERE i.customer_id = c.customer_id AND i.paid_on IS NULL AND i.issued_on BETWEEN DATE '{day}' - 12 AND DATE '{day}'
  ORDER BY i.due_on, i.amount DESC LIMIT 1))
FROM customers c GROUP BY 1 ORDER BY 1;
-- name: main_carriers_of_selected_lanes
SELECT l.lane_id, t.carrier_id, t.spend FROM lanes l
LEFT JOIN LATERAL (SELECT s.carrier_id, sum(s.cost) AS spend FROM shipments s WHERE s.lane_id = l.lane_id AND s.carrier_id IS NOT NULL AND s.ship_date BETWEEN DATE '{day}' - 20 AND DATE '{day}'
  GROUP BY s.carrier_id ORDER BY spend DESC NULLS LAST, s.carrier_id LIMIT 3) t ON true
WHERE l.lane_id BETWEEN 50 AND 250 ORDER BY 1, 2 NULLS LAST;
-- name: carrier_customer_reach
SELECT k.name, k.carrier_id, (SELECT count(DISTINCT s.customer_id) FROM shipments s WHERE s.carrier_id = k.carrier_id AND s.ship_date > DATE '{day}' - 5 AND s.ship_date <= DATE '{day}') AS customer_count
FROM carriers k ORDER BY 3 DESC, 2 LIMIT 20;
-- name: customers_with_fewer_invoices_than_deliveries
SELECT c.segment, count(*) FROM customers c
WHERE (SELECT count(s.delivered_at) FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 15 AND DATE '{day}' - 8)
  - (SELECT count(*) FROM invoices i WHERE i.customer_id = c.customer_id AND i.issued_on BETWEEN DATE '{day}' - 13 AND DATE '{day}' - 6) >= 3
GROUP BY 1 ORDER BY 1;
-- name: promise_shorter_than_all_recent_transits
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.promised_at - s.shipped_at < ALL (SELECT p.delivered_at - p.shipped_at FROM shipments p
    WHERE p.lane_id = s.lane_id AND p.carrier_id = s.carrier_id AND p.delivered_at IS NOT NULL AND p.ship_date BETWEEN DATE '{day}' - 16 AND DATE '{day}' - 7)
GROUP BY 1 ORDER BY 1;
-- name: rebooked_with_carrier_that_was_late
SELECT s.service_level, count(*), sum(s.cost) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 1 AND DATE '{day}'
  AND s.carrier_id IN (SELECT p.carrier_id FROM shipments p WHERE p.customer_id = s.customer_id AND p.delivered_at > p.promised_at AND p.ship_date BETWEEN DATE '{day}' - 18 AND DATE '{day}' - 6)
GROUP BY 1 ORDER BY 1;
-- name: lanes_with_average_price_increase
SELECT s.lane_id, s.service_level, count(*) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}' GROUP BY s.lane_id, s.service_level
HAVING avg(s.cost) > (SELECT 1.2173 * avg(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.service_level = s.service_level AND p.ship_date BETWEEN DATE '{day}' - 10 AND DATE '{day}' - 3)
ORDER BY 3 DESC, 1, 2 LIMIT 30;
-- name: customers_with_underbilled_shipment
SELECT c.segment, count(*) FROM customers c
WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 17 AND DATE '{day}' - 14
  AND s.cost - 10 > (SELECT coalesce(sum(i.amount), 0) FROM invoices i WHERE i.shipment_id = s.shipment_id AND i.customer_id = c.customer_id))
GROUP BY 1 ORDER BY 1;
-- name: light_loads_for_transport_mode
SELECT k.mode, k.country, count(*) FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id WHERE s.ship_date = DATE '{day}'
  AND s.weight_kg < (SELECT avg(p.weight_kg) - 0.5 * sqrt(var_samp(p.weight_kg)) FROM carriers o JOIN shipments p ON p.carrier_id = o.carrier_id
    WHERE o.mode = k.mode AND o.country = k.country AND p.ship_date BETWEEN DATE '{day}' - 9 AND DATE '{day}' - 1)
GROUP BY 1, 2 ORDER BY 1, 2;
-- name: lane_activity_classes
SELECT l.region, CASE WHEN EXISTS (SELECT 1 FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date = DATE '{day}' AND s.cost > l.distance_km) THEN 'premium today'
  WHEN EXISTS (SELECT 1 FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 10 AND DATE '{day}' - 1 AND s.cost > l.distance_km) THEN 'premium recently' ELSE 'regular' END, count(*)
FROM lanes l GROUP BY 1, 2 ORDER BY 1, 2;
-- name: three_largest_invoices_per_customer
SELECT i.currency, count(*), sum(i.amount) FROM invoices i WHERE i.issued_on BETWEEN DATE '{day}' - 1 AND DATE '{day}' AND i.customer_id > 3000
  AND (SELECT count(*) FROM invoices j WHERE j.customer_id = i.customer_id AND j.issued_on BETWEEN DATE '{day}' - 1 AND DATE '{day}' AND j.amount > i.amount) < 3
GROUP BY 1 ORDER BY 1;
-- name: invoices_above_currency_percentile
SELECT i.currency, count(*), min(i.amount) FROM invoices i WHERE i.issued_on = DATE '{day}'
  AND i.amount > (SELECT percentile_disc(0.75) WITHIN GROUP (ORDER BY j.amount) FROM invoices j WHERE j.currency = i.currency AND j.status = i.status AND j.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: regular_customers_per_carrier
SELECT k.carrier_id, (SELECT count(*) FROM (SELECT s.customer_id FROM shipments s WHERE s.carrier_id = k.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}'
  GROUP BY s.customer_id HAVING count(*) >= 3) r) AS regular_count
FROM carriers k ORDER BY 2 DESC, 1 LIMIT 30;
-- name: unusually_long_promises
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND extract(epoch FROM s.promised_at - s.shipped_at) > (SELECT 1.31071 * avg(extract(epoch FROM p.promised_at - p.shipped_at)) FROM shipments p
    WHERE p.customer_id = s.customer_id AND p.ship_date BETWEEN DATE '{day}' - 12 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: invoices_for_collection_call
SELECT i.currency, count(*), sum(i.amount) FROM invoices i WHERE i.issued_on = DATE '{day}' - 15 AND i.paid_on IS NULL
  AND (i.amount > (SELECT 0.05 * c.credit_limit FROM customers c WHERE c.customer_id = i.customer_id)
    OR NOT EXISTS (SELECT 1 FROM invoices j WHERE j.customer_id = i.customer_id AND j.paid_on BETWEEN i.issued_on AND DATE '{day}'))
GROUP BY 1 ORDER BY 1;
-- name: recency_and_frequency_distribution
SELECT DATE '{day}' - r.last_date AS recency_days, count(*), sum(r.shipment_count), sum(r.spend), count(*) FILTER (WHERE r.has_unassigned) FROM customers c,
LATERAL (SELECT max(s.ship_date) AS last_date, count(*) AS shipment_count, sum(s.cost) AS spend, bool_or(s.carrier_id IS NULL) AS has_unassigned
  FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 23 AND DATE '{day}') r
GROUP BY 1 ORDER BY 1 NULLS LAST;
-- name: debtors_far_above_segment_average
WITH balance AS (SELECT c.customer_id, c.segment, sum(i.amount) AS owed FROM customers c JOIN invoices i ON i.customer_id = c.customer_id
  WHERE i.paid_on IS NULL AND i.issued_on BETWEEN DATE '{day}' - 8 AND DATE '{day}' GROUP BY 1, 2)
SELECT b.segment, count(*), sum(b.owed) FROM balance b WHERE b.owed > 5 * (SELECT avg(o.owed) FROM balance o WHERE o.segment = b.segment) GROUP BY 1 ORDER BY 1;
-- name: invoices_skipped_by_payer
SELECT i.status, count(*), sum(i.amount) FROM invoices i WHERE i.issued_on = DATE '{day}' - 25 AND i.paid_on IS NULL AND i.customer_id > 500
  AND EXISTS (SELECT 1 FROM invoices j WHERE j.customer_id = i.customer_id AND j.due_on > i.due_on AND j.amount >= i.amount AND j.paid_on <= DATE '{day}' AND j.issued_on >= DATE '{day}' - 25)
GROUP BY 1 ORDER BY 1;
-- name: idle_time_before_departure
SELECT service_level, count(previous_departure), max(shipped_at - previous_departure) FROM (
  SELECT s.service_level, s.shipped_at, (SELECT max(p.shipped_at) FROM shipments p WHERE p.lane_id = s.lane_id AND p.carrier_id = s.carrier_id
    AND p.shipped_at < s.shipped_at AND p.ship_date >= DATE '{day}' - 4) AS previous_departure FROM shipments s WHERE s.ship_date = DATE '{day}') t
GROUP BY 1 ORDER BY 1;
-- name: conflicting_invoices_for_shipment
SELECT i.status, count(*), count(DISTINCT i.customer_id) FROM invoices i WHERE i.issued_on BETWEEN DATE '{day}' - 14 AND DATE '{day}' - 12
  AND EXISTS (SELECT 1 FROM invoices j WHERE j.shipment_id = i.shipment_id AND j.invoice_id <> i.invoice_id AND (j.currency <> i.currency OR j.paid_on IS DISTINCT FROM i.paid_on))
GROUP BY 1 ORDER BY 1;
-- name: cost_above_same_weekday_norm
SELECT s.ship_date, count(*) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 1 AND DATE '{day}'
  AND s.cost > (SELECT 2.071 * avg(p.cost) FROM shipments p WHERE coalesce(p.carrier_id, -1) = coalesce(s.carrier_id, -1)
    AND extract(dow FROM p.ship_date) = extract(dow FROM s.ship_date) AND p.ship_date BETWEEN DATE '{day}' - 15 AND DATE '{day}' - 2)
GROUP BY 1 ORDER BY 1;
-- name: lanes_with_price_unrelated_to_weight
SELECT l.region, count(*), avg(l.distance_km) FROM lanes l
WHERE (SELECT corr(s.cost, s.weight_kg) FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 16 AND DATE '{day}' HAVING count(s.cost) >= 30) < 0.7
GROUP BY 1 ORDER BY 1;
-- name: carriers_covering_every_region
SELECT k.mode, count(*) FROM carriers k
WHERE NOT EXISTS (SELECT 1 FROM (SELECT region FROM lanes GROUP BY region) r
  WHERE r.region NOT IN (SELECT l.region FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id
    WHERE s.carrier_id = k.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 5 AND DATE '{day}' AND l.distance_km > 500))
GROUP BY 1 ORDER BY 1;
-- name: customers_splitting_daily_orders
SELECT c.segment, count(*) FROM customers c
WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 5 AND DATE '{day}'
  GROUP BY s.ship_date HAVING min(s.carrier_id) < max(s.carrier_id) AND sum(s.weight_kg) < 1000)
GROUP BY 1 ORDER BY 1;
-- name: exposure_of_most_delayed_customers
SELECT d.customer_id, d.late_count, (SELECT sum(i.amount) FROM invoices i WHERE i.customer_id = d.customer_id AND i.issued_on BETWEEN d.first_date AND DATE '{day}' AND i.paid_on IS NULL)
FROM (SELECT customer_id, count(*) AS late_count, min(ship_date) AS first_date FROM shipments WHERE ship_date BETWEEN DATE '{day}' - 12 AND DATE '{day}' - 6 AND delivered_at > promised_at
  GROUP BY 1 HAVING count(*) >= 5) d
ORDER BY 2 DESC, 1 LIMIT 60;
-- name: retained_customers_per_lane
SELECT l.lane_id, (SELECT count(*) FROM (SELECT s.customer_id FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}'
  INTERSECT SELECT s.customer_id FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 9 AND DATE '{day}' - 7) r) AS retained
FROM lanes l ORDER BY 2 DESC, 1 LIMIT 25;
-- name: open_amount_capped_at_largest_payment
SELECT i.issued_on, sum(CASE WHEN i.paid_on IS NOT NULL THEN 0 ELSE least(i.amount,
  (SELECT max(j.amount) FROM invoices j WHERE j.customer_id = i.customer_id AND j.currency = i.currency AND j.paid_on BETWEEN i.issued_on - 10 AND i.issued_on)) END)
FROM invoices i WHERE i.issued_on BETWEEN DATE '{day}' - 2 AND DATE '{day}' GROUP BY 1 ORDER BY 1;
-- name: service_levels_on_longer_alternative_lanes
SELECT l.lane_id, l.distance_km, (SELECT string_agg(DISTINCT s.service_level, ', ' ORDER BY s.service_level) FROM shipments s
  WHERE s.lane_id = l.lane_id AND CAST(s.shipped_at AS date) BETWEEN DATE '{day}' - 3 AND DATE '{day}')
FROM lanes l WHERE l.distance_km > (SELECT min(m.distance_km) FROM lanes m WHERE m.destination = l.destination AND m.region = l.region) ORDER BY 2 DESC, 1 LIMIT 50;
-- name: share_of_billing_for_late_deliveries
SELECT i.currency, sum(i.amount), sum(i.amount) FILTER (WHERE (SELECT s.delivered_at > s.promised_at + INTERVAL '2 hours' FROM shipments s WHERE s.shipment_id = i.shipment_id))
FROM invoices i WHERE i.issued_on BETWEEN DATE '{day}' - 4 AND DATE '{day}' - 3 GROUP BY 1 ORDER BY 1;
-- name: carrier_switch_after_late_delivery
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' - 13 AND s.delivered_at > s.promised_at AND s.customer_id > 1500
  AND s.carrier_id <> (SELECT n.carrier_id FROM shipments n WHERE n.customer_id = s.customer_id AND n.shipped_at > s.delivered_at AND n.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' - 2
    ORDER BY n.shipped_at, n.shipment_id LIMIT 1)
GROUP BY 1 ORDER BY 1;
-- name: cheapest_bookings_won_by_carrier
SELECT s.carrier_id, count(*), min(s.tracking_code) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 3 AND DATE '{day}'
  AND s.cost = (SELECT min(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.service_level = s.service_level AND p.ship_date = s.ship_date)
GROUP BY 1 ORDER BY 2 DESC, 1 NULLS LAST LIMIT 20;
-- name: customer_tonne_kilometres
SELECT c.customer_id, c.segment, (SELECT sum(s.weight_kg * l.distance_km * 0.001) FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id
  WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' AND l.origin <> l.destination) AS tonne_kilometres
FROM customers c ORDER BY 3 DESC NULLS LAST, 1 LIMIT 30;
-- name: bookings_on_lanes_with_weight_in_transit
SELECT s.ship_date, count(*) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 1 AND DATE '{day}'
  AND 200 * s.weight_kg < (SELECT sum(p.weight_kg) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date BETWEEN s.ship_date - 10 AND s.ship_date - 1
    AND (p.delivered_at::date > s.ship_date OR p.delivered_at IS NULL))
GROUP BY 1 ORDER BY 1;
