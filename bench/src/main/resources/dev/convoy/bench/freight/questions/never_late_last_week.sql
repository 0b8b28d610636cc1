-- q03 for all countries, with lateness over last week.
SELECT c.carrier_id, c.name
FROM carriers c
WHERE NOT EXISTS (SELECT 1 FROM shipments served
                  WHERE served.carrier_id = c.carrier_id
                    AND served.ship_date BETWEEN DATE '{day}' - 7 AND DATE '{day}' - 1
                    AND EXISTS (SELECT 1 FROM shipments late
                                WHERE late.carrier_id = c.carrier_id
                                  AND late.lane_id = served.lane_id
                                  AND late.ship_date BETWEEN DATE '{day}' - 7 AND DATE '{day}' - 1
                                  AND late.delivered_at > late.promised_at))
ORDER BY c.carrier_id;
