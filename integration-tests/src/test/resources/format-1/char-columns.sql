-- Release 0.1.0 (319dbab) ran the first part on two shards, and release 0.3.0 (2e0021fe) the second after an upgrade.
-- char-columns.zip is the repository with the backup that 0.3.0 then wrote.
CREATE TABLE stops (code bpchar PRIMARY KEY, id integer, zone bpchar, aliases bpchar[]);
INSERT INTO stops VALUES ('OSL', 1, 'A', '{FBU,GEN}'), ('HAM', 2, 'B', '{}'), ('RTM', 3, 'A', NULL), ('ANR', 4, NULL, '{NULL,X}');
CREATE TABLE routes (id integer, codes char(5)[]);
INSERT INTO routes VALUES (1, '{OSL}'), (2, '{HAM}');
CREATE TABLE origins AS SELECT id, codes[1] AS code FROM routes;
-- Second part
CREATE INDEX stops_by_zone ON stops (zone) INCLUDE (id, aliases);
ALTER TABLE origins ADD COLUMN dock bpchar DEFAULT 'N  ';
ALTER TABLE origins DROP COLUMN id;
CREATE UNIQUE INDEX origins_by_code ON origins (code);
CREATE MATERIALIZED VIEW zones AS SELECT DISTINCT zone FROM stops;
