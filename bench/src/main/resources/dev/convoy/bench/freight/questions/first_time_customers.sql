-- The day's customers that have no earlier shipment in the whole history.
SELECT s.customer_id, count(*) AS shipment_count
FROM shipments s
WHERE s.ship_date = DATE '{day}'
  AND NOT EXISTS (SELECT 1 FROM shipments p
                  WHERE p.customer_id = s.customer_id AND p.ship_date < s.ship_date)
GROUP BY s.customer_id
ORDER BY s.customer_id;
