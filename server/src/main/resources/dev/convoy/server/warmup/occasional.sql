-- Statements that run in every fifth round. They read many rows, so that their loops are compiled nevertheless.
SELECT count(*) FROM events e WHERE e.day = :day
  AND e.amount / e.size > 1.5 * (SELECT avg(o.amount / o.size) FROM events o WHERE o.source_id = e.source_id AND o.day BETWEEN e.day - 40 AND e.day + 20);
SELECT e.state, count(*) FROM events e WHERE e.day > :day - 15
  AND e.ended_at - e.started_at > (SELECT avg(o.ended_at - o.started_at) FROM events o WHERE o.source_id = e.source_id AND o.day > :day - 30)
GROUP BY 1 ORDER BY 2;
SELECT count(*) FROM events e WHERE e.day = :day
  AND e.amount > 1.1 * (SELECT percentile_disc(0.6) WITHIN GROUP (ORDER BY o.amount) FROM events o WHERE o.source_id = e.source_id AND o.day > :day - 30);
SELECT e.day, count(*) FROM events e WHERE e.day BETWEEN :day - 9 AND :day
  AND e.amount > 1.1 * (SELECT avg(o.amount) FROM events o WHERE o.source_id = e.source_id AND o.day BETWEEN e.day - 14 AND e.day - 1)
GROUP BY 1 ORDER BY 1;
SELECT state, count(*), sum(amount), avg(amount), min(started_at), max(score) FROM events
WHERE day BETWEEN :day - 20 AND :day GROUP BY state ORDER BY state;
SELECT s.zone, k.family, count(DISTINCT e.source_id), sum(e.amount) FILTER (WHERE e.state = 'done')
FROM events e JOIN sources s ON s.id = e.source_id LEFT JOIN kinds k ON k.id = e.kind_id
WHERE e.day > :day - 3 AND e.day <= :day AND s.zone IN ('z1', 'z2', 'z3') GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10;
WITH daily AS (SELECT date_trunc('hour', started_at) AS hour, sum(CASE WHEN code LIKE 'C10%' THEN amount * 2 ELSE 0 END) AS total
  FROM events WHERE day = :day GROUP BY 1)
SELECT hour, total, rank() OVER (ORDER BY total), total - lag(total) OVER (ORDER BY hour) FROM daily UNION ALL SELECT NULL, sum(total), NULL, NULL FROM daily;
