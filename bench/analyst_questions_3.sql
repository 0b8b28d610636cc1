-- Correlated questions about the freight schema, for compare_questions.py. {day} is a date.
-- name: rate_per_kg_above_carrier_rate
SELECT s.service_level, count(*), sum(s.cost) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.cost > 1.37 * s.weight_kg * (SELECT sum(p.cost) / nullif(sum(p.weight_kg), 0) FROM shipments p
    WHERE p.carrier_id = s.carrier_id AND p.service_level = s.service_level AND p.ship_date BETWEEN DATE '{day}' - 21 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: record_low_price_on_lane
SELECT l.region, count(*), min(s.cost) FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id WHERE s.ship_date BETWEEN DATE '{day}' - 1 AND DATE '{day}'
  AND s.cost < (SELECT min(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date >= s.ship_date - 10 AND p.ship_date < s.ship_date)
GROUP BY 1 ORDER BY 1;
-- name: invoice_dominates_weekly_billing
SELECT i.currency, count(*), sum(i.amount) FROM invoices i WHERE i.issued_on = DATE '{day}'
  AND 2 * i.amount > (SELECT sum(j.amount) FROM invoices j WHERE j.customer_id = i.customer_id AND j.currency = i.currency AND j.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}')
GROUP BY 1 ORDER BY 1;
-- name: carrier_weekly_scorecard
SELECT c.carrier_id, c.name,
  (SELECT count(*) FROM shipments s WHERE s.carrier_id = c.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}') AS shipped,
  (SELECT count(*) FROM shipments s WHERE s.carrier_id = c.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}' AND s.delivered_at > s.promised_at) AS late,
  (SELECT max(s.delivered_at) FROM shipments s WHERE s.carrier_id = c.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}') AS last_delivery
FROM carriers c ORDER BY late DESC, c.carrier_id LIMIT 25;
-- name: delivered_without_timely_invoice
SELECT c.segment, count(*), sum(s.cost) FROM shipments s JOIN customers c ON c.customer_id = s.customer_id
WHERE s.ship_date BETWEEN DATE '{day}' - 12 AND DATE '{day}' - 10 AND s.delivered_at IS NOT NULL
  AND NOT EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id AND i.issued_on <= CAST(s.delivered_at AS date) + 1)
GROUP BY 1 ORDER BY 1;
-- name: first_use_of_carrier_by_customer
SELECT k.mode, count(DISTINCT s.customer_id) FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id WHERE s.ship_date = DATE '{day}'
  AND NOT EXISTS (SELECT 1 FROM shipments p WHERE p.customer_id = s.customer_id AND p.carrier_id = s.carrier_id AND p.ship_date BETWEEN DATE '{day}' - 28 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: consolidation_candidates
SELECT s.service_level, count(*), sum(s.weight_kg) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND EXISTS (SELECT 1 FROM shipments p WHERE p.customer_id = s.customer_id AND p.lane_id = s.lane_id AND p.shipment_id <> s.shipment_id
    AND p.shipped_at BETWEEN s.shipped_at - INTERVAL '3 hours' AND s.shipped_at + INTERVAL '3 hours')
GROUP BY 1 ORDER BY 1;
-- name: latest_shipment_status_by_segment
SELECT segment, latest_status, count(*) FROM (
  SELECT c.segment, (SELECT s.status FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 9 AND DATE '{day}'
    ORDER BY s.shipped_at DESC, s.shipment_id DESC LIMIT 1) AS latest_status FROM customers c) t
GROUP BY 1, 2 ORDER BY 1, 2 NULLS LAST;
-- name: largest_open_invoices_of_key_accounts
SELECT c.customer_id, t.invoice_id, t.amount FROM customers c
CROSS JOIN LATERAL (SELECT i.invoice_id, i.amount FROM invoices i WHERE i.customer_id = c.customer_id AND i.paid_on IS NULL AND i.issued_on BETWEEN DATE '{day}' - 25 AND DATE '{day}'
  ORDER BY i.amount DESC, i.invoice_id, i.shipment_id LIMIT 3) t
WHERE c.customer_id <= 200 ORDER BY 1, 3 DESC, 2;
-- name: lanes_with_few_carriers
SELECT l.region, count(*) FROM lanes l
WHERE (SELECT count(DISTINCT s.carrier_id) FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 4 AND DATE '{day}') BETWEEN 1 AND 12
GROUP BY 1 ORDER BY 1;
-- name: customers_with_doubled_spend
SELECT c.segment, count(*) FROM customers c
WHERE (SELECT sum(s.cost) FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}')
  > 2 * (SELECT sum(s.cost) FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' - 7)
GROUP BY 1 ORDER BY 1;
-- name: invoice_exceeds_all_paid_invoices
SELECT i.status, count(*) FROM invoices i WHERE i.issued_on = DATE '{day}'
  AND i.amount > ALL (SELECT j.amount FROM invoices j WHERE j.customer_id = i.customer_id AND j.paid_on IS NOT NULL AND j.issued_on BETWEEN DATE '{day}' - 30 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: carrier_outside_last_week_lane_roster
SELECT s.status, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.carrier_id NOT IN (SELECT p.carrier_id FROM shipments p WHERE p.lane_id = s.lane_id AND p.carrier_id IS NOT NULL AND p.ship_date BETWEEN DATE '{day}' - 7 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: carrier_days_above_previous_week
SELECT s.carrier_id, s.ship_date, sum(s.weight_kg) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}'
GROUP BY s.carrier_id, s.ship_date
HAVING sum(s.weight_kg) > 1.05 * (SELECT sum(p.weight_kg) FROM shipments p WHERE p.carrier_id = s.carrier_id AND p.ship_date = s.ship_date - 7)
ORDER BY 3 DESC, 1, 2 LIMIT 30;
-- name: customers_withholding_payment_on_late_delivery
SELECT c.segment, count(*) FROM customers c
WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 20 AND DATE '{day}' - 14 AND s.delivered_at > s.promised_at + INTERVAL '6 hours'
  AND EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id AND i.paid_on IS NULL))
GROUP BY 1 ORDER BY 1;
-- name: cost_above_origin_average
SELECT l.origin, count(*) FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id WHERE s.ship_date = DATE '{day}'
  AND s.cost > (SELECT 1.8 * avg(p.cost) FROM shipments p JOIN lanes m ON m.lane_id = p.lane_id WHERE m.origin = l.origin AND p.ship_date BETWEEN DATE '{day}' - 7 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- name: billing_state_of_shipments
SELECT CASE WHEN NOT EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id) THEN 'unbilled'
  WHEN EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id AND i.paid_on IS NULL) THEN 'outstanding' ELSE 'settled' END AS billing_state,
  count(*), sum(s.cost)
FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 16 AND DATE '{day}' - 15 GROUP BY 1 ORDER BY 1;
-- name: shipments_after_daily_allowance
SELECT c.segment, count(*) FROM shipments s JOIN customers c ON c.customer_id = s.customer_id WHERE s.ship_date = DATE '{day}' AND s.customer_id > 5000
  AND c.credit_limit < 100 * (SELECT sum(p.cost) FROM shipments p WHERE p.customer_id = s.customer_id AND p.ship_date = s.ship_date AND p.shipped_at <= s.shipped_at)
GROUP BY 1 ORDER BY 1;
-- name: heavier_than_twice_lane_median
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.weight_kg > 2 * (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY p.weight_kg) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date BETWEEN DATE '{day}' - 5 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: peak_daily_volume_of_long_lanes
SELECT l.lane_id, l.distance_km, (SELECT max(d.shipment_count) FROM (SELECT count(*) AS shipment_count FROM shipments s
  WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' GROUP BY s.ship_date) d) AS peak
FROM lanes l WHERE l.distance_km > 1000 ORDER BY peak DESC NULLS LAST, 1 LIMIT 20;
-- name: slowest_transit_in_two_weeks
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' - 8
  AND s.delivered_at - s.shipped_at > (SELECT max(p.delivered_at - p.shipped_at) FROM shipments p
    WHERE p.lane_id = s.lane_id AND p.service_level = s.service_level AND p.ship_date BETWEEN DATE '{day}' - 22 AND DATE '{day}' - 9)
GROUP BY 1 ORDER BY 1;
-- name: accounts_for_review
SELECT c.segment, count(*) FROM customers c
WHERE c.credit_limit IS NULL
  OR EXISTS (SELECT 1 FROM invoices i WHERE i.customer_id = c.customer_id AND i.issued_on BETWEEN DATE '{day}' - 10 AND DATE '{day}' AND i.amount * 20 > c.credit_limit)
  OR (SELECT count(*) FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 10 AND DATE '{day}' AND s.cost IS NULL) >= 3
GROUP BY 1 ORDER BY 1;
-- name: receivables_aging_by_segment
SELECT c.segment, sum(a.recent), sum(a.older), min(a.oldest) FROM customers c
LEFT JOIN LATERAL (SELECT sum(i.amount) FILTER (WHERE i.issued_on > DATE '{day}' - 15) AS recent, sum(i.amount) FILTER (WHERE i.issued_on <= DATE '{day}' - 15) AS older, min(i.issued_on) AS oldest
  FROM invoices i WHERE i.customer_id = c.customer_id AND i.issued_on <= DATE '{day}' AND (i.paid_on IS NULL OR i.paid_on > DATE '{day}')) a ON true
GROUP BY 1 ORDER BY 1;
-- name: top_carriers_within_country
WITH revenue AS (SELECT k.country, k.carrier_id, sum(s.cost) AS total FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id
  WHERE s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' GROUP BY 1, 2)
SELECT r.country, r.carrier_id, r.total FROM revenue r WHERE (SELECT count(*) FROM revenue o WHERE o.country = r.country AND o.total > r.total) < 3 ORDER BY 1, 2;
-- name: cheaper_carrier_took_heavier_load
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.customer_id BETWEEN 100 AND 400
  AND EXISTS (SELECT 1 FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date = s.ship_date AND p.service_level = s.service_level
    AND p.carrier_id <> s.carrier_id AND p.weight_kg >= s.weight_kg AND p.cost < s.cost)
GROUP BY 1 ORDER BY 1;
-- name: days_until_next_order_after_delay
SELECT gap_days, count(*) FROM (
  SELECT (SELECT min(n.ship_date) FROM shipments n WHERE n.customer_id = s.customer_id AND n.ship_date > s.ship_date AND n.ship_date <= DATE '{day}') - s.ship_date AS gap_days
  FROM shipments s WHERE s.ship_date = DATE '{day}' - 14 AND s.delivered_at > s.promised_at) t
GROUP BY 1 ORDER BY 1 NULLS LAST;
-- name: repeated_invoice_amounts
SELECT i.currency, count(*), sum(i.amount) FROM invoices i WHERE i.issued_on BETWEEN DATE '{day}' - 1 AND DATE '{day}'
  AND EXISTS (SELECT 1 FROM invoices j WHERE j.customer_id = i.customer_id AND j.amount = i.amount AND j.shipment_id <> i.shipment_id AND j.issued_on BETWEEN i.issued_on - 5 AND i.issued_on)
GROUP BY 1 ORDER BY 1;
-- name: weight_above_hourly_carrier_norm
SELECT CAST(extract(hour FROM s.shipped_at) AS integer) AS ship_hour, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.weight_kg > (SELECT 1.913 * avg(p.weight_kg) FROM shipments p WHERE p.carrier_id = s.carrier_id
    AND extract(hour FROM p.shipped_at) = extract(hour FROM s.shipped_at) AND p.ship_date BETWEEN DATE '{day}' - 7 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: customers_always_on_time
SELECT c.segment, count(*) FROM customers c
WHERE (SELECT bool_and(s.delivered_at <= s.promised_at) AND count(*) >= 5 FROM shipments s
  WHERE s.customer_id = c.customer_id AND s.delivered_at IS NOT NULL AND s.ship_date BETWEEN DATE '{day}' - 24 AND DATE '{day}' - 5)
GROUP BY 1 ORDER BY 1;
-- name: customers_using_every_mode
SELECT c.segment, count(*) FROM customers c WHERE c.customer_id <= 50000
  AND NOT EXISTS (SELECT 1 FROM (SELECT DISTINCT mode FROM carriers) m
    WHERE NOT EXISTS (SELECT 1 FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id
      WHERE s.customer_id = c.customer_id AND k.mode = m.mode AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}'))
GROUP BY 1 ORDER BY 1;
-- name: lanes_with_repeatedly_late_carrier
SELECT l.region, count(*) FROM lanes l
WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 18 AND DATE '{day}' - 5 AND s.delivered_at > s.promised_at
  GROUP BY s.carrier_id HAVING count(*) >= 4)
GROUP BY 1 ORDER BY 1;
-- name: carrier_share_of_lane_weight
SELECT t.lane_id, t.carrier_id, t.weight, t.weight / (SELECT nullif(sum(p.weight_kg), 0) FROM shipments p WHERE p.lane_id = t.lane_id AND p.ship_date BETWEEN DATE '{day}' - 3 AND DATE '{day}') AS weight_share
FROM (SELECT lane_id, carrier_id, sum(weight_kg) AS weight FROM shipments WHERE ship_date BETWEEN DATE '{day}' - 3 AND DATE '{day}' AND carrier_id IS NOT NULL GROUP BY 1, 2) t
ORDER BY t.weight DESC, 1, 2 LIMIT 40;
-- name: last_account_activity
SELECT last_activity, count(*) FROM (
  SELECT (SELECT max(e.event_date) FROM (
    SELECT s.ship_date AS event_date FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 8 AND DATE '{day}'
    UNION ALL SELECT i.issued_on FROM invoices i WHERE i.customer_id = c.customer_id AND i.issued_on BETWEEN DATE '{day}' - 8 AND DATE '{day}') e) AS last_activity FROM customers c) t
GROUP BY 1 ORDER BY 1 NULLS LAST;
-- name: accrual_with_estimated_missing_costs
SELECT s.ship_date, sum(coalesce(s.cost, (SELECT avg(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.service_level = s.service_level
  AND p.ship_date BETWEEN s.ship_date - 7 AND s.ship_date), 0))
FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}' GROUP BY 1 ORDER BY 1;
-- name: month_to_date_billing_of_largest_limits
SELECT c.customer_id, c.name, coalesce((SELECT sum(i.amount) FROM invoices i WHERE i.customer_id = c.customer_id
  AND date_trunc('month', i.issued_on) = date_trunc('month', DATE '{day}') AND i.issued_on <= DATE '{day}'), 0) AS billed
FROM customers c WHERE c.credit_limit >= (SELECT 0.9 * max(o.credit_limit) FROM customers o WHERE o.segment = c.segment)
ORDER BY billed DESC, 1 LIMIT 50;
-- name: reused_tracking_codes
SELECT s.status, count(*), count(*) FILTER (WHERE EXISTS (SELECT 1 FROM shipments p WHERE p.tracking_code = s.tracking_code
  AND p.shipment_id < s.shipment_id AND p.ship_date BETWEEN DATE '{day}' - 5 AND DATE '{day}'))
FROM shipments s WHERE s.ship_date = DATE '{day}' GROUP BY 1 ORDER BY 1;
-- name: price_jump_since_previous_booking
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.customer_id BETWEEN 1000 AND 20000
  AND s.cost > 1.5 * (SELECT p.cost FROM shipments p WHERE p.customer_id = s.customer_id AND p.service_level = s.service_level
    AND p.shipped_at < s.shipped_at AND p.ship_date >= DATE '{day}' - 10 ORDER BY p.shipped_at DESC, p.shipment_id DESC LIMIT 1)
GROUP BY 1 ORDER BY 1;
-- name: heaviest_shipment_per_carrier_with_unassigned
SELECT s.carrier_id, s.shipment_id, s.weight_kg FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 3 AND DATE '{day}'
  AND s.weight_kg = (SELECT max(p.weight_kg) FROM shipments p WHERE p.carrier_id IS NOT DISTINCT FROM s.carrier_id AND p.ship_date BETWEEN DATE '{day}' - 3 AND DATE '{day}')
ORDER BY 1 NULLS FIRST, 2 LIMIT 100;
-- name: unpaid_revenue_by_lane
SELECT l.lane_id, l.origin || ' - ' || l.destination AS route,
  (SELECT sum(i.amount) FROM shipments s JOIN invoices i ON i.shipment_id = s.shipment_id
   WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 19 AND DATE '{day}' - 13 AND i.paid_on IS NULL) AS unpaid
FROM lanes l ORDER BY unpaid DESC NULLS LAST, 1 LIMIT 30;
-- name: customer_backlog_at_invoice_date
SELECT i.status, count(*) FROM invoices i WHERE i.issued_on = DATE '{day}'
  AND (SELECT count(*) FROM shipments s WHERE s.customer_id = i.customer_id AND s.ship_date BETWEEN i.issued_on - 12 AND i.issued_on
    AND s.promised_at < i.issued_on AND (s.delivered_at IS NULL OR s.delivered_at >= i.issued_on)) >= 2
GROUP BY 1 ORDER BY 1;
