-- The second insert stopped its shard for good.
CREATE TABLE periods (last_day date);
INSERT INTO periods VALUES ('290000-12-31');
CREATE TABLE calendar (day date PRIMARY KEY);
INSERT INTO calendar SELECT last_day + 1 FROM periods;
INSERT INTO calendar SELECT last_day + 1 FROM periods;
