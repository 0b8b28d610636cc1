-- portal_above_site_average
SELECT s.session_id, s.started_at, s.state, s.energy_wh
FROM sessions s
WHERE s.operator_id = %(operator)s AND s.started_at >= %(day)s AND s.started_at < %(day)s + interval '24 hours'
  AND s.energy_wh > (SELECT avg(o.energy_wh) FROM sessions o
                     WHERE o.site_id = s.site_id AND o.started_at >= %(day)s - interval '336 hours' AND o.started_at < %(day)s)
ORDER BY s.energy_wh DESC, s.session_id LIMIT 20;

-- portal_connector_board
SELECT c.site_id, c.connector_number, c.status, c.power_kw,
       (SELECT max(s.started_at) FROM sessions s
        WHERE s.operator_id = c.operator_id AND s.site_id = c.site_id AND s.connector_number = c.connector_number
          AND s.state = 'completed' AND s.started_at >= %(day)s - interval '168 hours') AS last_completed_at
FROM connectors c
WHERE c.operator_id = %(operator)s
ORDER BY c.status DESC, c.site_id, c.connector_number LIMIT 25;

-- portal_unpaid_sessions
SELECT s.session_id, s.started_at, s.price
FROM sessions s
WHERE s.operator_id = %(operator)s AND s.started_at >= %(day)s - interval '48 hours' AND s.started_at < %(day)s + interval '24 hours'
  AND s.state = 'completed' AND NOT EXISTS (SELECT 1 FROM payments p WHERE p.session_id = s.session_id AND p.is_captured)
ORDER BY s.price DESC, s.session_id LIMIT 20;

-- portal_new_accounts_by_make
SELECT s.vehicle ->> 'make' AS make, count(*), sum(s.price)
FROM sessions s
WHERE s.operator_id = %(operator)s AND s.started_at >= %(day)s AND s.started_at < %(day)s + interval '24 hours'
  AND NOT EXISTS (SELECT 1 FROM sessions o
                  WHERE o.operator_id = s.operator_id AND o.account_id = s.account_id
                    AND o.started_at >= %(day)s - interval '336 hours' AND o.started_at < %(day)s)
GROUP BY 1 ORDER BY 1;

-- portal_latest_readings
SELECT s.session_id, s.state, r.measured_at, r.power_kw
FROM (SELECT session_id, state, started_at FROM sessions
      WHERE operator_id = %(operator)s AND started_at >= %(day)s - interval '48 hours' AND started_at < %(day)s + interval '24 hours'
      ORDER BY started_at DESC, session_id LIMIT 10) s
LEFT JOIN LATERAL (SELECT measured_at, power_kw FROM readings WHERE session_id = s.session_id ORDER BY sequence_number DESC LIMIT 1) r ON true
ORDER BY s.started_at DESC, s.session_id;

-- portal_receipt
SELECT s.*, p.amount, (SELECT max(r.power_kw) FROM readings r WHERE r.session_id = s.session_id) AS highest_power_kw
FROM payments p JOIN sessions s USING (session_id)
WHERE p.reference = %(reference)s;

-- dashboard_expensive_sessions
SELECT s.session_id, s.site_id, s.price
FROM sessions s
WHERE s.started_at >= %(day)s AND s.started_at < %(day)s + interval '24 hours'
  AND s.price > 1.5 * (SELECT avg(o.price) FROM sessions o
                       WHERE o.operator_id = s.operator_id AND o.started_at >= %(day)s - interval '720 hours' AND o.started_at < %(day)s)
ORDER BY s.price DESC, s.session_id LIMIT 50;

-- dashboard_faulted_connectors
SELECT c.operator_id, count(*)
FROM connectors c
WHERE c.status = 'faulted'
  AND EXISTS (SELECT 1 FROM sessions s
              WHERE s.operator_id = c.operator_id AND s.site_id = c.site_id AND s.connector_number = c.connector_number
                AND s.state = 'failed' AND s.started_at >= %(day)s - interval '48 hours' AND s.started_at < %(day)s + interval '24 hours')
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- dashboard_underpaid_by_make
SELECT s.vehicle ->> 'make' AS make, count(*), sum(s.price)
FROM sessions s
WHERE s.started_at >= %(day)s AND s.started_at < %(day)s + interval '24 hours' AND s.state = 'completed'
  AND s.price > (SELECT coalesce(sum(p.amount), 0) FROM payments p WHERE p.session_id = s.session_id AND p.is_captured AND p.created_at >= %(day)s)
GROUP BY 1 ORDER BY 1;

-- dashboard_declining_sites
SELECT t.site_id, t.energy_wh
FROM (SELECT site_id, sum(energy_wh) AS energy_wh FROM sessions
      WHERE started_at >= %(day)s AND started_at < %(day)s + interval '24 hours' GROUP BY 1) t
WHERE t.energy_wh * 14 < (SELECT sum(o.energy_wh) FROM sessions o
                          WHERE o.site_id = t.site_id AND o.started_at >= %(day)s - interval '168 hours' AND o.started_at < %(day)s)
ORDER BY 2, 1 LIMIT 50;

/* PostgreSQL runs these equivalent queries, because it would evaluate the subquery over all days for each outer row. */

-- portal_above_site_average_reference
WITH averages AS MATERIALIZED (
  SELECT site_id, avg(energy_wh) AS energy_wh FROM sessions
  WHERE operator_id = %(operator)s AND started_at >= %(day)s - interval '336 hours' AND started_at < %(day)s GROUP BY 1)
SELECT s.session_id, s.started_at, s.state, s.energy_wh
FROM sessions s JOIN averages a USING (site_id)
WHERE s.started_at >= %(day)s AND s.started_at < %(day)s + interval '24 hours' AND s.energy_wh > a.energy_wh
ORDER BY s.energy_wh DESC, s.session_id LIMIT 20;

-- dashboard_expensive_sessions_reference
WITH averages AS MATERIALIZED (
  SELECT operator_id, avg(price) AS price FROM sessions WHERE started_at >= %(day)s - interval '720 hours' AND started_at < %(day)s GROUP BY 1)
SELECT s.session_id, s.site_id, s.price
FROM sessions s JOIN averages a USING (operator_id)
WHERE s.started_at >= %(day)s AND s.started_at < %(day)s + interval '24 hours' AND s.price > 1.5 * a.price
ORDER BY s.price DESC, s.session_id LIMIT 50;
