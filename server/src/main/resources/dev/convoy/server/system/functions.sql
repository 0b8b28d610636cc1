-- System functions, which the binder expands where they are called. convoy_call runs one of SystemActions.

CREATE FUNCTION pg_cancel_backend(integer) RETURN convoy_call(convoy_session_key(), 'cancel_backend', $1);
CREATE FUNCTION pg_terminate_backend(integer) RETURN convoy_call(convoy_session_key(), 'terminate_backend', $1);
CREATE FUNCTION convoy_remove_node(integer) RETURN convoy_call(convoy_session_key(), 'remove_node', $1);
CREATE FUNCTION convoy_finalize_upgrade() RETURN convoy_call(convoy_session_key(), 'finalize_upgrade', 0);
CREATE FUNCTION convoy_reshard(integer) RETURN convoy_call(convoy_session_key(), 'reshard', $1);
CREATE FUNCTION convoy_cancel_reshard() RETURN convoy_call(convoy_session_key(), 'cancel_reshard', 0);
CREATE FUNCTION convoy_retain_snapshot(integer) RETURN convoy_call(convoy_session_key(), 'retain_snapshot', $1);
CREATE FUNCTION convoy_release_snapshot(integer) RETURN convoy_call(convoy_session_key(), 'release_snapshot', $1);

CREATE FUNCTION current_setting(text, boolean) RETURN
  CASE WHEN $2 IS NOT NULL THEN
    coalesce((convoy_custom_values())[array_position(convoy_custom_names(), lower($1))],
      (SELECT max(shown_setting) FROM pg_catalog.pg_settings WHERE lower(name) = lower($1))) END;
CREATE FUNCTION current_setting(text) RETURN
  convoy_require(current_setting($1, true), 'PARAMETER', $1);
-- This only describes a call. SetConfigRunner executes it.
CREATE FUNCTION set_config(text, text, boolean) RETURN $2;
-- pg_temp is listed only as the current schema.
CREATE FUNCTION current_schemas(boolean) RETURN array_remove(
  CASE WHEN $1 THEN convoy_searched_schemas() WHEN NOT $1 THEN convoy_listed_schemas() END, nullif('pg_temp', current_schema));
CREATE FUNCTION pg_reload_conf() RETURN true;
CREATE FUNCTION pg_is_in_recovery() RETURN false;
CREATE FUNCTION pg_my_temp_schema() RETURN 13002::oid;
CREATE FUNCTION pg_is_other_temp_schema(oid) RETURN false;
CREATE FUNCTION pg_encoding_to_char(integer) RETURN
  convoy_require(CASE $1 WHEN 6 THEN 'UTF8'::name END, 'FEATURE_NOT_SUPPORTED', 'encoding ' || $1 || ' is not supported');
CREATE FUNCTION pg_client_encoding() RETURN 'UTF8'::name;
CREATE FUNCTION getdatabaseencoding() RETURN 'UTF8'::name;

-- Object names. The text of a regclass or regtype has a schema unless the object is visible.
CREATE FUNCTION pg_get_userbyid(oid) RETURN
  coalesce((SELECT any_value(rolname) FROM pg_catalog.pg_roles WHERE oid = $1), 'unknown (OID=' || $1 || ')');
CREATE FUNCTION convoy_is_visible(text) RETURN CASE WHEN $1 !~ '^[-0-9]' THEN $1 !~ '^(\w+|("[^"]*")+)\.' END;
CREATE FUNCTION pg_table_is_visible(oid) RETURN convoy_is_visible($1::regclass);
CREATE FUNCTION pg_type_is_visible(oid) RETURN convoy_is_visible($1::regtype);
CREATE FUNCTION pg_function_is_visible(oid) RETURN $1 IN (SELECT p.oid FROM pg_catalog.pg_proc p
  JOIN pg_catalog.pg_namespace n ON n.oid = p.pronamespace WHERE n.nspname = ANY (convoy_searched_schemas()));
CREATE FUNCTION pg_collation_is_visible(oid) RETURN true;

-- Definitions.
CREATE FUNCTION convoy_add_modifier(text, integer) RETURN CASE
  WHEN $1 ~ '^[0-9]' THEN '???'
  WHEN $2 < 0 AND $1 IN ('character', 'character[]') THEN replace($1, 'character', 'bpchar')
  WHEN $2 > 4 AND $1 ~ '^(numeric|character|character varying)(\[])?$' THEN rtrim($1, '[]') || '('
    || CASE WHEN $1 ~ '^numeric' THEN ($2 - 4) / 65536 || ',' || ($2 - 4) % 65536 ELSE ($2 - 4)::text END
    || CASE WHEN $1 ~ ']$' THEN ')[]' ELSE ')' END
  WHEN $2 >= 0 AND $1 ~ '^timestamp with' THEN replace($1, 'timestamp', 'timestamp(' || $2 || ')')
  ELSE $1 END;
CREATE FUNCTION format_type(oid, integer) RETURN convoy_add_modifier($1::regtype, $2);
CREATE FUNCTION pg_get_expr(text, oid) RETURN $1;
CREATE FUNCTION pg_get_expr(text, oid, boolean) RETURN $1;
CREATE FUNCTION convoy_get_definition(oid, text) RETURN
  (SELECT max(reldefinition) FROM pg_catalog.pg_class WHERE oid = $1 AND strpos($2, relkind::text) > 0);
CREATE FUNCTION pg_get_viewdef(regclass) RETURN convoy_get_definition($1, 'vm');
CREATE FUNCTION pg_get_viewdef(regclass, text) RETURN pg_get_viewdef($1);
CREATE FUNCTION pg_get_indexdef(oid) RETURN convoy_get_definition($1, 'i');
CREATE FUNCTION pg_get_indexdef(oid, bigint, boolean) RETURN CASE
  WHEN $2 = 0 AND $3 AND pg_table_is_visible($1) THEN regexp_replace(pg_get_indexdef($1), '^(CREATE (?:UNIQUE )?INDEX (?:\w+|(?:"[^"]*")+) ON )(?:\w+|(?:"[^"]*")+)\.', '\1')
  WHEN $2 = 0 THEN pg_get_indexdef($1)
  ELSE (SELECT max(quote_ident(attname)) FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attnum = $2) END;
CREATE FUNCTION pg_get_constraintdef(oid, boolean) RETURN
  (SELECT max(CASE WHEN contype = 'c' AND NOT $2 THEN 'CHECK (' || conbin || CASE WHEN convalidated THEN ')' ELSE ') NOT VALID' END
     ELSE condefinition END) FROM pg_catalog.pg_constraint WHERE oid = $1);
CREATE FUNCTION pg_get_constraintdef(oid) RETURN pg_get_constraintdef($1, false);
CREATE FUNCTION pg_get_ruledef(oid, boolean) RETURN
  (SELECT max('CREATE RULE "_RETURN" AS ON SELECT TO ' || c.oid::regclass || ' DO INSTEAD ' || c.reldefinition)
   FROM pg_catalog.pg_rewrite r JOIN pg_catalog.pg_class c ON c.oid = r.ev_class WHERE r.oid = $1);
CREATE FUNCTION pg_get_functiondef(oid) RETURN (SELECT max(prodefinition) FROM pg_catalog.pg_proc WHERE oid = $1);
CREATE FUNCTION pg_get_function_identity_arguments(oid) RETURN
  (SELECT max(coalesce(proidentity, proarguments)) FROM pg_catalog.pg_proc WHERE oid = $1);
CREATE FUNCTION pg_get_function_result(oid) RETURN (SELECT max(proresult) FROM pg_catalog.pg_proc WHERE oid = $1);
CREATE FUNCTION pg_get_function_arguments(oid) RETURN (SELECT max(proarguments) FROM pg_catalog.pg_proc WHERE oid = $1);

-- Comments.
CREATE FUNCTION obj_description(oid) RETURN (SELECT max(description) FROM pg_catalog.pg_description WHERE objoid = $1 AND objsubid = 0);
CREATE FUNCTION obj_description(oid, text) RETURN
  (SELECT max(d.description) FROM pg_catalog.pg_description d JOIN pg_catalog.pg_class c ON c.oid = d.classoid
   WHERE d.objoid = $1 AND d.objsubid = 0 AND c.relname = $2);
CREATE FUNCTION col_description(oid, integer) RETURN
  (SELECT max(description) FROM pg_catalog.pg_description WHERE objoid = $1 AND classoid = 1259 AND objsubid = $2);

-- Objects and properties that Convoy does not have.
CREATE FUNCTION shobj_description(oid, text) RETURN NULL::text;
CREATE FUNCTION convoy_call_sequence(text, text) RETURN convoy_sequence(convoy_session_key(), $1, $2, 0, false);
CREATE FUNCTION nextval(text) RETURN convoy_sequence(convoy_session_key(), 'nextval', $1, 0, false);
CREATE FUNCTION currval(text) RETURN convoy_call_sequence('currval', $1);
CREATE FUNCTION lastval() RETURN convoy_call_sequence('lastval', '');
CREATE FUNCTION convoy_select_currval(text) RETURN (SELECT currval($1));
CREATE FUNCTION convoy_select_lastval() RETURN (SELECT lastval());
CREATE FUNCTION setval(text, bigint, boolean) RETURN convoy_sequence(convoy_session_key(), 'setval', $1, $2, $3);
CREATE FUNCTION setval(text, bigint) RETURN setval($1, $2, true);
CREATE FUNCTION pg_sequence_last_value(regclass) RETURN convoy_call_sequence('last_called_value', $1::text);
CREATE FUNCTION pg_get_serial_sequence(text, text) RETURN
  (SELECT max(quote_ident(n.nspname) || '.' || quote_ident(s.relname))
   FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_depend d ON d.refobjid = a.attrelid AND d.refobjsubid = a.attnum
     JOIN pg_catalog.pg_class s ON s.oid = d.objid JOIN pg_catalog.pg_namespace n ON n.oid = s.relnamespace
   WHERE a.attrelid = $1::regclass AND a.attname = $2 AND s.relkind = 'S');
CREATE FUNCTION pg_get_triggerdef(oid, boolean) RETURN NULL::text;
CREATE FUNCTION pg_get_partkeydef(oid) RETURN NULL::text;
CREATE FUNCTION pg_get_statisticsobjdef_columns(oid) RETURN NULL::text;
CREATE FUNCTION pg_relation_is_publishable(oid) RETURN false;

-- Sizes count the segments of one replica of each shard. They are NULL for an unknown OID.
CREATE FUNCTION pg_relation_size(regclass) RETURN CASE WHEN pg_table_is_visible($1) IS NOT NULL THEN
  (SELECT coalesce(sum(stored_bytes), 0)::bigint FROM convoy.relation_sizes WHERE oid = $1) END;
CREATE FUNCTION pg_table_size(regclass) RETURN pg_relation_size($1);
CREATE FUNCTION pg_indexes_size(regclass) RETURN CASE WHEN pg_table_is_visible($1) IS NOT NULL THEN
  (SELECT coalesce(sum(stored_bytes), 0)::bigint FROM convoy.relation_sizes WHERE table_oid = $1 AND oid <> table_oid) END;
CREATE FUNCTION pg_total_relation_size(regclass) RETURN pg_relation_size($1) + pg_indexes_size($1);
CREATE FUNCTION pg_database_size(text) RETURN (SELECT coalesce(sum(stored_bytes), 0)::bigint FROM convoy.relation_sizes);
CREATE FUNCTION pg_size_pretty(bigint) RETURN CASE
  WHEN abs($1) < 10240 THEN $1::text || ' bytes'
  WHEN abs($1) < 10485248 THEN round($1 / 1024.0)::text || ' kB'
  WHEN abs($1) < 10736893952 THEN round($1 / 1048576.0)::text || ' MB'
  WHEN abs($1) < 10994579406848 THEN round($1 / 1073741824.0)::text || ' GB'
  ELSE round($1 / 1099511627776.0)::text || ' TB' END;

-- Privileges. A role and an object may be given by name or by OID. An unknown OID of a role has the privileges of PUBLIC.
CREATE FUNCTION convoy_resolve_role(text) RETURN convoy_require(
  coalesce((SELECT max(rolname) FROM pg_catalog.pg_roles WHERE rolname = $1),
    (SELECT max(rolname) FROM pg_catalog.pg_roles WHERE rolname = $1::name OR oid::text = $1),
    CASE WHEN $1 ~ '^(public|[0-9]+)$' THEN 'public' END),
  'ROLE', $1::text);
-- The arguments are a list of privileges, and the pattern of a valid one.
CREATE FUNCTION convoy_check_privileges(text, text) RETURN convoy_require(
  CASE WHEN $1 || ',' ~* ('^(\s*(' || $2 || ')( with grant option)?\s*,)+$') THEN $1 END,
  'INVALID_PARAMETER_VALUE', 'unrecognized privilege type: "' || $1 || '"');
CREATE FUNCTION convoy_split_privileges(text) RETURN
  string_to_array(replace(replace(upper(regexp_replace($1, '\s', '', 'g')), 'TEMPORARY', 'TEMP'), 'TEMP', 'TEMPORARY'), ',');
CREATE FUNCTION convoy_lists_privilege(text, text) RETURN convoy_split_privileges($1) && string_to_array($2, ',');
CREATE FUNCTION convoy_is_superuser(text) RETURN EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname = $1 AND rolsuper);
-- The arguments are a role's name, an object's kind, schema (or '') and name, and a list of privileges. Only owners may grant.
CREATE FUNCTION convoy_has_privilege(text, text, text, text, text) RETURN convoy_is_superuser($1)
  OR EXISTS (SELECT FROM convoy.privileges p JOIN (
      SELECT member_name, role_name FROM convoy.role_memberships UNION SELECT rolname, rolname FROM pg_catalog.pg_roles
      UNION SELECT rolname, 'public' FROM pg_catalog.pg_roles UNION SELECT 'public', 'public') m ON m.role_name = p.grantee_name
    WHERE m.member_name = $1 AND p.object_kind = $2 AND coalesce(p.schema_name, '') = $3 AND p.object_name = $4
      AND (p.privileges && convoy_split_privileges($5) OR (strpos(lower($5), 'option') > 0
        AND (p.grantee_name = p.owner_name OR (p.object_kind = 'relation' AND p.grantee_name = 'convoy_own_all_tables')))));
CREATE FUNCTION convoy_has_table_privilege(text, oid, text) RETURN CASE WHEN $1 || $3 IS NOT NULL THEN
  (SELECT bool_or(CASE WHEN n.oid IN (11, 13000, 13001) THEN convoy_lists_privilege($3, 'SELECT')
     ELSE convoy_has_privilege($1, 'relation', n.nspname, c.relname, $3) END)
   FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = $2) END;
CREATE FUNCTION has_table_privilege(text, text, text) RETURN convoy_has_table_privilege(convoy_resolve_role($1), $2::regclass,
  convoy_check_privileges($3, 'select|insert|update|delete|truncate|references|trigger'));
CREATE FUNCTION has_table_privilege(text, text) RETURN has_table_privilege(current_user, $1, $2);
CREATE FUNCTION has_sequence_privilege(text, text, text) RETURN convoy_has_table_privilege(convoy_resolve_role($1), $2::regclass,
  convoy_check_privileges($3, 'select|update|usage'));
CREATE FUNCTION has_sequence_privilege(text, text) RETURN has_sequence_privilege(current_user, $1, $2);
-- A NULL column number stands for any column.
CREATE FUNCTION convoy_has_column_privilege(text, text, smallint, text) RETURN
  has_table_privilege($1, $2, convoy_check_privileges($4, 'select|insert|update|references'))
  OR EXISTS (SELECT FROM convoy.column_privileges p
    WHERE p.relation_oid = $2::regclass AND ($3 IS NULL OR p.column_number = $3) AND p.privileges && convoy_split_privileges($4)
      AND (p.grantee_name IN ('public', convoy_resolve_role($1))
        OR p.grantee_name IN (SELECT role_name FROM convoy.role_memberships WHERE member_name = convoy_resolve_role($1))));
CREATE FUNCTION has_column_privilege(text, text, text, text) RETURN CASE WHEN $1 || $2 || $3 IS NOT NULL THEN
  convoy_has_column_privilege($1, $2, convoy_require((SELECT max(attnum) FROM pg_catalog.pg_attribute
    WHERE attrelid = $2::regclass AND $3 IN (attname::text, attnum::text)), 'COLUMN', $3), $4) END;
CREATE FUNCTION has_column_privilege(text, text, text) RETURN has_column_privilege(current_user, $1, $2, $3);
CREATE FUNCTION has_any_column_privilege(text, text, text) RETURN convoy_has_column_privilege($1, $2, NULL, $3);
CREATE FUNCTION has_any_column_privilege(text, text) RETURN has_any_column_privilege(current_user, $1, $2);
CREATE FUNCTION convoy_has_schema_privilege(text, text, text) RETURN CASE WHEN $1 || $2 || $3 IS NULL THEN NULL
  WHEN $2 !~ '^(pg_|information_schema$|convoy$)' THEN convoy_has_privilege($1, 'schema', '', $2, $3) ELSE convoy_lists_privilege($3, 'USAGE') END;
CREATE FUNCTION has_schema_privilege(text, text, text) RETURN convoy_has_schema_privilege(convoy_resolve_role($1),
  convoy_require((SELECT max(nspname) FROM pg_catalog.pg_namespace WHERE $2 IN (nspname, oid::text)),
    'INVALID_SCHEMA_NAME', CASE WHEN $2 !~ '^[0-9]+$' THEN 'schema "' || $2 || '" does not exist' END),
  convoy_check_privileges($3, 'usage|create'));
CREATE FUNCTION has_schema_privilege(text, text) RETURN has_schema_privilege(current_user, $1, $2);
CREATE FUNCTION convoy_has_database_privilege(text, text, text) RETURN
  CASE WHEN $1 || $2 || $3 IS NOT NULL THEN convoy_has_privilege($1, 'database', '', $2, $3) END;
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

CREATE FUNCTION pg_blocking_pids(integer) RETURN CASE WHEN $1 IS NOT NULL THEN coalesce(
  (SELECT array_agg(DISTINCT blocker) FROM convoy.locks l, unnest(l.blocking_pids) AS blocker WHERE l.pid = $1), '{}') END;

-- Connection pools call this. No session has an advisory lock.
CREATE FUNCTION pg_advisory_unlock_all() RETURN ''::text;
