-- Further occasional statements for a node with spare cores: the operators and functions of ad hoc analysis.
SELECT source_id, percentile_cont(0.9) WITHIN GROUP (ORDER BY size), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount),
  percentile_cont(0.5) WITHIN GROUP (ORDER BY extract(epoch FROM ended_at - started_at) / 3600)
FROM events GROUP BY 1 ORDER BY 2, 3, 4 LIMIT 5;
SELECT kind_id, percentile_cont(0.75) WITHIN GROUP (ORDER BY amount) FROM events GROUP BY 1 ORDER BY 2 LIMIT 5;
SELECT source_id, count(*) FILTER (WHERE state = 'done' AND size > 20), sum(amount) FILTER (WHERE day > :day - 9 AND day <= :day),
  avg(size) FILTER (WHERE ended_at > started_at + INTERVAL '20 hours'), sum(CASE WHEN state = 'open' OR day < :day THEN 1 ELSE 0 END),
  bool_or(amount IS NULL), bool_and(amount > 30), min(day), max(amount)
FROM events GROUP BY 1 ORDER BY 2, 3 LIMIT 5;
SELECT kind_id, state, stddev_samp(amount), stddev_pop(score), avg(score), sum(amount::double precision / size), corr(amount, size)
FROM events GROUP BY 1, 2 ORDER BY 3 LIMIT 5;
SELECT kind_id, state, avg(ended_at - started_at), max(ended_at - started_at), min(amount / size), max(code), min(state),
  sum(amount) / nullif(sum(size), 0), avg(amount / nullif(size, 0)), sum(round(amount * 1.19, 2))
FROM events GROUP BY 1, 2 ORDER BY 3 LIMIT 5;
SELECT extract(hour FROM started_at), extract(isodow FROM day), date_trunc('week', started_at), floor(size / 50), count(*),
  max(abs(amount - size)), sum(greatest(ended_at::date - day, 0)), sum(coalesce(amount, size))
FROM events GROUP BY 1, 2, 3, 4 ORDER BY 5 DESC LIMIT 5;
SELECT left(code, 4), upper(state) || '-' || substring(code FROM 5 FOR 1), to_char(day, 'YYYY-MM'), count(*), max(length(code))
FROM events WHERE code LIKE '%7%' OR lower(code) LIKE 'c10_2%' OR right(code, 1) IN ('1', '2') GROUP BY 1, 2, 3 ORDER BY 4 LIMIT 5;
SELECT count(*), max(total), sum(total) FROM (SELECT code, sum(amount) AS total FROM events GROUP BY 1) totals;
SELECT count(*), max(total) FROM (SELECT source_id, amount, state, started_at, count(*) AS total FROM events GROUP BY 1, 2, 3, 4) totals;
SELECT count(*), max(total), min(latest) FROM (
  SELECT source_id, CASE WHEN source_id > 1 THEN id * 37 + n END, sum(amount) AS total, max(day) AS latest
  FROM events, generate_series(1, 10) n GROUP BY 1, 2) totals;
SELECT kind_id, count(DISTINCT source_id), count(DISTINCT state), count(DISTINCT day) FROM events GROUP BY 1 ORDER BY 2, 3, 4 LIMIT 5;
SELECT e.state, count(*), sum(n.amount - e.amount), avg(n.closed_on - n.day)
FROM events e LEFT JOIN notes n ON n.event_id = e.id AND n.day <= e.ended_at::date + 1 GROUP BY 1 ORDER BY 1;
SELECT count(*), sum(e.amount) FROM events e WHERE e.amount * 0.99 < (SELECT sum(n.amount) FROM notes n WHERE n.event_id = e.id);
SELECT CASE WHEN NOT EXISTS (SELECT 1 FROM notes n WHERE n.event_id = e.id) THEN 'none'
    WHEN EXISTS (SELECT 1 FROM notes n WHERE n.event_id = e.id AND n.closed_on > e.day + 3) THEN 'slow' ELSE 'other' END, count(*)
FROM events e WHERE e.state = 'open' OR e.source_id IN (SELECT id FROM sources WHERE quota > 900) GROUP BY 1 ORDER BY 1;
SELECT n.state, count(*) FROM notes n WHERE n.day > :day - 15 AND EXISTS (SELECT 1 FROM notes o
  WHERE o.source_id = n.source_id AND o.amount = n.amount AND o.event_id <> n.event_id AND o.day BETWEEN n.day - 5 AND n.day)
GROUP BY 1 ORDER BY 1;
SELECT count(*), sum(o.amount - e.amount) FROM events e JOIN events o ON o.code = e.code AND o.state = e.state WHERE e.day > :day - 9;
SELECT e.state, count(*) FROM events e WHERE e.day BETWEEN :day - 9 AND :day AND EXISTS (SELECT 1 FROM events o
  WHERE o.source_id = e.source_id AND o.kind_id = e.kind_id AND o.id <> e.id
    AND o.started_at BETWEEN e.started_at - INTERVAL '9 hours' AND e.started_at + INTERVAL '9 hours')
GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM events e WHERE e.state = 'failed' AND NOT EXISTS (SELECT 1 FROM events o
  WHERE o.source_id = e.source_id AND o.state <> 'failed' AND o.started_at > e.started_at AND o.started_at < e.started_at + INTERVAL '2 days');
SELECT count(*) FROM events e WHERE e.day BETWEEN :day - 9 AND :day AND EXISTS (SELECT 1 FROM events o
  WHERE o.source_id = e.source_id AND o.day BETWEEN :day - 9 AND :day AND o.size >= e.size AND o.amount < e.amount * 0.8);
SELECT count(*) FROM events e WHERE e.day > :day - 15
  AND e.size > (SELECT max(o.size) FROM events o WHERE o.source_id = e.source_id AND o.day >= e.day - 10 AND o.day < e.day);
SELECT sum((SELECT min(o.amount) FROM events o WHERE o.kind_id = e.kind_id AND o.started_at BETWEEN e.started_at - INTERVAL '30 hours' AND e.started_at)),
  max((SELECT sum(n.amount) FROM notes n WHERE n.source_id = e.source_id AND n.day <= e.day))
FROM events e WHERE e.day > :day - 9;
SELECT d, (SELECT count(DISTINCT source_id) FROM events WHERE day BETWEEN :day - d - 6 AND :day - d),
  (SELECT count(*) FROM events WHERE started_at < :day - d AND ended_at >= :day - d)
FROM generate_series(0, 13) d ORDER BY 1;
SELECT zone, state, count(*) FROM (
  SELECT s.zone, (SELECT e.state FROM events e WHERE e.source_id = s.id ORDER BY e.started_at DESC, e.id DESC LIMIT 1) FROM sources s) latest
GROUP BY 1, 2 ORDER BY 1, 2;
SELECT k.name, best.* FROM kinds k,
  LATERAL (SELECT source_id, sum(amount) FROM events WHERE kind_id = k.id GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 2) best
ORDER BY 3 DESC LIMIT 5;
SELECT count(*) FROM events e WHERE e.day > :day - 9 AND e.state <> (SELECT o.state FROM events o
  WHERE o.source_id = e.source_id AND o.kind_id IS NOT NULL AND o.started_at > e.started_at ORDER BY o.started_at, o.id LIMIT 1);
SELECT s.zone, count(*) FROM sources s
WHERE s.quota IS NULL OR EXISTS (SELECT 1 FROM notes n WHERE n.source_id = s.id AND n.amount * 4 > s.quota)
  OR (SELECT sum(amount) FROM events WHERE source_id = s.id AND day > :day) > 2 * (SELECT sum(amount) FROM events WHERE source_id = s.id AND day <= :day)
GROUP BY 1 ORDER BY 1;
SELECT k.family, count(*) FROM events e JOIN kinds k ON k.id = e.kind_id WHERE e.day > :day AND NOT EXISTS (
  SELECT 1 FROM events o WHERE o.source_id = e.source_id AND o.kind_id = e.kind_id AND o.size = e.size AND o.day <= :day)
GROUP BY 1 ORDER BY 1;
SELECT n.state, count(*) FROM notes n
WHERE (n.closed_on IS NULL OR n.closed_on > :day - 15)
  AND n.amount / (SELECT sum(o.amount) + 1 FROM notes o WHERE o.source_id = n.source_id AND o.state = n.state) - 0.01 > 0.1
GROUP BY 1 ORDER BY 1;
SELECT max(position), sum(running), max(gap) FROM (
  SELECT row_number() OVER by_time AS position, sum(amount) OVER by_time AS running, started_at - lag(started_at) OVER by_time AS gap
  FROM events WINDOW by_time AS (PARTITION BY kind_id ORDER BY started_at, id)) numbered;
