-- One round: each kind of scan, join, aggregate, subquery and write. :day and :key change with every statement.
SELECT * FROM events WHERE id = :key * 61;
SELECT id * 100000 AS key, source_id, amount, count(*) OVER () FROM events WHERE day BETWEEN :day - 3 AND :day ORDER BY amount DESC, key;
SELECT e.id, e.amount, count(*) OVER () FROM events e
WHERE e.day = :day AND e.amount > 1.1 * (SELECT avg(o.amount) FROM events o WHERE o.source_id = e.source_id AND o.day BETWEEN e.day - 14 AND e.day - 1)
ORDER BY e.amount DESC, e.id LIMIT 50;
SELECT e.id, e.source_id FROM events e
WHERE e.day = :day AND e.amount < (SELECT avg(o.amount) FROM events o
  WHERE o.source_id = e.source_id AND o.started_at >= e.started_at - INTERVAL '10 days' AND o.started_at < e.started_at)
ORDER BY e.amount, e.id LIMIT 50;
SELECT e.id, (SELECT count(*) FROM events o WHERE o.kind_id = e.kind_id AND o.day = e.day AND o.amount > e.amount) AS higher
FROM events e WHERE e.day = :day ORDER BY higher, e.id LIMIT 50;
SELECT count(*), max(e.amount - (SELECT o.amount FROM events o
  WHERE o.source_id = e.source_id AND o.day >= e.day - 5 AND o.started_at < e.started_at ORDER BY o.started_at DESC, o.id DESC LIMIT 1))
FROM events e WHERE e.day = :day;
SELECT k.id, k.name FROM kinds k WHERE k.family = 'f' || :key % 8 AND NOT EXISTS (
  SELECT 1 FROM events a WHERE a.kind_id = k.id AND a.day BETWEEN :day - 4 AND :day AND EXISTS (
    SELECT 1 FROM events b WHERE b.kind_id = k.id AND b.source_id = a.source_id AND b.day BETWEEN :day - 15 AND :day AND b.ended_at > b.started_at))
ORDER BY k.id;
SELECT e.source_id, count(*), sum(e.amount) FROM events e
WHERE e.day = :day AND e.state = 'done' AND NOT EXISTS (SELECT 1 FROM notes n WHERE n.event_id = e.id AND n.state <> 'failed')
GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20;
SELECT s.id, s.name FROM sources s WHERE s.zone = 'z' || :key % 6
  AND s.id NOT IN (SELECT source_id FROM events WHERE day BETWEEN :day - 2 AND :day AND state = 'open') ORDER BY s.id;
SELECT count(*) FROM events e WHERE e.day = :day
  AND (e.amount > ALL (SELECT o.amount FROM events o WHERE o.source_id = e.source_id AND o.day BETWEEN e.day - 4 AND e.day - 1)
    OR e.kind_id NOT IN (SELECT o.kind_id FROM events o WHERE o.source_id = e.source_id AND o.day BETWEEN e.day - 4 AND e.day - 1));
SELECT s.id, best.id, best.amount FROM sources s,
  LATERAL (SELECT e.id, e.amount FROM events e WHERE e.source_id = s.id AND e.day = :day AND e.amount IS NOT NULL ORDER BY e.amount DESC, e.id LIMIT 3) best
WHERE s.zone = 'z2' ORDER BY best.amount DESC, best.id LIMIT 100;
SELECT e.id, e.code, (SELECT sum(n.amount) FROM notes n WHERE n.event_id = e.id AND n.closed_on IS NULL),
  coalesce((SELECT k.name FROM kinds k WHERE k.id = e.kind_id), 'none')
FROM events e WHERE e.source_id = :key AND e.day >= :day - 7 ORDER BY e.started_at DESC LIMIT 20;
SELECT e.state, count(*) FROM events e WHERE e.started_at::date = :day AND EXISTS (SELECT 1 FROM sources s WHERE s.id = e.source_id
  AND s.quota < (SELECT sum(n.amount) FROM notes n WHERE n.source_id = s.id AND n.closed_on IS NULL AND n.day BETWEEN e.day - 8 AND e.day))
GROUP BY 1;
SELECT count(*) FROM events e WHERE e.day BETWEEN :day - 4 AND :day
  AND EXISTS (SELECT 1 FROM events o WHERE o.code = e.code AND o.id <> e.id AND o.day BETWEEN :day - 8 AND :day);
INSERT INTO notes VALUES (:key, -:round, :key, :day, NULL, 1.5, 'open'), (:key + 2000, -:round, 1, :day, :day, 20, 'done');
UPDATE events SET ended_at = started_at + INTERVAL '1 hour', state = 'done' WHERE id = :key * 53;
INSERT INTO notes VALUES (:key, -:round, 1, :day, :day, 2.5, 'done'), (:key, 1, 1, :day, NULL, 1, 'open'), (:key + 1, 1, 1, :day, NULL, 1, 'open'), (:key + 2, 1, 1, :day, NULL, 1, 'open') ON CONFLICT (event_id, id) DO UPDATE SET closed_on = excluded.closed_on, amount = excluded.amount, state = excluded.state;
DELETE FROM notes WHERE event_id = :key * 47 AND id > 0;
