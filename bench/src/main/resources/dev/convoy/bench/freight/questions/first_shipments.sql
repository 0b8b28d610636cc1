-- The day's shipments that are their customer's first ever, by timestamp.
SELECT s.service_level, count(*) AS shipment_count
FROM shipments s
WHERE s.ship_date = DATE '{day}'
  AND NOT EXISTS (SELECT 1 FROM shipments p
                  WHERE p.customer_id = s.customer_id AND p.shipped_at < s.shipped_at)
GROUP BY s.service_level
ORDER BY s.service_level;
