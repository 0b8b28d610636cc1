-- Correlated questions about the freight schema, for compare_questions.py. {day} is a date.
-- name: invoices_above_customer_record
SELECT i.currency, count(*), sum(i.amount) FROM invoices i WHERE i.issued_on = DATE '{day}'
  AND i.amount > ALL (SELECT 1.5 * p.amount FROM invoices p WHERE p.customer_id = i.customer_id AND p.issued_on BETWEEN i.issued_on - 21 AND i.issued_on - 1)
  AND i.customer_id > 5000
GROUP BY 1 ORDER BY 1;
-- name: reactivated_customers
SELECT c.segment, count(*) FROM customers c
WHERE c.customer_id IN (SELECT customer_id FROM shipments WHERE ship_date = DATE '{day}')
  AND (SELECT max(s.ship_date) FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 30 AND DATE '{day}' - 1) < DATE '{day}' - 7
GROUP BY 1 ORDER BY 1;
-- name: lane_cancellation_rate
SELECT l.lane_id, l.origin, r.total, r.cancelled FROM lanes l
CROSS JOIN LATERAL (SELECT count(*) AS total, count(*) FILTER (WHERE s.status = 'cancelled') AS cancelled FROM shipments s
                    WHERE s.lane_id = l.lane_id AND s.shipped_at >= TIMESTAMP '{day}' - INTERVAL '14 days' AND s.shipped_at < TIMESTAMP '{day}') r
WHERE r.total >= 100 AND r.cancelled * 40 > r.total ORDER BY r.cancelled DESC, 1 LIMIT 50;
-- name: delay_above_carrier_average
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' - 5
  AND s.delivered_at - s.promised_at > (SELECT avg(p.delivered_at - p.promised_at) FROM shipments p
                                        WHERE p.carrier_id = s.carrier_id AND p.delivered_at > p.promised_at AND p.ship_date BETWEEN DATE '{day}' - 26 AND DATE '{day}' - 6)
GROUP BY 1 ORDER BY 1;
-- name: invoiced_before_delivery
SELECT k.mode, count(*) FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id WHERE s.ship_date BETWEEN DATE '{day}' - 8 AND DATE '{day}' - 6
  AND (SELECT min(i.issued_on) FROM invoices i WHERE i.shipment_id = s.shipment_id) < s.delivered_at::date
GROUP BY 1 ORDER BY 1;
-- name: surcharge_per_customer
SELECT i.customer_id, sum(i.amount - (SELECT s.cost FROM shipments s WHERE s.shipment_id = i.shipment_id)) AS surcharge FROM invoices i
WHERE i.issued_on BETWEEN DATE '{day}' - 1 AND DATE '{day}' AND i.amount > (SELECT s.cost FROM shipments s WHERE s.shipment_id = i.shipment_id)
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 30;
-- name: express_only_customers
SELECT c.segment, count(*) FROM customers c
WHERE (SELECT bool_and(s.service_level = 'express') FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 9 AND DATE '{day}')
GROUP BY 1 ORDER BY 1;
-- name: lanes_lost_by_carriers
SELECT s.carrier_id, count(DISTINCT s.lane_id) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 20 AND DATE '{day}' - 14 AND s.carrier_id IS NOT NULL
  AND NOT EXISTS (SELECT 1 FROM shipments n WHERE n.carrier_id = s.carrier_id AND n.lane_id = s.lane_id AND n.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}')
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- name: carrier_rank_in_country
WITH revenue AS (SELECT k.carrier_id, k.country, sum(s.cost) AS total FROM carriers k JOIN shipments s ON s.carrier_id = k.carrier_id
                 WHERE s.ship_date BETWEEN DATE '{day}' - 29 AND DATE '{day}' GROUP BY 1, 2)
SELECT r.country, r.carrier_id, r.total FROM revenue r WHERE (SELECT count(*) FROM revenue o WHERE o.country = r.country AND o.total > r.total) < 5 ORDER BY 1, 3 DESC, 2;
-- name: time_to_next_order
SELECT s.shipment_id, (SELECT min(n.shipped_at) FROM shipments n WHERE n.customer_id = s.customer_id AND n.shipped_at > s.delivered_at
                         AND n.ship_date BETWEEN DATE '{day}' - 10 AND DATE '{day}') - s.delivered_at AS gap
FROM shipments s WHERE s.ship_date = DATE '{day}' - 10 AND s.delivered_at > s.promised_at + INTERVAL '19 hours' AND s.service_level = 'express'
ORDER BY gap DESC NULLS LAST, 1 LIMIT 100;
-- name: above_weight_percentile
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.weight_kg > (SELECT percentile_disc(0.99) WITHIN GROUP (ORDER BY p.weight_kg) FROM shipments p
                     WHERE p.carrier_id = s.carrier_id AND p.service_level = s.service_level AND p.ship_date BETWEEN DATE '{day}' - 5 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: consolidation_candidates
SELECT count(*), sum(s.cost) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 1 AND DATE '{day}' AND s.weight_kg < 50
  AND (SELECT count(*) FROM shipments p WHERE p.customer_id = s.customer_id AND p.lane_id = s.lane_id AND p.ship_date = s.ship_date AND p.weight_kg < 50) >= 3;
-- name: daily_spend_spikes
WITH daily AS (SELECT customer_id, ship_date, sum(cost) AS spend FROM shipments WHERE ship_date BETWEEN DATE '{day}' - 14 AND DATE '{day}' GROUP BY 1, 2)
SELECT d.customer_id, d.spend FROM daily d WHERE d.ship_date = DATE '{day}'
  AND d.spend > 3 * (SELECT max(e.spend) FROM daily e WHERE e.customer_id = d.customer_id AND e.ship_date < d.ship_date)
ORDER BY 2 DESC, 1 LIMIT 50;
-- name: oldest_open_invoices
SELECT c.customer_id, o.invoice_id, o.due_on, o.amount FROM customers c
JOIN LATERAL (SELECT i.invoice_id, i.due_on, i.amount FROM invoices i WHERE i.customer_id = c.customer_id AND i.status = 'open' AND i.issued_on BETWEEN DATE '{day}' - 35 AND DATE '{day}' - 25
              ORDER BY i.due_on, i.invoice_id LIMIT 2) o ON true
WHERE c.credit_limit <= 10000 ORDER BY o.amount DESC, o.invoice_id LIMIT 100;
-- name: cheapest_carrier_per_lane
SELECT l.lane_id, best.name, best.shipment_count FROM lanes l
LEFT JOIN LATERAL (SELECT k.name, count(*) AS shipment_count FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id
                   WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 9 AND DATE '{day}' AND s.cost IS NOT NULL
                   GROUP BY k.name HAVING count(*) >= 5 ORDER BY sum(s.cost) / sum(s.weight_kg), k.name LIMIT 1) best ON true
WHERE l.region IN ('alpine', 'iberia') ORDER BY 1 LIMIT 300;
-- name: destinations_without_air_service
SELECT DISTINCT l.destination FROM lanes l WHERE l.distance_km > 2500
  AND 'air' NOT IN (SELECT k.mode FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id JOIN lanes m ON m.lane_id = s.lane_id
                    WHERE m.destination = l.destination AND s.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}' AND s.service_level = 'express')
ORDER BY 1;
-- name: repeated_invoice_amounts
SELECT i.status, count(*) FROM invoices i WHERE i.issued_on = DATE '{day}' AND i.amount > 20
  AND EXISTS (SELECT 1 FROM invoices o WHERE o.customer_id = i.customer_id AND o.amount = i.amount AND o.invoice_id < i.invoice_id AND o.issued_on BETWEEN i.issued_on - 3 AND i.issued_on)
GROUP BY 1 ORDER BY 1;
-- name: dispute_rate_above_segment
SELECT c.customer_id, count(*) FILTER (WHERE i.status = 'disputed') AS dispute_count FROM customers c JOIN invoices i ON i.customer_id = c.customer_id
WHERE i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}' GROUP BY c.customer_id, c.segment
HAVING count(*) >= 50 AND avg((i.status = 'disputed')::int) > 2 * (SELECT avg((j.status = 'disputed')::int) FROM invoices j JOIN customers d ON d.customer_id = j.customer_id
                                                                   WHERE d.segment = c.segment AND j.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}')
ORDER BY 2 DESC, 1 LIMIT 50;
-- name: weekend_premium
SELECT l.region, count(*) FROM lanes l
WHERE (SELECT avg(s.cost) FROM shipments s WHERE s.lane_id = l.lane_id AND extract(isodow FROM s.ship_date) >= 6 AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}')
    > 1.05 * (SELECT avg(s.cost) FROM shipments s WHERE s.lane_id = l.lane_id AND extract(isodow FROM s.ship_date) < 6 AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}')
GROUP BY 1 ORDER BY 1;
-- name: late_in_busy_hours
SELECT count(*), count(*) FILTER (WHERE s.delivered_at > s.promised_at) FROM shipments s WHERE s.ship_date = DATE '{day}' - 5
  AND (SELECT sum(p.weight_kg) FROM shipments p WHERE p.carrier_id = s.carrier_id AND p.ship_date = DATE '{day}' - 5
         AND date_trunc('hour', p.shipped_at) = date_trunc('hour', s.shipped_at)) > 100000;
-- name: tracking_code_lookup
SELECT s.tracking_code, (SELECT c.name FROM customers c WHERE c.customer_id = s.customer_id),
       (SELECT l.origin || ' - ' || l.destination FROM lanes l WHERE l.lane_id = s.lane_id),
       (SELECT i.status FROM invoices i WHERE i.shipment_id = s.shipment_id ORDER BY i.issued_on DESC, i.invoice_id DESC LIMIT 1)
FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}' AND s.tracking_code LIKE 'VF12345%' ORDER BY 1, s.shipment_id;
-- name: daily_cash_position
SELECT d.day::date, (SELECT sum(i.amount) FROM invoices i WHERE i.issued_on = d.day::date) AS billed,
       (SELECT sum(i.amount) FROM invoices i WHERE i.paid_on = d.day::date) AS collected,
       (SELECT count(DISTINCT s.customer_id) FROM shipments s WHERE s.ship_date = d.day::date) AS customer_count
FROM generate_series(TIMESTAMP '{day}' - INTERVAL '6 days', TIMESTAMP '{day}', INTERVAL '1 day') d(day) ORDER BY 1;
-- name: next_week_retention
SELECT s.service_level, count(DISTINCT s.customer_id) FROM shipments s WHERE s.ship_date = DATE '{day}' - 14
  AND EXISTS (SELECT 1 FROM shipments n WHERE n.customer_id = s.customer_id AND n.service_level = s.service_level AND n.ship_date BETWEEN s.ship_date + 7 AND s.ship_date + 13)
GROUP BY 1 ORDER BY 1;
-- name: credit_limit_crossing
SELECT s.ship_date, count(*) FROM shipments s JOIN customers c ON c.customer_id = s.customer_id
WHERE c.segment = 'retail' AND c.customer_id > 2000 AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}'
  AND (SELECT sum(p.cost) FROM shipments p WHERE p.customer_id = s.customer_id AND p.ship_date >= DATE '{day}' - 6 AND p.shipped_at <= s.shipped_at) > c.credit_limit
GROUP BY 1 ORDER BY 1;
-- name: estimate_for_unpriced_shipments
SELECT s.shipment_id, (SELECT avg(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.carrier_id = s.carrier_id
                         AND p.weight_kg BETWEEN s.weight_kg * 0.9 AND s.weight_kg * 1.1 AND p.ship_date BETWEEN DATE '{day}' - 3 AND DATE '{day}')
FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.cost IS NULL AND s.weight_kg > 10000 ORDER BY 1 LIMIT 200;
-- name: carriers_in_every_region
SELECT k.mode, count(*) FROM carriers k
WHERE (SELECT count(DISTINCT l.region) FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id
       WHERE s.carrier_id = k.carrier_id AND s.weight_kg > 5000 AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}') = (SELECT count(DISTINCT region) FROM lanes)
GROUP BY 1 ORDER BY 1;
-- name: largest_customer_per_carrier
SELECT k.carrier_id, (SELECT max(t.spend) FROM (SELECT sum(s.cost) AS spend FROM shipments s WHERE s.carrier_id = k.carrier_id
                                                  AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' GROUP BY s.customer_id) t) AS largest
FROM carriers k WHERE k.country IN ('DE', 'NL') ORDER BY 2 DESC NULLS LAST, 1 LIMIT 50;
-- name: paid_out_of_order
SELECT i.currency, count(*) FROM invoices i WHERE i.issued_on = DATE '{day}' - 20 AND i.paid_on IS NULL
  AND EXISTS (SELECT 1 FROM invoices n WHERE n.customer_id = i.customer_id AND n.issued_on > i.issued_on AND n.issued_on <= DATE '{day}' - 10 AND n.paid_on IS NOT NULL)
GROUP BY 1 ORDER BY 1;
-- name: stuck_in_transit
SELECT s.carrier_id, count(*) FROM shipments s WHERE s.status = 'in_transit' AND s.ship_date >= DATE '{day}'
  AND TIMESTAMP '2027-01-01' - s.shipped_at > (SELECT max(p.delivered_at - p.shipped_at) FROM shipments p
                                               WHERE p.lane_id = s.lane_id AND p.status = 'delivered' AND p.ship_date BETWEEN DATE '{day}' - 14 AND DATE '{day}' - 7)
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- name: carrier_switch_after_delay
SELECT count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' - 7 AND s.delivered_at > s.promised_at AND s.lane_id <> 1
  AND s.carrier_id <> (SELECT n.carrier_id FROM shipments n WHERE n.customer_id = s.customer_id AND n.lane_id = s.lane_id AND n.shipped_at > s.delivered_at
                         AND n.ship_date BETWEEN DATE '{day}' - 7 AND DATE '{day}' ORDER BY n.shipped_at LIMIT 1);
-- name: customers_needing_attention
SELECT c.segment, count(*) FROM customers c
WHERE (SELECT count(*) FROM invoices i WHERE i.customer_id = c.customer_id AND i.status = 'disputed' AND i.issued_on BETWEEN DATE '{day}' - 13 AND DATE '{day}') >= 2
   OR (c.credit_limit IS NULL AND EXISTS (SELECT 1 FROM shipments s WHERE s.customer_id = c.customer_id AND s.cost > 1000 AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}'))
GROUP BY 1 ORDER BY 1;
-- name: lanes_dearer_than_a_longer_one
WITH price AS (SELECT l.lane_id, l.origin, l.distance_km, avg(s.cost) AS average FROM lanes l JOIN shipments s ON s.lane_id = l.lane_id
               WHERE s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' GROUP BY 1, 2, 3)
SELECT a.origin, count(*) FROM price a WHERE a.average > ANY (SELECT 1.02 * b.average FROM price b WHERE b.origin = a.origin AND b.distance_km > a.distance_km)
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- name: depot_throughput
SELECT d.origin, (SELECT sum(s.weight_kg) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}'
                    AND s.lane_id IN (SELECT l.lane_id FROM lanes l WHERE l.origin = d.origin OR l.destination = d.origin)) AS weight
FROM (SELECT DISTINCT origin FROM lanes WHERE region = 'central') d ORDER BY 2 DESC NULLS LAST, 1 LIMIT 30;
-- name: unpaid_amount_per_carrier
SELECT k.name, (SELECT sum(i.amount) FROM shipments s JOIN invoices i ON i.shipment_id = s.shipment_id
                WHERE s.carrier_id = k.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 34 AND DATE '{day}' - 30 AND i.paid_on IS NULL AND i.currency = 'EUR') AS unpaid
FROM carriers k WHERE k.mode = 'sea' ORDER BY 2 DESC NULLS LAST, 1 LIMIT 25;
-- name: usual_service_level
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.lane_id BETWEEN 2 AND 500
  AND s.service_level <> (SELECT mode() WITHIN GROUP (ORDER BY p.service_level) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date BETWEEN DATE '{day}' - 7 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: lanes_priced_regardless_of_weight
SELECT l.region, count(*) FROM lanes l
WHERE (SELECT corr(s.cost, s.weight_kg) FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 9 AND DATE '{day}') < 0.5
GROUP BY 1 ORDER BY 1;
-- name: first_departure_per_lane
SELECT k.mode, count(*) FROM shipments s LEFT JOIN carriers k ON k.carrier_id = s.carrier_id WHERE s.ship_date BETWEEN DATE '{day}' - 1 AND DATE '{day}'
  AND s.shipment_id IN (SELECT min(p.shipment_id) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date BETWEEN DATE '{day}' - 1 AND DATE '{day}' GROUP BY p.ship_date)
GROUP BY 1 ORDER BY 1 NULLS LAST;
-- name: shared_customers_with_air_carriers
SELECT k.country, count(DISTINCT s.customer_id) FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id WHERE k.mode = 'rail' AND s.ship_date = DATE '{day}'
  AND s.customer_id IN (SELECT p.customer_id FROM shipments p JOIN carriers a ON a.carrier_id = p.carrier_id
                        WHERE a.mode = 'air' AND a.country = k.country AND p.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}')
GROUP BY 1 ORDER BY 1;
-- name: delivered_but_not_fully_billed
SELECT (SELECT c.segment FROM customers c WHERE c.customer_id = s.customer_id) AS segment, count(*), sum(s.cost) FROM shipments s
WHERE s.delivered_at >= TIMESTAMP '{day}' AND s.delivered_at < TIMESTAMP '{day}' + INTERVAL '1 day'
  AND s.cost > coalesce((SELECT sum(i.amount) FROM invoices i WHERE i.shipment_id = s.shipment_id AND i.issued_on <= s.delivered_at::date), 0)
GROUP BY 1 ORDER BY 1;
-- name: rolling_active_customers
SELECT d.day::date, (SELECT count(DISTINCT s.customer_id) FROM shipments s WHERE s.ship_date BETWEEN d.day::date - 6 AND d.day::date AND s.service_level = 'express')
FROM generate_series(TIMESTAMP '{day}' - INTERVAL '6 days', TIMESTAMP '{day}', INTERVAL '1 day') d(day) ORDER BY 1;
