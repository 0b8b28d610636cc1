-- System views. A table here is always empty: it describes a kind of object that Convoy does not have.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid::oid, nspname, 10::oid AS nspowner, NULL::text[] AS nspacl
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema'), (13001, 'convoy'), (13002, 'pg_temp'))
  AS n (oid, nspname);

CREATE VIEW pg_catalog.pg_database AS
SELECT 1::oid AS oid, current_database() AS datname, 10::oid AS datdba, 6 AS encoding, 'c' AS datlocprovider,
  false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663::oid AS dattablespace, 'C' AS datcollate,
  'C' AS datctype, NULL::text AS daticulocale, NULL::text[] AS datacl;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 1663::oid AS oid, 'pg_default' AS spcname, 10::oid AS spcowner, NULL::text[] AS spcacl, NULL::text[] AS spcoptions;

CREATE VIEW pg_catalog.pg_am AS
SELECT oid::oid, amname, amtype FROM (VALUES (2, 'columnar', 't'), (403, 'btree', 'i')) AS a (oid, amname, amtype);

CREATE VIEW pg_catalog.pg_collation AS
SELECT oid::oid, collname, 11::oid AS collnamespace, 10::oid AS collowner, 'c' AS collprovider,
  true AS collisdeterministic, -1 AS collencoding, 'C' AS collcollate, 'C' AS collctype,
  NULL::text AS colliculocale, NULL::text AS collicurules, NULL::text AS collversion
FROM (VALUES (100, 'default'), (950, 'C')) AS c (oid, collname);

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT attrelid + attnum AS oid, attrelid AS adrelid, attnum AS adnum, attdefault AS adbin
FROM pg_catalog.pg_attribute WHERE atthasdef;

CREATE VIEW pg_catalog.pg_constraint AS
SELECT c.oid, c.relname AS conname, c.relnamespace AS connamespace, 'p' AS contype, false AS condeferrable,
  false AS condeferred, true AS convalidated, i.indrelid AS conrelid, 0::oid AS contypid, c.oid AS conindid,
  0::oid AS conparentid, 0::oid AS confrelid, ' ' AS confupdtype, ' ' AS confdeltype, ' ' AS confmatchtype,
  true AS conislocal, 0 AS coninhcount, true AS connoinherit, string_to_array(i.indkey::text, ' ')::int2[] AS conkey, NULL::int2[] AS confkey,
  NULL::text AS conbin
FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid WHERE i.indisprimary;

CREATE VIEW pg_catalog.pg_auth_members AS
SELECT g.oid AS roleid, r.oid AS member, 10::oid AS grantor, false AS admin_option
FROM convoy.role_memberships m JOIN pg_catalog.pg_roles g ON g.rolname = m.role_name
  JOIN pg_catalog.pg_roles r ON r.rolname = m.member_name
WHERE m.is_direct;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, false AS usecreatedb, rolsuper AS usesuper, false AS userepl,
  false AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_catalog.pg_roles WHERE rolcanlogin;

CREATE VIEW pg_catalog.pg_tables AS
SELECT n.nspname AS schemaname, c.relname AS tablename, pg_get_userbyid(c.relowner) AS tableowner, NULL::text AS tablespace,
  c.oid IN (SELECT indrelid FROM pg_catalog.pg_index) AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind = 'r';

CREATE VIEW pg_catalog.pg_views AS
SELECT n.nspname AS schemaname, c.relname AS viewname, pg_get_userbyid(c.relowner) AS viewowner, c.reldefinition AS definition
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind = 'v';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT 'public' AS schemaname, t.relname AS tablename, c.relname AS indexname, NULL::text AS tablespace,
  c.reldefinition AS indexdef
FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid JOIN pg_catalog.pg_class t ON t.oid = i.indrelid;

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT oid AS relid, 'public' AS schemaname, relname, reltuples::bigint AS n_live_tup, 0::bigint AS n_dead_tup
FROM pg_catalog.pg_class WHERE relkind = 'r' AND relnamespace = 2200;

CREATE VIEW pg_catalog.pg_get_keywords AS
SELECT word, 'R' AS catcode, 'reserved' AS catdesc
FROM unnest('{analyse,analyze,do,ilike,isnull,limit,notnull,offset,returning}'::text[]) AS word;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, 'convoy' AS schema_owner FROM pg_catalog.pg_namespace
WHERE nspname <> 'pg_temp';

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name,
  CASE WHEN c.relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN c.relkind = 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
  CASE c.relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into, 'NO' AS is_typed
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind <> 'i' AND c.relisaccessible;

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name,
  definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM pg_catalog.pg_views;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name, a.attname AS column_name,
  a.attnum::integer AS ordinal_position, a.attdefault AS column_default,
  CASE WHEN a.attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
  CASE WHEN t.typelem <> 0 THEN 'ARRAY' ELSE t.typsqlname END AS data_type,
  CASE WHEN t.typcategory = 'S' AND a.atttypmod >= 0 THEN a.atttypmod - 4 END AS character_maximum_length,
  CASE t.typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
    WHEN 'numeric' THEN (nullif(a.atttypmod, -1) - 4) / 65536 END AS numeric_precision,
  CASE WHEN t.typname = 'numeric' THEN 10 WHEN t.typcategory = 'N' THEN 2 END AS numeric_precision_radix,
  CASE WHEN t.typname = 'numeric' THEN (nullif(a.atttypmod, -1) - 4) % 65536
    WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
  CASE WHEN t.typname = 'date' THEN 0 WHEN t.typcategory IN ('D', 'T') THEN 6 END AS datetime_precision,
  NULL::text AS collation_name, NULL::text AS domain_name, current_database() AS udt_catalog, 'pg_catalog' AS udt_schema,
  t.typname AS udt_name, 'NO' AS is_identity, NULL::text AS identity_generation, 'NEVER' AS is_generated,
  NULL::text AS generation_expression, CASE c.relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_updatable
FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_class c ON c.oid = a.attrelid
  JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace JOIN pg_catalog.pg_type t ON t.oid = a.atttypid
WHERE c.relkind <> 'i' AND c.relisaccessible;

CREATE VIEW information_schema.table_privileges AS
SELECT p.owner_name AS grantor, CASE p.grantee_name WHEN 'public' THEN 'PUBLIC' ELSE p.grantee_name END AS grantee,
  current_database() AS table_catalog, 'public' AS table_schema, p.object_name AS table_name,
  unnest(p.privileges) AS privilege_type, CASE WHEN p.grantee_name = p.owner_name THEN 'YES' ELSE 'NO' END AS is_grantable,
  'NO' AS with_hierarchy
FROM convoy.privileges p
WHERE p.object_kind = 'relation' AND p.grantee_name NOT IN ('pg_read_all_data', 'pg_write_all_data', 'convoy_own_all_tables');

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges;

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, schemaname AS constraint_schema, indexname AS constraint_name,
  current_database() AS table_catalog, schemaname AS table_schema, tablename AS table_name,
  'PRIMARY KEY' AS constraint_type, 'NO' AS is_deferrable, 'NO' AS initially_deferred, 'YES' AS enforced
FROM pg_catalog.pg_indexes WHERE indexdef LIKE 'CREATE UNIQUE %';

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, 'public' AS constraint_schema, k.conname AS constraint_name,
  current_database() AS table_catalog, 'public' AS table_schema, t.relname AS table_name, a.attname AS column_name,
  a.attnum::integer AS ordinal_position, NULL::integer AS position_in_unique_constraint
FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class t ON t.oid = k.conrelid
  JOIN pg_catalog.pg_attribute a ON a.attrelid = k.conindid;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema, constraint_name
FROM information_schema.key_column_usage;

CREATE TABLE information_schema.referential_constraints (constraint_catalog text, constraint_schema text,
  constraint_name text, unique_constraint_catalog text, unique_constraint_schema text, unique_constraint_name text,
  match_option text, update_rule text, delete_rule text);

CREATE TABLE information_schema.routines (routine_catalog text, routine_schema text, routine_name text, routine_type text,
  specific_name text, data_type text);

CREATE TABLE pg_catalog.pg_description (objoid oid, classoid oid, objsubid integer, description text);

CREATE TABLE pg_catalog.pg_shdescription (objoid oid, classoid oid, description text);

CREATE TABLE pg_catalog.pg_inherits (inhrelid oid, inhparent oid, inhseqno integer, inhdetachpending boolean);

CREATE TABLE pg_catalog.pg_partitioned_table (partrelid oid, partstrat text, partnatts int2);

CREATE TABLE pg_catalog.pg_policy (oid oid, polname text, polrelid oid, polcmd text, polpermissive boolean,
  polroles oid[], polqual text, polwithcheck text);

CREATE TABLE pg_catalog.pg_statistic_ext (oid oid, stxrelid oid, stxname text, stxnamespace oid, stxowner oid,
  stxstattarget integer, stxkeys int2[], stxkind text[]);

CREATE TABLE pg_catalog.pg_publication (oid oid, pubname text, pubowner oid, puballtables boolean, pubinsert boolean,
  pubupdate boolean, pubdelete boolean, pubtruncate boolean, pubviaroot boolean);

CREATE TABLE pg_catalog.pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]);

CREATE TABLE pg_catalog.pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);

CREATE TABLE pg_catalog.pg_trigger (oid oid, tgrelid oid, tgparentid oid, tgname text, tgenabled text,
  tgisinternal boolean, tgconstraint oid);

CREATE TABLE pg_catalog.pg_enum (oid oid, enumtypid oid, enumsortorder real, enumlabel text);

CREATE TABLE pg_catalog.pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);

CREATE TABLE pg_catalog.pg_sequence (seqrelid oid, seqtypid oid, seqstart bigint, seqincrement bigint, seqmax bigint,
  seqmin bigint, seqcache bigint, seqcycle boolean);

CREATE VIEW pg_catalog.pg_opclass AS
SELECT 13003::oid AS oid, 403::oid AS opcmethod, 'default_ops' AS opcname, 11::oid AS opcnamespace, 10::oid AS opcowner,
  0::oid AS opcfamily, 0::oid AS opcintype, true AS opcdefault, 0::oid AS opckeytype;

CREATE TABLE pg_catalog.pg_extension (oid oid, extname text, extowner oid, extnamespace oid, extrelocatable boolean,
  extversion text);

CREATE TABLE pg_catalog.pg_matviews (schemaname text, matviewname text, matviewowner text, tablespace text,
  hasindexes boolean, ispopulated boolean, definition text);

CREATE TABLE pg_catalog.pg_proc (oid oid, proname text, pronamespace oid, proowner oid, prokind text, proretset boolean,
  prorettype oid, proargtypes oid[], proallargtypes oid[], proargmodes text[], proargnames text[]);

CREATE TABLE pg_catalog.pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);

-- A relation is visible if its name alone denotes it under the session's search_path.
CREATE VIEW convoy.relation_names AS
SELECT oid, nspname AS schema_name, relname AS relation_name,
  coalesce(path_index = min(path_index) OVER (PARTITION BY relname), false) AS is_visible
FROM (SELECT c.oid, n.nspname, c.relname, array_position(convoy_searched_schemas(), n.nspname) AS path_index
  FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace) relations;
