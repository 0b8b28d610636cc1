-- System functions, which the binder expands where they are called. convoy_call runs one of SystemActions.

CREATE FUNCTION pg_cancel_backend(integer) RETURN convoy_call(convoy_session_key(), 'cancel_backend', $1);
CREATE FUNCTION pg_terminate_backend(integer) RETURN convoy_call(convoy_session_key(), 'terminate_backend', $1);
CREATE FUNCTION convoy_remove_node(integer) RETURN convoy_call(convoy_session_key(), 'remove_node', $1);
CREATE FUNCTION convoy_retain_snapshot(integer) RETURN convoy_call(convoy_session_key(), 'retain_snapshot', $1);
CREATE FUNCTION convoy_release_snapshot(integer) RETURN convoy_call(convoy_session_key(), 'release_snapshot', $1);

CREATE FUNCTION current_setting(text, boolean) RETURN
  (SELECT max(shown_setting) FROM pg_catalog.pg_settings WHERE lower(name) = lower($1));
CREATE FUNCTION current_setting(text) RETURN
  convoy_require(current_setting($1, true), 'UNDEFINED_OBJECT', 'unrecognized configuration parameter "' || $1 || '"');
-- asyncpg calls set_config('jit', 'off', false) before it reads types. The binder refuses other names and values.
CREATE FUNCTION set_config(text, text, boolean) RETURN
  convoy_require(nullif(current_setting($1), 'on'), 'FEATURE_NOT_SUPPORTED', 'set_config cannot change parameter "jit": use SET jit = off');
-- pg_temp is listed only as the current schema.
CREATE FUNCTION current_schemas(boolean) RETURN array_remove(
  CASE WHEN $1 THEN convoy_searched_schemas() WHEN NOT $1 THEN convoy_listed_schemas() END, nullif('pg_temp', current_schema));
CREATE FUNCTION pg_reload_conf() RETURN true;
CREATE FUNCTION pg_is_in_recovery() RETURN false;
CREATE FUNCTION pg_my_temp_schema() RETURN 13002::oid;
CREATE FUNCTION pg_is_other_temp_schema(oid) RETURN false;
CREATE FUNCTION pg_encoding_to_char(integer) RETURN 'UTF8'::text;
CREATE FUNCTION pg_client_encoding() RETURN 'UTF8'::text;
CREATE FUNCTION getdatabaseencoding() RETURN 'UTF8'::text;

-- Object names. An unquoted name is folded to lower case.
CREATE FUNCTION convoy_fold_name(text) RETURN
  replace(CASE WHEN strpos($1, '"') > 0 THEN replace($1, '"', '') ELSE lower($1) END, ' . ', '.');
CREATE FUNCTION to_regclass(text) RETURN
  (SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
   WHERE convoy_fold_name($1) IN (n.nspname || '.' || c.relname, CASE WHEN n.nspname = ANY (convoy_searched_schemas()) THEN c.relname END)
   ORDER BY array_position(convoy_searched_schemas(), n.nspname) LIMIT 1);
CREATE FUNCTION regclassin(text) RETURN CASE WHEN $1 ~ '^[0-9]+$' THEN nullif($1, '')::oid
  ELSE convoy_require(to_regclass($1), 'UNDEFINED_TABLE', 'relation "' || $1 || '" does not exist') END;
CREATE FUNCTION regclassout(oid) RETURN
  (SELECT max(CASE WHEN is_visible THEN '' ELSE quote_ident(schema_name) || '.' END || quote_ident(relation_name))
   FROM convoy.relation_names WHERE oid = $1);
CREATE FUNCTION to_regtype(text) RETURN
  (SELECT max(oid) FROM pg_catalog.pg_type
   WHERE replace(convoy_fold_name($1), 'pg_catalog.', '') IN (typname, typsqlname));
CREATE FUNCTION regtypein(text) RETURN convoy_require(to_regtype($1), 'UNDEFINED_OBJECT', 'type "' || $1 || '" does not exist');
CREATE FUNCTION regtypeout(oid) RETURN format_type($1, -1);
CREATE FUNCTION to_regnamespace(text) RETURN (SELECT max(oid) FROM pg_catalog.pg_namespace WHERE nspname = convoy_fold_name($1));
CREATE FUNCTION regnamespacein(text) RETURN to_regnamespace($1);
CREATE FUNCTION regnamespaceout(oid) RETURN (SELECT max(nspname) FROM pg_catalog.pg_namespace WHERE oid = $1);
CREATE FUNCTION regprocin(text) RETURN replace($1, 'pg_catalog.', '');
CREATE FUNCTION regroleout(oid) RETURN pg_get_userbyid($1);
CREATE FUNCTION pg_get_userbyid(oid) RETURN (SELECT max(rolname) FROM pg_catalog.pg_roles WHERE oid = $1);
CREATE FUNCTION pg_table_is_visible(oid) RETURN
  (SELECT bool_or(is_visible) FROM convoy.relation_names WHERE oid = $1);
CREATE FUNCTION pg_type_is_visible(oid) RETURN true;
CREATE FUNCTION pg_function_is_visible(oid) RETURN true;
CREATE FUNCTION pg_collation_is_visible(oid) RETURN true;

-- Definitions.
CREATE FUNCTION format_type(oid, integer) RETURN
  (SELECT max(CASE WHEN coalesce($2, -1) < 0 THEN typsqlname
     ELSE replace(typsqlname, '[]', '') || '('
       || CASE WHEN typname LIKE '%numeric' THEN (($2 - 4) / 65536)::text || ',' || (($2 - 4) % 65536)::text ELSE ($2 - 4)::text END
       || CASE WHEN typelem = 0 THEN ')' ELSE ')[]' END END)
   FROM pg_catalog.pg_type WHERE oid = $1);
CREATE FUNCTION pg_get_expr(text, oid) RETURN $1;
CREATE FUNCTION pg_get_expr(text, oid, boolean) RETURN $1;
CREATE FUNCTION pg_get_viewdef(text) RETURN pg_get_indexdef(regclassin($1));
CREATE FUNCTION pg_get_viewdef(text, text) RETURN pg_get_viewdef($1);
CREATE FUNCTION pg_get_indexdef(oid) RETURN (SELECT max(reldefinition) FROM pg_catalog.pg_class WHERE oid = $1);
CREATE FUNCTION pg_get_indexdef(oid, bigint, boolean) RETURN CASE WHEN $2 = 0 THEN pg_get_indexdef($1)
  ELSE (SELECT max(quote_ident(attname)) FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attnum = $2) END;
CREATE FUNCTION pg_get_constraintdef(oid) RETURN
  (SELECT 'PRIMARY KEY (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')'
   FROM pg_catalog.pg_attribute WHERE attrelid = $1);
CREATE FUNCTION pg_get_constraintdef(oid, boolean) RETURN pg_get_constraintdef($1);

-- Objects and properties that Convoy does not have.
CREATE FUNCTION obj_description(oid) RETURN NULL::text;
CREATE FUNCTION obj_description(oid, text) RETURN NULL::text;
CREATE FUNCTION shobj_description(oid, text) RETURN NULL::text;
CREATE FUNCTION col_description(oid, integer) RETURN NULL::text;
CREATE FUNCTION pg_get_serial_sequence(text, text) RETURN NULL::text;
CREATE FUNCTION pg_get_ruledef(oid, boolean) RETURN NULL::text;
CREATE FUNCTION pg_get_triggerdef(oid, boolean) RETURN NULL::text;
CREATE FUNCTION pg_get_partkeydef(oid) RETURN NULL::text;
CREATE FUNCTION pg_get_statisticsobjdef_columns(oid) RETURN NULL::text;
CREATE FUNCTION pg_get_function_result(oid) RETURN NULL::text;
CREATE FUNCTION pg_get_function_arguments(oid) RETURN NULL::text;
CREATE FUNCTION pg_relation_is_publishable(oid) RETURN false;

-- Sizes count the segments of one replica of each shard. A relation may be given by name or by OID.
CREATE FUNCTION pg_relation_size(text) RETURN
  (SELECT coalesce(sum(stored_bytes), 0)::bigint FROM convoy.relation_sizes WHERE oid = regclassin($1));
CREATE FUNCTION pg_table_size(text) RETURN pg_relation_size($1);
CREATE FUNCTION pg_indexes_size(text) RETURN
  (SELECT coalesce(sum(stored_bytes), 0)::bigint FROM convoy.relation_sizes WHERE table_oid = regclassin($1) AND oid <> table_oid);
CREATE FUNCTION pg_total_relation_size(text) RETURN pg_relation_size($1) + pg_indexes_size($1);
CREATE FUNCTION pg_database_size(text) RETURN (SELECT coalesce(sum(stored_bytes), 0)::bigint FROM convoy.relation_sizes);
CREATE FUNCTION pg_size_pretty(bigint) RETURN CASE
  WHEN abs($1) < 10240 THEN $1::text || ' bytes'
  WHEN abs($1) < 10485248 THEN round($1 / 1024.0)::text || ' kB'
  WHEN abs($1) < 10736893952 THEN round($1 / 1048576.0)::text || ' MB'
  WHEN abs($1) < 10994579406848 THEN round($1 / 1073741824.0)::text || ' GB'
  ELSE round($1 / 1099511627776.0)::text || ' TB' END;

-- Privileges. A role and an object may be given by name or by OID. An unknown OID of a role has the privileges of PUBLIC.
CREATE FUNCTION convoy_resolve_role(text) RETURN convoy_require(
  coalesce((SELECT max(rolname) FROM pg_catalog.pg_roles WHERE rolname = $1), (SELECT max(rolname) FROM pg_catalog.pg_roles WHERE oid::text = $1),
    CASE WHEN $1 ~ '^(public|[0-9]+)$' THEN 'public' END),
  'UNDEFINED_OBJECT', 'role "' || $1 || '" does not exist');
-- The arguments are a list of privileges, and the pattern of a valid one.
CREATE FUNCTION convoy_check_privileges(text, text) RETURN convoy_require(
  CASE WHEN $1 || ',' ~* ('^(\s*(' || $2 || ')( with grant option)?\s*,)+$') THEN $1 END,
  'INVALID_PARAMETER_VALUE', 'unrecognized privilege type: "' || $1 || '"');
CREATE FUNCTION convoy_split_privileges(text) RETURN
  string_to_array(replace(replace(upper(regexp_replace($1, '\s', '', 'g')), 'TEMPORARY', 'TEMP'), 'TEMP', 'TEMPORARY'), ',');
CREATE FUNCTION convoy_lists_privilege(text, text) RETURN convoy_split_privileges($1) && string_to_array($2, ',');
CREATE FUNCTION convoy_is_superuser(text) RETURN EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname = $1 AND rolsuper);
-- The arguments are a role's name, an object's kind and name, and a list of privileges. Only owners may grant.
CREATE FUNCTION convoy_has_privilege(text, text, text, text) RETURN convoy_is_superuser($1)
  OR EXISTS (SELECT FROM convoy.privileges p JOIN (
      SELECT member_name, role_name FROM convoy.role_memberships UNION SELECT rolname, rolname FROM pg_catalog.pg_roles
      UNION SELECT rolname, 'public' FROM pg_catalog.pg_roles UNION SELECT 'public', 'public') m ON m.role_name = p.grantee_name
    WHERE m.member_name = $1 AND p.object_kind = $2 AND p.object_name = $3
      AND (p.privileges && convoy_split_privileges($4) OR (strpos(lower($4), 'option') > 0
        AND (p.grantee_name = p.owner_name OR (p.object_kind = 'relation' AND p.grantee_name = 'convoy_own_all_tables')))));
CREATE FUNCTION convoy_has_table_privilege(text, oid, text) RETURN CASE WHEN $1 || $3 IS NOT NULL THEN
  (SELECT bool_or(CASE c.relnamespace WHEN 2200 THEN convoy_has_privilege($1, 'relation', c.relname, $3)
     WHEN 13002 THEN $1 = current_user ELSE convoy_lists_privilege($3, 'SELECT') END)
   FROM pg_catalog.pg_class c WHERE c.oid = $2) END;
CREATE FUNCTION has_table_privilege(text, text, text) RETURN convoy_has_table_privilege(convoy_resolve_role($1), regclassin($2),
  convoy_check_privileges($3, 'select|insert|update|delete|truncate|references|trigger'));
CREATE FUNCTION has_table_privilege(text, text) RETURN has_table_privilege(current_user, $1, $2);
CREATE FUNCTION has_any_column_privilege(text, text, text) RETURN
  has_table_privilege($1, $2, convoy_check_privileges($3, 'select|insert|update|references'));
CREATE FUNCTION has_any_column_privilege(text, text) RETURN has_any_column_privilege(current_user, $1, $2);
CREATE FUNCTION convoy_has_schema_privilege(text, text, text) RETURN CASE WHEN $1 || $2 || $3 IS NULL THEN NULL
  WHEN $2 = 'public' THEN convoy_has_privilege($1, 'schema', $2, $3) ELSE convoy_lists_privilege($3, 'USAGE') END;
CREATE FUNCTION has_schema_privilege(text, text, text) RETURN convoy_has_schema_privilege(convoy_resolve_role($1),
  convoy_require((SELECT max(nspname) FROM pg_catalog.pg_namespace WHERE $2 IN (nspname, oid::text)),
    'INVALID_SCHEMA_NAME', CASE WHEN $2 !~ '^[0-9]+$' THEN 'schema "' || $2 || '" does not exist' END),
  convoy_check_privileges($3, 'usage|create'));
CREATE FUNCTION has_schema_privilege(text, text) RETURN has_schema_privilege(current_user, $1, $2);
CREATE FUNCTION convoy_has_database_privilege(text, text, text) RETURN
  CASE WHEN $1 || $2 || $3 IS NOT NULL THEN convoy_has_privilege($1, 'database', $2, $3) END;
CREATE FUNCTION has_database_privilege(text, text, text) RETURN convoy_has_database_privilege(convoy_resolve_role($1),
  convoy_require((SELECT max(datname) FROM pg_catalog.pg_database WHERE $2 IN (datname, oid::text)),
    'INVALID_CATALOG_NAME', CASE WHEN $2 !~ '^[0-9]+$' THEN 'database "' || $2 || '" does not exist' END),
  convoy_check_privileges($3, 'create|connect|temporary|temp'));
CREATE FUNCTION has_database_privilege(text, text) RETURN has_database_privilege(current_user, $1, $2);
CREATE FUNCTION convoy_has_role(text, text, text) RETURN CASE WHEN $1 || $2 || $3 IS NOT NULL THEN convoy_is_superuser($1)
  OR ($2 <> 'public' AND EXISTS (SELECT FROM convoy.role_memberships WHERE member_name = $1 AND role_name = $2)
    AND convoy_lists_privilege($3, 'MEMBER,USAGE')) END;
CREATE FUNCTION pg_has_role(text, text, text) RETURN convoy_has_role(convoy_resolve_role($1), convoy_resolve_role($2),
  convoy_check_privileges($3, 'member|usage|member with admin option|usage with admin option'));
CREATE FUNCTION pg_has_role(text, text) RETURN pg_has_role(current_user, $1, $2);

-- Connection pools call this. No session has an advisory lock.
CREATE FUNCTION pg_advisory_unlock_all() RETURN ''::text;
