-- Release 0.2.0 (8e48acdc) ran this on one node with one shard. catalog-types.zip is its data directory.
CREATE TABLE notes (id integer PRIMARY KEY, note text);
INSERT INTO notes VALUES (1, repeat('x', 100));
CREATE VIEW labels AS SELECT coalesce(nullif(current_user, current_user), note) AS label FROM notes;
CREATE ROLE clerk;
CREATE TABLE role_oids AS SELECT oid::bigint AS role_oid FROM pg_roles WHERE rolname = 'clerk';
