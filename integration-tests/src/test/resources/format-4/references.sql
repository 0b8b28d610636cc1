-- Release 0.3.0 (2e0021fe) ran this on one node with one shard. references.zip is its data directory.
CREATE SCHEMA app;
CREATE SCHEMA other;
SET search_path = app;
CREATE TYPE status AS ENUM ('open');
CREATE SEQUENCE numbers;
CREATE SEQUENCE shared_numbers;
CREATE SEQUENCE other.shared_numbers START 500;
CREATE FUNCTION score(a integer, b integer) RETURNS integer RETURN 2;
CREATE FUNCTION score(a integer) RETURNS integer RETURN 1;
CREATE DOMAIN grade AS integer DEFAULT score(0) CHECK (VALUE = score(0));
CREATE TABLE parcels (
  code text DEFAULT E'\'' || nextval('numbers'),
  root_id bigint DEFAULT currval('numbers'),
  points integer DEFAULT score(0) CHECK (points = score(0)),
  level grade,
  type_name text DEFAULT CAST('status' AS regtype));
CREATE TABLE drafts (id bigint DEFAULT currval('shared_numbers'));
CREATE ROLE reader;
GRANT USAGE ON SCHEMA app TO reader;
GRANT SELECT ON parcels TO reader;
ALTER TABLE parcels ENABLE ROW LEVEL SECURITY;
CREATE POLICY scored ON parcels USING (points IN (SELECT score FROM score(0)));
CREATE FUNCTION get_label(n integer DEFAULT score(0)) RETURNS text RETURN n /* a /* b */ it's */ || ('open'::status)::text || score(n);
CREATE VIEW labels AS SELECT /* a /* b */ it's */ 'open'::status AS label, 'status'::regtype::text AS type_name, score(0), get_label();
CREATE MATERIALIZED VIEW scores AS SELECT score(0);
