-- The first write with the added column, beside an open load, exhausted a heap of 384 MB at every start.
CREATE TABLE invoices (amount int);
INSERT INTO invoices SELECT generate_series(1, 100);
BEGIN;
SELECT 'INSERT INTO invoices SELECT id % 7 FROM generate_series(1, 500) id' FROM generate_series(1, 240) \gexec
\! psql -c "ALTER TABLE invoices ADD COLUMN terms text DEFAULT '$(printf %04000d 0)'"
\! psql -c "INSERT INTO invoices SELECT id, 'net' FROM generate_series(1, 20) id"
\! sleep 5
