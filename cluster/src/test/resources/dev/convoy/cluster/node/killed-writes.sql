-- Every kind of write. The node is killed while the last transaction is open.
CREATE TABLE ledger (id bigint PRIMARY KEY, amount bigint, note text);
INSERT INTO ledger SELECT id, id, 'bulk' FROM generate_series(0, 1999) id;
INSERT INTO ledger SELECT id, id, 'bulk' FROM generate_series(2000, 3999) id;
INSERT INTO ledger SELECT id, id, 'bulk' FROM generate_series(4000, 5999) id;
INSERT INTO ledger SELECT id, id, 'bulk' FROM generate_series(6000, 7999) id;
-- The leader logs a merge.
\! sleep 13
INSERT INTO ledger SELECT id, id, 'small' FROM generate_series(8000, 8099) id;
UPDATE ledger SET amount = -amount WHERE id % 10 = 1;
DELETE FROM ledger WHERE id % 10 = 2;
BEGIN;
SAVEPOINT before_load;
-- Fails with 23505, after its chunks.
INSERT INTO ledger SELECT id, 0, repeat('x', 600) || id || 'x' FROM generate_series(0, 4999) id;
ROLLBACK TO before_load;
INSERT INTO ledger SELECT id, id, repeat('y', 600) || id || 'y' FROM generate_series(8100, 13099) id;
COMMIT;
BEGIN;
CREATE TABLE scratch AS SELECT id FROM ledger WHERE id < 50;
ROLLBACK;
BEGIN;
DELETE FROM ledger WHERE id < 100;
INSERT INTO ledger VALUES (-1, 0, 'open');
