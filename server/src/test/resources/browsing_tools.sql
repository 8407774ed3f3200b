-- Statements with the catalog relations, functions and session commands that DBeaver and Metabase
-- use. Every query must return at least one row.

-- Connecting.
SET application_name = 'DBeaver - Metadata <crosswind>';
SELECT version(), current_database(), current_schema(), session_user, pg_backend_pid();
SHOW search_path;
SHOW timezone;
SHOW server_version_num;
SHOW max_identifier_length;
SET search_path = "sales", public, "$user";
SET ROLE NONE;
SET SESSION TIMEZONE TO 'Europe/Berlin';
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ UNCOMMITTED;
SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
SELECT * FROM pg_settings WHERE name = 'standard_conforming_strings';
SELECT string_agg(word, ',') FROM pg_get_keywords();

-- Databases, schemas, roles and types.
SELECT d.oid, d.*, pg_encoding_to_char(d.encoding) FROM pg_database d WHERE d.datname = current_database();
SELECT pg_database_size(current_database());
SELECT s.oid, s.*, obj_description(s.oid, 'pg_namespace') FROM pg_namespace s ORDER BY s.nspname;
SELECT r.oid, r.* FROM pg_roles r LEFT JOIN pg_shdescription ON objoid = r.oid;
SELECT t.oid, t.*, relkind, format_type(nullif(t.typbasetype, 0), t.typtypmod)
  FROM pg_type t LEFT JOIN pg_class ON pg_class.oid = t.typrelid LEFT JOIN pg_type e ON e.oid = t.typelem;
SELECT typname FROM pg_type WHERE oid IN (SELECT enumtypid FROM pg_enum);
SELECT * FROM pg_am, pg_tablespace, pg_language;
SELECT * FROM pg_collation, pg_extension LIMIT 1;
SELECT name, default_version FROM pg_available_extensions;
SELECT p.*, pg_get_expr(p.proargdefaults, 0) FROM pg_proc p WHERE p.proname = 'make_interval';

-- Tables, columns, keys and sizes.
SELECT t.oid, t.*, description, pg_get_expr(t.relpartbound, t.oid), pg_get_partkeydef(t.oid)
  FROM pg_class t LEFT JOIN pg_description ON objoid = t.oid AND classoid = 'pg_class'::regclass
  WHERE t.relnamespace = 'public'::regnamespace;
SELECT a.*, pg_get_expr(adbin, adrelid, true), col_description(a.attrelid, a.attnum)
  FROM pg_attribute a LEFT JOIN pg_attrdef ON (adrelid, adnum) = (a.attrelid, a.attnum)
  LEFT JOIN pg_depend ON refobjid = a.attrelid AND deptype = 'i' AND refobjsubid = a.attnum
  WHERE a.attrelid = 'public.orders'::regclass;
SELECT k.*, pg_get_constraintdef(k.oid) FROM pg_constraint k WHERE k.conrelid = 'public.orders'::regclass;
SELECT i.*, pg_get_indexdef(i.indexrelid, 1, true), pg_relation_size(i.indexrelid), pg_stat_get_numscans(i.indexrelid)
  FROM pg_index i WHERE i.indrelid = 'public.orders'::regclass;
SELECT pg_total_relation_size(relid), nullif(n_live_tup, 0) FROM pg_stat_user_tables WHERE relname = 'orders';
SELECT count(*) FROM pg_inherits, pg_trigger, pg_policies, pg_default_acl, pg_matviews, pg_foreign_server;
SELECT column_name, udt_name, is_identity, col_description(format('%I.%I', table_schema, table_name)::regclass, ordinal_position)
  FROM information_schema.columns WHERE table_name = 'orders';
SELECT column_name FROM information_schema.table_constraints
  JOIN information_schema.key_column_usage USING (constraint_schema, constraint_name)
  WHERE constraint_type = 'PRIMARY KEY' AND constraint_name LIKE 'orders%';
SELECT tablename FROM pg_tables
  WHERE tablename = 'orders' AND has_schema_privilege(current_user, schemaname, 'USAGE')
  AND has_table_privilege(current_user, format('%I.%I', schemaname, tablename), 'SELECT')
  AND has_any_column_privilege(current_user, format('%I.%I', schemaname, tablename), 'SELECT');

-- Sampling and previewing data.
SELECT count(*) FROM (SELECT TRUE AS "_" FROM "public"."orders" WHERE 1 <> 1 LIMIT 0) AS probe;
-- Metabase:: userID: 1 queryType: MBQL
SELECT DATE_TRUNC('month', "public"."orders"."ordered_at") AS "month", COUNT(*) FROM "public"."orders" GROUP BY 1 LIMIT 2000;
SELECT o.* FROM sales.orders AS o LIMIT 200;
