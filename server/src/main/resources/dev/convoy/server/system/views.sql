-- System views. A table here is always empty: it describes a kind of object that Convoy does not have.

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 1663::oid AS oid, 'pg_default'::name AS spcname, 10::oid AS spcowner, NULL::text[] AS spcacl, NULL::text[] AS spcoptions;

CREATE VIEW pg_catalog.pg_am AS
SELECT oid::oid, amname::name, amtype::"char" FROM (VALUES (2, 'columnar', 't'), (403, 'btree', 'i')) AS a (oid, amname, amtype);

CREATE VIEW pg_catalog.pg_collation AS
SELECT oid::oid, collname::name, 11::oid AS collnamespace, 10::oid AS collowner, collprovider::"char",
  true AS collisdeterministic, -1 AS collencoding, nullif(collname, 'default') AS collcollate, nullif(collname, 'default') AS collctype,
  NULL::text AS colliculocale, NULL::text AS collicurules, NULL::text AS collversion
FROM (VALUES (100, 'default', 'd'), (950, 'C', 'c'), (951, 'POSIX', 'c'), (811, 'C.utf8', 'c')) AS c (oid, collname, collprovider);

CREATE VIEW pg_catalog.pg_auth_members AS
SELECT g.oid AS roleid, r.oid AS member, 10::oid AS grantor, false AS admin_option
FROM convoy.role_memberships m JOIN pg_catalog.pg_roles g ON g.rolname = m.role_name
  JOIN pg_catalog.pg_roles r ON r.rolname = m.member_name
WHERE m.is_direct;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, false AS usecreatedb, rolsuper AS usesuper, false AS userepl,
  rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_catalog.pg_roles WHERE rolcanlogin;

CREATE VIEW pg_catalog.pg_tables AS
SELECT n.nspname AS schemaname, c.relname AS tablename, pg_get_userbyid(c.relowner) AS tableowner, NULL::name AS tablespace,
  c.relhasindex AS hasindexes, false AS hasrules, false AS hastriggers, c.relrowsecurity AS rowsecurity
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind = 'r';

CREATE VIEW pg_catalog.pg_views AS
SELECT n.nspname AS schemaname, c.relname AS viewname, pg_get_userbyid(c.relowner) AS viewowner, c.reldefinition AS definition
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind = 'v';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT n.nspname AS schemaname, t.relname AS tablename, c.relname AS indexname, NULL::name AS tablespace,
  c.reldefinition AS indexdef
FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid JOIN pg_catalog.pg_class t ON t.oid = i.indrelid
  JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace;

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT oid AS relid, relnamespace::regnamespace::name AS schemaname, relname, greatest(reltuples, 0)::bigint AS n_live_tup,
  0::bigint AS n_dead_tup
FROM pg_catalog.pg_class WHERE relkind IN ('r', 'm') AND relnamespace <> 11;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner FROM pg_catalog.pg_namespace
WHERE nspname <> 'pg_temp' AND has_schema_privilege(nspname, 'CREATE, USAGE');

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name,
  CASE WHEN c.relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN c.relkind = 'r' THEN 'BASE TABLE' ELSE 'VIEW' END::varchar AS table_type,
  CASE c.relkind WHEN 'r' THEN 'YES' ELSE 'NO' END::varchar AS is_insertable_into, 'NO'::varchar AS is_typed
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind IN ('r', 'v') AND c.relisaccessible;

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name,
  c.reldefinition::varchar AS view_definition, 'NONE'::varchar AS check_option, 'NO'::varchar AS is_updatable, 'NO'::varchar AS is_insertable_into
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind = 'v' AND c.relisaccessible;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name, a.attname AS column_name,
  a.attnum::integer AS ordinal_position, a.attdefault::varchar AS column_default,
  CASE WHEN a.attnotnull OR d.typnotnull THEN 'NO' ELSE 'YES' END::varchar AS is_nullable,
  CASE WHEN t.typcategory = 'A' THEN 'ARRAY' WHEN t.typtype IN ('e', 'd') THEN 'USER-DEFINED' ELSE t.typsqlname END::varchar AS data_type,
  CASE WHEN t.typcategory = 'S' THEN nullif(greatest(a.atttypmod, d.typtypmod), -1) - 4 END AS character_maximum_length,
  CASE t.typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
    WHEN 'numeric' THEN (nullif(greatest(a.atttypmod, d.typtypmod), -1) - 4) / 65536 END AS numeric_precision,
  CASE WHEN t.typname = 'numeric' THEN 10 WHEN t.typname ~ '^(int|float)[248]$' THEN 2 END AS numeric_precision_radix,
  CASE WHEN t.typname = 'numeric' THEN (nullif(greatest(a.atttypmod, d.typtypmod), -1) - 4) % 65536
    WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
  CASE WHEN t.typname = 'date' THEN 0 WHEN t.typcategory IN ('D', 'T') THEN 6 END AS datetime_precision,
  CASE a.attcollation WHEN 950 THEN 'C' WHEN 811 THEN 'C.utf8' END::name AS collation_name,
  CASE d.typtype WHEN 'd' THEN d.typname END AS domain_name,
  current_database() AS udt_catalog, tn.nspname AS udt_schema,
  t.typname AS udt_name, CASE a.attidentity WHEN '' THEN 'NO' ELSE 'YES' END::varchar AS is_identity,
  CASE a.attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END::varchar AS identity_generation, 'NEVER'::varchar AS is_generated,
  NULL::varchar AS generation_expression, CASE c.relkind WHEN 'r' THEN 'YES' ELSE 'NO' END::varchar AS is_updatable
FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_class c ON c.oid = a.attrelid
  JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace JOIN pg_catalog.pg_type d ON d.oid = a.atttypid
  JOIN pg_catalog.pg_type t ON t.oid = CASE d.typtype WHEN 'd' THEN d.typbasetype ELSE d.oid END
  JOIN pg_catalog.pg_namespace tn ON tn.oid = t.typnamespace
WHERE c.relkind IN ('r', 'v') AND c.relisaccessible;

CREATE VIEW information_schema.table_privileges AS
SELECT grantor::name, CASE grantee WHEN 'public' THEN 'PUBLIC' ELSE grantee END::name AS grantee,
  current_database() AS table_catalog, table_schema::name, table_name::name,
  privilege::varchar AS privilege_type, CASE WHEN grantee = grantor THEN 'YES' ELSE 'NO' END::varchar AS is_grantable,
  CASE privilege WHEN 'SELECT' THEN 'YES' ELSE 'NO' END::varchar AS with_hierarchy
FROM (SELECT owner_name AS grantor, grantee_name AS grantee, schema_name AS table_schema, object_name AS table_name,
      unnest(privileges) AS privilege
    FROM convoy.privileges
    WHERE object_kind = 'relation' AND grantee_name NOT IN ('pg_read_all_data', 'pg_write_all_data', 'convoy_own_all_tables')
    UNION ALL SELECT 'convoy', 'public', relnamespace::regnamespace::text, relname, 'SELECT'
    FROM pg_catalog.pg_class WHERE relnamespace IN (11, 13000, 13001)) p
WHERE grantee = 'public' OR convoy_is_superuser(current_user)
  OR EXISTS (SELECT FROM convoy.role_memberships WHERE member_name = current_user AND role_name IN (grantor, grantee));

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges WHERE grantee <> 'PUBLIC' OR convoy_has_role(current_user, grantor, 'USAGE');

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
  coalesce(k.conname, (n.oid || '_' || t.oid || '_' || k.attnum || '_not_null')::name) AS constraint_name,
  current_database() AS table_catalog, n.nspname AS table_schema, t.relname AS table_name,
  k.constraint_type, 'NO'::varchar AS is_deferrable, 'NO'::varchar AS initially_deferred,
  CASE k.constraint_type WHEN 'FOREIGN KEY' THEN 'NO' ELSE 'YES' END::varchar AS enforced
FROM (SELECT conrelid, conname, NULL::int2 AS attnum,
      CASE contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END::varchar AS constraint_type FROM pg_catalog.pg_constraint
    UNION ALL SELECT attrelid, NULL, attnum, 'CHECK' FROM pg_catalog.pg_attribute WHERE attnotnull) k
  JOIN pg_catalog.pg_class t ON t.oid = k.conrelid JOIN pg_catalog.pg_namespace n ON n.oid = t.relnamespace
WHERE t.relisaccessible;

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema, k.conname AS constraint_name,
  current_database() AS table_catalog, n.nspname AS table_schema, t.relname AS table_name, a.attname AS column_name,
  array_position(k.conkey, a.attnum) AS ordinal_position,
  (SELECT max(i.attnum)::integer FROM pg_catalog.pg_attribute i JOIN pg_catalog.pg_attribute r USING (attname)
    WHERE i.attrelid = k.conindid AND r.attrelid = k.confrelid AND r.attnum = k.confkey[array_position(k.conkey, a.attnum)]) AS position_in_unique_constraint
FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class t ON t.oid = k.conrelid
  JOIN pg_catalog.pg_attribute a ON a.attrelid = t.oid AND a.attnum = ANY (k.conkey) AND k.contype <> 'c'
  JOIN pg_catalog.pg_namespace n ON n.oid = t.relnamespace
WHERE t.relisaccessible;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, t.relname AS table_name, a.attname AS column_name,
  current_database() AS constraint_catalog, kn.nspname AS constraint_schema, k.conname AS constraint_name
FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class t ON t.oid = CASE k.contype WHEN 'f' THEN k.confrelid ELSE k.conrelid END
  JOIN pg_catalog.pg_namespace n ON n.oid = t.relnamespace JOIN pg_catalog.pg_namespace kn ON kn.oid = k.connamespace
  JOIN pg_catalog.pg_attribute a ON a.attrelid = t.oid AND a.attnum = ANY (coalesce(k.confkey, k.conkey))
WHERE t.relisaccessible;

CREATE VIEW information_schema.check_constraints AS
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
  coalesce(k.conname, (n.oid || '_' || t.oid || '_' || k.attnum || '_not_null')::name) AS constraint_name, k.clause::varchar AS check_clause
FROM (SELECT conrelid, conname, NULL::int2 AS attnum, '(' || conbin || ')' AS clause FROM pg_catalog.pg_constraint WHERE contype = 'c'
    UNION ALL SELECT attrelid, NULL, attnum, attname || ' IS NOT NULL' FROM pg_catalog.pg_attribute WHERE attnotnull) k
  JOIN pg_catalog.pg_class t ON t.oid = k.conrelid JOIN pg_catalog.pg_namespace n ON n.oid = t.relnamespace
WHERE t.relisaccessible;

CREATE VIEW information_schema.referential_constraints AS
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema, k.conname AS constraint_name,
  current_database() AS unique_constraint_catalog, un.nspname AS unique_constraint_schema, u.relname AS unique_constraint_name,
  'NONE'::varchar AS match_option, 'NO ACTION'::varchar AS update_rule, 'NO ACTION'::varchar AS delete_rule
FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_class t ON t.oid = k.conrelid JOIN pg_catalog.pg_namespace n ON n.oid = k.connamespace
  JOIN pg_catalog.pg_class u ON u.oid = k.conindid JOIN pg_catalog.pg_namespace un ON un.oid = u.relnamespace
WHERE k.contype = 'f' AND t.relisaccessible;

CREATE VIEW information_schema.routines AS
SELECT current_database() AS routine_catalog, n.nspname AS routine_schema, p.proname AS routine_name,
  CASE p.prokind WHEN 'f' THEN 'FUNCTION'::varchar END AS routine_type, (p.proname || '_' || p.oid)::name AS specific_name,
  CASE WHEN t.typcategory = 'A' THEN 'ARRAY' ELSE t.typsqlname END::varchar AS data_type
FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_type t ON t.oid = p.prorettype JOIN pg_catalog.pg_namespace n ON n.oid = p.pronamespace;

CREATE TABLE pg_catalog.pg_shdescription (objoid oid, classoid oid, description text);

CREATE TABLE pg_catalog.pg_inherits (inhrelid oid, inhparent oid, inhseqno integer, inhdetachpending boolean);

CREATE TABLE pg_catalog.pg_partitioned_table (partrelid oid, partstrat "char", partnatts int2);

CREATE VIEW pg_catalog.pg_policies AS
SELECT n.nspname AS schemaname, c.relname AS tablename, p.polname AS policyname,
  CASE WHEN p.polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END AS permissive,
  CASE WHEN p.polroles[1] = 0 THEN ARRAY['public']::name[]
    ELSE ARRAY(SELECT r.rolname FROM pg_catalog.pg_roles r WHERE r.oid = ANY (p.polroles) ORDER BY 1) END AS roles,
  (ARRAY['ALL', 'SELECT', 'INSERT', 'UPDATE', 'DELETE'])[strpos('*rawd', p.polcmd::text)] AS cmd,
  p.polqual AS qual, p.polwithcheck AS with_check
FROM pg_catalog.pg_policy p JOIN pg_catalog.pg_class c ON c.oid = p.polrelid
JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace;

CREATE TABLE pg_catalog.pg_statistic_ext (oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid,
  stxstattarget integer, stxkeys int2vector, stxkind "char"[]);

CREATE TABLE pg_catalog.pg_publication (oid oid, pubname name, pubowner oid, puballtables boolean, pubinsert boolean,
  pubupdate boolean, pubdelete boolean, pubtruncate boolean, pubviaroot boolean);

CREATE TABLE pg_catalog.pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2vector);

CREATE TABLE pg_catalog.pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);

CREATE TABLE pg_catalog.pg_trigger (oid oid, tgrelid oid, tgparentid oid, tgname name, tgenabled "char",
  tgisinternal boolean, tgconstraint oid);

CREATE VIEW pg_catalog.pg_language AS
SELECT oid::oid, lanname::name, 10::oid AS lanowner, false AS lanispl, lanname = 'sql' AS lanpltrusted,
  0::oid AS lanplcallfoid, 0::oid AS laninline, 0::oid AS lanvalidator, NULL::text[] AS lanacl
FROM (VALUES (12, 'internal'), (13, 'c'), (14, 'sql')) AS l (oid, lanname);

CREATE TABLE pg_catalog.pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);

CREATE VIEW pg_catalog.pg_sequences AS
SELECT n.nspname AS schemaname, c.relname AS sequencename, pg_get_userbyid(c.relowner) AS sequenceowner, seqtypid::regtype AS data_type,
  seqstart AS start_value, seqmin AS min_value, seqmax AS max_value, seqincrement AS increment_by, seqcycle AS cycle, seqcache AS cache_size,
  CASE WHEN has_sequence_privilege(c.oid, 'SELECT, USAGE') THEN pg_sequence_last_value(c.oid) END AS last_value
FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class c ON c.oid = seqrelid JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace;

CREATE VIEW information_schema.sequences AS
SELECT current_database() AS sequence_catalog, n.nspname AS sequence_schema, c.relname AS sequence_name, t.typsqlname::varchar AS data_type,
  8 * t.typlen AS numeric_precision, 2 AS numeric_precision_radix, 0 AS numeric_scale, seqstart::varchar AS start_value,
  seqmin::varchar AS minimum_value, seqmax::varchar AS maximum_value, seqincrement::varchar AS increment,
  CASE WHEN seqcycle THEN 'YES' ELSE 'NO' END::varchar AS cycle_option
FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class c ON c.oid = seqrelid JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
  JOIN pg_catalog.pg_type t ON t.oid = seqtypid
WHERE c.relisaccessible AND c.oid NOT IN (SELECT objid FROM pg_catalog.pg_depend WHERE deptype = 'i');

CREATE TABLE pg_catalog.pg_extension (oid oid, extname name, extowner oid, extnamespace oid, extrelocatable boolean,
  extversion text);

CREATE VIEW pg_catalog.pg_matviews AS
SELECT n.nspname AS schemaname, c.relname AS matviewname, pg_get_userbyid(c.relowner) AS matviewowner, NULL::name AS tablespace,
  c.relhasindex AS hasindexes, c.relispopulated AS ispopulated, c.reldefinition AS definition
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind = 'm';

CREATE TABLE pg_catalog.pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);

CREATE VIEW pg_catalog.pg_locks AS
SELECT locktype, CASE WHEN locktype = 'relation' THEN 1::oid END AS database, relation, NULL::integer AS page,
  NULL::smallint AS tuple, NULL::text AS virtualxid, transactionid, NULL::oid AS classid, NULL::oid AS objid,
  NULL::smallint AS objsubid, virtualtransaction, pid, mode, granted, fastpath, waitstart
FROM convoy.locks;
