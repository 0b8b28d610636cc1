-- Correlated questions about the freight schema, for compare_questions.py. {day} is a date.
-- name: heavier_than_customer_maximum
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.weight_kg > (SELECT max(p.weight_kg) FROM shipments p WHERE p.customer_id = s.customer_id AND p.ship_date BETWEEN DATE '{day}' - 14 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: cost_outliers_by_deviation
SELECT count(*), sum(s.cost) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.cost > (SELECT avg(p.cost) + 2 * stddev_samp(p.cost) FROM shipments p
                WHERE p.lane_id = s.lane_id AND p.service_level = s.service_level AND p.ship_date BETWEEN DATE '{day}' - 14 AND DATE '{day}' - 1);
-- name: overbilled_shipments
SELECT s.carrier_id, count(*) FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}'
  AND (SELECT sum(i.amount) FROM invoices i WHERE i.shipment_id = s.shipment_id) > s.cost
GROUP BY 1 ORDER BY 2 DESC, 1 NULLS LAST LIMIT 20;
-- name: customers_over_credit_limit
SELECT c.segment, count(*) FROM customers c
WHERE c.credit_limit < (SELECT sum(i.amount) FROM invoices i WHERE i.customer_id = c.customer_id AND i.paid_on IS NULL AND i.issued_on BETWEEN DATE '{day}' - 30 AND DATE '{day}')
GROUP BY 1 ORDER BY 1;
-- name: churned_customers
SELECT c.segment, count(*) FROM customers c
WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 20 AND DATE '{day}' - 7)
  AND NOT EXISTS (SELECT 1 FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}')
GROUP BY 1 ORDER BY 1;
-- name: carrier_scorecard
SELECT c.carrier_id, c.name,
       (SELECT count(*) FROM shipments s WHERE s.carrier_id = c.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}') AS shipment_count,
       (SELECT count(*) FROM shipments s WHERE s.carrier_id = c.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}' AND s.delivered_at > s.promised_at) AS late_count,
       (SELECT count(DISTINCT s.lane_id) FROM shipments s WHERE s.carrier_id = c.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}') AS lane_count
FROM carriers c WHERE c.mode = 'road' ORDER BY late_count DESC, c.carrier_id LIMIT 50;
-- name: carriers_later_than_their_mode
SELECT c.mode, count(*) FROM carriers c
WHERE (SELECT avg(CASE WHEN s.delivered_at > s.promised_at THEN 1.0 ELSE 0 END) FROM shipments s WHERE s.carrier_id = c.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}')
    > (SELECT avg(CASE WHEN s.delivered_at > s.promised_at THEN 1.0 ELSE 0 END) FROM shipments s JOIN carriers peer ON peer.carrier_id = s.carrier_id
       WHERE peer.mode = c.mode AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}')
GROUP BY 1 ORDER BY 1;
-- name: main_carrier_per_lane
SELECT l.lane_id, (SELECT s.carrier_id FROM shipments s WHERE s.lane_id = l.lane_id AND s.carrier_id IS NOT NULL AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}'
                   GROUP BY s.carrier_id ORDER BY count(*) DESC, s.carrier_id LIMIT 1)
FROM lanes l WHERE l.distance_km > 2000 ORDER BY 1 LIMIT 500;
-- name: latest_shipment_per_customer
SELECT c.customer_id, latest.shipped_at, latest.status, latest.tracking_code
FROM customers c JOIN LATERAL (SELECT s.shipped_at, s.status, s.tracking_code FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}'
                               ORDER BY s.shipped_at DESC, s.shipment_id DESC LIMIT 1) latest ON true
WHERE c.segment = 'pharma' ORDER BY latest.shipped_at, c.customer_id LIMIT 100;
-- name: possible_double_bookings
SELECT count(*), sum(s.cost) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND EXISTS (SELECT 1 FROM shipments p WHERE p.customer_id = s.customer_id AND p.lane_id = s.lane_id AND p.weight_kg = s.weight_kg AND p.shipment_id <> s.shipment_id
                AND p.ship_date = DATE '{day}' AND p.shipped_at BETWEEN s.shipped_at - INTERVAL '10 minutes' AND s.shipped_at + INTERVAL '10 minutes');
-- name: shipped_despite_overdue_invoice
SELECT s.service_level, count(*), sum(s.cost) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND EXISTS (SELECT 1 FROM invoices i WHERE i.customer_id = s.customer_id AND i.due_on < s.ship_date AND (i.paid_on IS NULL OR i.paid_on > s.ship_date) AND i.amount > 1000)
GROUP BY 1 ORDER BY 1;
-- name: growing_lanes
SELECT l.region, count(*) FROM lanes l
WHERE (SELECT sum(s.weight_kg) FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}')
    > 1.25 * (SELECT sum(s.weight_kg) FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' - 7)
GROUP BY 1 ORDER BY 1;
-- name: single_carrier_customers
SELECT c.segment, count(*) FROM customers c
WHERE (SELECT count(DISTINCT s.carrier_id) FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 9 AND DATE '{day}') = 1
GROUP BY 1 ORDER BY 1;
-- name: express_cheaper_than_standard
SELECT s.lane_id, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.service_level = 'express'
  AND s.cost < (SELECT min(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date = s.ship_date AND p.service_level = 'standard')
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25;
-- name: invoices_for_cancelled_shipments
SELECT i.currency, i.status, count(*), sum(i.amount) FROM invoices i WHERE i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}'
  AND EXISTS (SELECT 1 FROM shipments s WHERE s.shipment_id = i.shipment_id AND s.status = 'cancelled')
GROUP BY 1, 2 ORDER BY 1, 2;
-- name: paid_slower_than_usual
SELECT i.currency, count(*) FROM invoices i WHERE i.paid_on = DATE '{day}'
  AND i.paid_on - i.issued_on > 10 + (SELECT avg(p.paid_on - p.issued_on) FROM invoices p WHERE p.customer_id = i.customer_id AND p.paid_on BETWEEN DATE '{day}' - 14 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: dominant_carriers_on_lanes
SELECT s.lane_id, s.carrier_id, sum(s.cost) AS spend FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}' GROUP BY s.lane_id, s.carrier_id
HAVING sum(s.cost) > 0.3 * (SELECT sum(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}')
ORDER BY spend DESC, 1, 2 LIMIT 50;
-- name: first_use_of_a_lane
SELECT l.region, count(*) FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id WHERE s.ship_date = DATE '{day}'
  AND NOT EXISTS (SELECT 1 FROM shipments p WHERE p.customer_id = s.customer_id AND p.lane_id = s.lane_id AND p.ship_date >= s.ship_date - 14 AND p.ship_date < s.ship_date)
GROUP BY 1 ORDER BY 1;
-- name: month_to_date_revenue
WITH daily AS (SELECT issued_on, currency, sum(amount) AS revenue FROM invoices WHERE issued_on BETWEEN DATE '{day}' - 27 AND DATE '{day}' GROUP BY 1, 2)
SELECT d.issued_on, d.currency, d.revenue,
       (SELECT sum(e.revenue) FROM daily e WHERE e.currency = d.currency AND e.issued_on <= d.issued_on AND date_trunc('month', e.issued_on) = date_trunc('month', d.issued_on))
FROM daily d ORDER BY 1, 2;
-- name: customers_using_every_mode
SELECT c.segment, count(*) FROM customers c WHERE c.credit_limit >= 90000
  AND NOT EXISTS (SELECT 1 FROM (SELECT DISTINCT mode FROM carriers) m
                  WHERE NOT EXISTS (SELECT 1 FROM shipments s JOIN carriers k ON k.carrier_id = s.carrier_id
                                    WHERE s.customer_id = c.customer_id AND k.mode = m.mode AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}'))
GROUP BY 1 ORDER BY 1;
-- name: above_weight_class_average
SELECT count(*), sum(s.cost) FROM shipments s WHERE s.ship_date = DATE '{day}'
  AND s.cost > 1.15 * (SELECT avg(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND floor(p.weight_kg / 1000) = floor(s.weight_kg / 1000)
                         AND p.ship_date BETWEEN DATE '{day}' - 7 AND DATE '{day}' - 1);
-- name: consecutive_late_deliveries
SELECT s.carrier_id, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.delivered_at > s.promised_at AND s.customer_id > 1000
  AND (SELECT p.delivered_at > p.promised_at FROM shipments p WHERE p.customer_id = s.customer_id AND p.shipped_at < s.shipped_at AND p.ship_date BETWEEN DATE '{day}' - 3 AND DATE '{day}'
       ORDER BY p.shipped_at DESC LIMIT 1)
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- name: daily_backlog
SELECT d.ship_date, (SELECT count(*) FROM shipments p WHERE p.ship_date BETWEEN d.ship_date - 7 AND d.ship_date AND p.status <> 'cancelled'
                       AND (p.delivered_at IS NULL OR p.delivered_at >= d.ship_date + 1))
FROM (SELECT DISTINCT ship_date FROM shipments WHERE ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}') d ORDER BY 1;
-- name: cost_per_kilometer_above_region
SELECT l.region, count(*) FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id WHERE s.ship_date = DATE '{day}'
  AND s.cost / l.distance_km > 2 * (SELECT sum(p.cost) / sum(m.distance_km) FROM shipments p JOIN lanes m ON m.lane_id = p.lane_id
                                    WHERE m.region = l.region AND p.ship_date BETWEEN DATE '{day}' - 7 AND DATE '{day}' - 1)
GROUP BY 1 ORDER BY 1;
-- name: billing_state
SELECT CASE WHEN NOT EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id) THEN 'unbilled'
            WHEN EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id AND i.status = 'disputed') THEN 'disputed'
            WHEN 'paid' = ALL (SELECT i.status FROM invoices i WHERE i.shipment_id = s.shipment_id) THEN 'settled' ELSE 'open' END AS state, count(*), sum(s.cost)
FROM shipments s WHERE s.ship_date = DATE '{day}' - 10 GROUP BY 1 ORDER BY 1;
-- name: lanes_without_backhaul
SELECT l.region, count(*) FROM lanes l
WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.lane_id = l.lane_id AND s.ship_date = DATE '{day}')
  AND NOT EXISTS (SELECT 1 FROM lanes r JOIN shipments s ON s.lane_id = r.lane_id WHERE r.origin = l.destination AND r.destination = l.origin AND s.ship_date BETWEEN DATE '{day}' AND DATE '{day}' + 2)
GROUP BY 1 ORDER BY 1;
-- name: transit_percentile_per_carrier
SELECT c.carrier_id, (SELECT percentile_cont(0.95) WITHIN GROUP (ORDER BY extract(epoch FROM s.delivered_at - s.shipped_at) / 3600) FROM shipments s
                      WHERE s.carrier_id = c.carrier_id AND s.status = 'delivered' AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}' - 7)
FROM carriers c WHERE c.mode IN ('air', 'rail') ORDER BY 1;
-- name: top_spenders_per_segment
WITH spend AS (SELECT c.customer_id, c.segment, sum(s.cost) AS total FROM customers c JOIN shipments s ON s.customer_id = c.customer_id
               WHERE s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}' GROUP BY 1, 2)
SELECT a.segment, a.customer_id, a.total FROM spend a WHERE a.total > 100 * (SELECT avg(b.total) FROM spend b WHERE b.segment = a.segment) ORDER BY 3 DESC, 2 LIMIT 100;
-- name: receivables_aging
SELECT c.customer_id, c.name,
       coalesce((SELECT sum(i.amount) FROM invoices i WHERE i.customer_id = c.customer_id AND i.status <> 'paid' AND i.due_on < DATE '{day}'), 0) AS overdue,
       coalesce((SELECT sum(i.amount) FROM invoices i WHERE i.customer_id = c.customer_id AND i.status <> 'paid' AND i.due_on BETWEEN DATE '{day}' AND DATE '{day}' + 7), 0) AS due_soon,
       (SELECT max(i.paid_on) FROM invoices i WHERE i.customer_id = c.customer_id AND i.issued_on >= DATE '{day}' - 30) AS last_payment
FROM customers c WHERE c.segment = 'automotive' ORDER BY overdue DESC, 1 LIMIT 50;
-- name: cheaper_carrier_available
SELECT count(*), sum(s.cost) FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.service_level = 'economy'
  AND EXISTS (SELECT 1 FROM shipments p WHERE p.lane_id = s.lane_id AND p.carrier_id <> s.carrier_id AND p.ship_date = DATE '{day}' - 1 AND p.weight_kg >= s.weight_kg AND p.cost < 0.8 * s.cost)
  AND s.lane_id > 100;
-- name: partly_paid_shipments
SELECT i.currency, count(*), sum(i.amount) FROM invoices i WHERE i.issued_on BETWEEN DATE '{day}' - 20 AND DATE '{day}' - 18 AND i.status = 'open'
  AND EXISTS (SELECT 1 FROM invoices o WHERE o.shipment_id = i.shipment_id AND o.invoice_id <> i.invoice_id AND o.status = 'paid')
GROUP BY 1 ORDER BY 1;
-- name: carriers_with_a_bad_day
SELECT c.country, count(*) FROM carriers c
WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.carrier_id = c.carrier_id AND s.ship_date BETWEEN DATE '{day}' - 13 AND DATE '{day}'
              GROUP BY s.ship_date HAVING count(*) >= 50 AND count(*) FILTER (WHERE s.delivered_at > s.promised_at + INTERVAL '2 hours') * 10 > count(*))
GROUP BY 1 ORDER BY 1;
-- name: heaviest_shipment_per_carrier_and_day
SELECT s.ship_date, s.carrier_id, s.tracking_code, s.weight_kg FROM shipments s WHERE s.ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}'
  AND s.weight_kg = (SELECT max(p.weight_kg) FROM shipments p WHERE p.carrier_id = s.carrier_id AND p.ship_date = s.ship_date)
ORDER BY s.weight_kg, s.shipment_id LIMIT 100;
-- name: share_of_customer_spend
SELECT s.shipment_id, s.cost, round(100 * s.cost / (SELECT sum(p.cost) FROM shipments p WHERE p.customer_id = s.customer_id AND p.ship_date BETWEEN DATE '{day}' - 29 AND DATE '{day}'), 2)
FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.weight_kg > 19000 AND s.cost IS NOT NULL ORDER BY s.cost DESC, 1 LIMIT 100;
-- name: overtaken_express_shipments
SELECT count(*) FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id WHERE s.ship_date = DATE '{day}' - 5 AND s.service_level = 'express' AND l.region = 'nordic'
  AND EXISTS (SELECT 1 FROM shipments p WHERE p.lane_id = s.lane_id AND p.carrier_id = s.carrier_id AND p.service_level = 'economy' AND p.ship_date = s.ship_date
                AND p.shipped_at > s.shipped_at AND p.delivered_at < s.delivered_at);
-- name: disputes_after_late_air_delivery
SELECT c.segment, count(*) FROM customers c
WHERE EXISTS (SELECT 1 FROM invoices i WHERE i.customer_id = c.customer_id AND i.status = 'disputed' AND i.issued_on BETWEEN DATE '{day}' - 6 AND DATE '{day}'
                AND EXISTS (SELECT 1 FROM shipments s WHERE s.shipment_id = i.shipment_id AND s.delivered_at > s.promised_at
                              AND (SELECT k.mode FROM carriers k WHERE k.carrier_id = s.carrier_id) = 'air'))
GROUP BY 1 ORDER BY 1;
-- name: cancelled_and_not_rebooked
SELECT s.service_level, count(*) FROM shipments s WHERE s.ship_date = DATE '{day}' AND s.status = 'cancelled'
  AND NOT EXISTS (SELECT 1 FROM shipments n WHERE n.customer_id = s.customer_id AND n.lane_id = s.lane_id AND n.status <> 'cancelled'
                    AND n.ship_date BETWEEN DATE '{day}' AND DATE '{day}' + 2 AND n.shipped_at > s.shipped_at AND n.shipped_at <= s.shipped_at + INTERVAL '48 hours')
GROUP BY 1 ORDER BY 1;
-- name: peak_hour_per_depot
SELECT d.origin, peak.hour_of_day, peak.shipment_count FROM (SELECT DISTINCT origin FROM lanes) d,
LATERAL (SELECT extract(hour FROM s.shipped_at) AS hour_of_day, count(*) AS shipment_count FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id
         WHERE l.origin = d.origin AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1) peak
ORDER BY 3 DESC, 1 LIMIT 50;
-- name: service_levels_per_customer
SELECT c.customer_id, (SELECT string_agg(DISTINCT s.service_level, ',' ORDER BY s.service_level) FROM shipments s
                       WHERE s.customer_id = c.customer_id AND s.ship_date BETWEEN DATE '{day}' - 6 AND DATE '{day}')
FROM customers c WHERE c.segment = 'food' AND c.credit_limit IS NULL ORDER BY 1;
-- name: volume_drop_against_previous_week
SELECT t.carrier_id, t.ship_date, t.shipment_count
FROM (SELECT carrier_id, ship_date, count(*) AS shipment_count FROM shipments WHERE ship_date BETWEEN DATE '{day}' - 2 AND DATE '{day}' GROUP BY 1, 2) t
WHERE t.shipment_count * 2 < (SELECT count(*) FROM shipments p WHERE p.carrier_id = t.carrier_id AND p.ship_date = t.ship_date - 7)
ORDER BY 3 DESC, 1, 2 LIMIT 100;
