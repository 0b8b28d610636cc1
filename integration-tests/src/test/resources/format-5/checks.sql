SELECT * FROM rates;
SELECT count_orders(), get_price(3), get_price(3.0);
SELECT * FROM list_quotes() ORDER BY id;
INSERT INTO quotes DEFAULT VALUES RETURNING id > 10, rate;
INSERT INTO quotes VALUES (0, -1) RETURNING id;
SELECT count(*) FROM events WHERE code ~ '[[:upper:]]-1.$';
