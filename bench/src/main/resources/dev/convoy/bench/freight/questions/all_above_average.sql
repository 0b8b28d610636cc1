-- q01 with factor 1 and all its rows: about half of a day's shipments.
SELECT s.shipment_id, s.lane_id, s.cost, count(*) OVER () AS match_count
FROM shipments s
WHERE s.ship_date = DATE '{day}'
  AND s.cost > (SELECT avg(p.cost) FROM shipments p
                WHERE p.lane_id = s.lane_id
                  AND p.ship_date BETWEEN s.ship_date - 30 AND s.ship_date - 1)
ORDER BY s.cost DESC, s.shipment_id;
