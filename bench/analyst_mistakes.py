"""More cases of measure_careless_use.py: mistakes in recursions, aggregates, joins and client programs."""

import time
from contextlib import ExitStack

from careless_cases import create_burst, join_terms, nest_expression


def create_recursion(client_count, columns, body, query="SELECT count(*) FROM r"):
    return create_burst(client_count, f"WITH RECURSIVE r ({columns}) AS ({body}) {query}")


def create_script(*statements, cleanup):
    def run_case(clients):
        clients.run_serially(statements, 20)
        clients.run_serially([cleanup])

    return run_case


def repeat_statement(count, template):
    return lambda clients: clients.run_serially((template.format(n=n) for n in range(count)), 5)


def create_batch(statement, row_count, note_length):
    def execute_batch(connection):
        connection.execute("CREATE TEMPORARY TABLE batched (id bigint PRIMARY KEY, note text)")
        connection.cursor().executemany(statement, ((n, str(n).ljust(note_length, "x")) for n in range(row_count)))

    return execute_batch


def keep_sessions(session_count, statement):
    """Each session runs `statement` and stays connected, as a notebook does."""

    def run_case(clients):
        with ExitStack() as stack:
            for _ in range(session_count):
                clients.run_statement(stack.enter_context(clients.connect(5)), statement, 5)
            time.sleep(2)

    return run_case


def use_table(definition, client_count, statement):
    """`definition` creates the table `scratch`."""

    def run_case(clients):
        clients.run_serially(["DROP TABLE IF EXISTS scratch", definition])
        clients.run_concurrently([statement] * client_count)
        clients.run_serially(["DROP TABLE scratch"])

    return run_case


def create_objects(kind, count, definition):
    def run_case(clients):
        clients.run_serially((f"CREATE {kind} {kind}_{n} {definition}" for n in range(count)), 20)
        time.sleep(5)
        clients.run_serially([f"DROP {kind} IF EXISTS {join_terms(kind + '_{n}', count)}"])

    return run_case


def export_wide_table(connection):
    with connection.cursor().copy("COPY wide TO STDOUT (FORMAT csv)") as copy:
        while copy.read():
            time.sleep(0.0005)


NOTE_LIST = "(SELECT string_agg(note, ',') FROM shipments WHERE shipment_id < 600000)"
LANE_WALK = "FROM r JOIN shipments s ON s.lane_id = r.id % 1000"
CUBE_COLUMNS = "lane_id, customer_id, ship_date, cost, status, note, " + join_terms("lane_id % {next}", 6)

CASES = {
    "recursion_without_end": create_recursion(8, "n", "SELECT 1::bigint UNION ALL SELECT n + 1 FROM r"),
    "recursion_sorted": create_recursion(8, "n", "SELECT 1::bigint UNION ALL SELECT n + 1 FROM r", "SELECT * FROM r ORDER BY n DESC"),
    "recursion_read_twice": create_recursion(
        8, "n, s", "SELECT 1, 'a' UNION ALL SELECT n + 1, s FROM r", "SELECT * FROM r a JOIN r b USING (n)"
    ),
    "recursion_doubling_text": create_recursion(4, "s", "SELECT 'ab' UNION ALL SELECT s || s FROM r", "SELECT max(length(s)) FROM r"),
    "recursion_doubling_array": create_recursion(
        4, "a", "SELECT ARRAY[1000] UNION ALL SELECT a || a FROM r", "SELECT max(cardinality(a)) FROM r"
    ),
    "recursion_squaring": create_recursion(4, "n", "SELECT 1.01 UNION SELECT n * n FROM r"),
    "recursion_array_paths": create_recursion(
        4,
        "id, path",
        f"SELECT 1, ARRAY[1] UNION ALL SELECT s.customer_id, path || s.customer_id {LANE_WALK} WHERE s.customer_id <> ALL (path)",
    ),
    "recursion_text_paths": create_recursion(
        6,
        "id, path",
        "SELECT lane_id, note FROM shipments WHERE shipment_id <= 4000 UNION ALL SELECT id, path || '>' || path FROM r",
        "SELECT max(length(path)) FROM r",
    ),
    "recursion_over_table": create_recursion(
        30, "id, s", "SELECT 1::bigint, '' UNION ALL SELECT s.shipment_id + 1, s.note FROM r JOIN shipments s ON s.shipment_id = r.id"
    ),
    "recursion_per_row": create_burst(
        4,
        """SELECT max((WITH RECURSIVE r (n) AS (SELECT shipment_id UNION SELECT n - 1 FROM r WHERE n > 0) SELECT count(*) FROM r))
        FROM shipments""",
    ),
    "recursion_into_table": create_burst(
        8, "CREATE TEMPORARY TABLE days AS WITH RECURSIVE r (n, s) AS (SELECT 1, 'a' UNION ALL SELECT n + 1, s FROM r) SELECT * FROM r"
    ),
    "recursion_burst": create_recursion(200, "n", "SELECT 1 UNION ALL SELECT n FROM r"),
    "cached_folded_text": repeat_statement(120, "SELECT count(*) FROM shipments WHERE note > repeat('x', 15000000) || {n}"),
    "cached_folded_arrays": repeat_statement(
        100, "EXPLAIN SELECT count(*) FROM shipments WHERE note = ANY (string_to_array(repeat('{n},', 400000), ','))"
    ),
    "cube": create_burst(4, f"SELECT count(*), count(DISTINCT note) FROM shipments GROUP BY CUBE ({CUBE_COLUMNS}) ORDER BY 1 LIMIT 1"),
    "distinct_per_column": create_burst(4, f"SELECT {join_terms('count(DISTINCT c{n})', 1500)} FROM wide"),
    "median_per_column": create_burst(4, f"SELECT {join_terms('percentile_cont(0.5) WITHIN GROUP (ORDER BY c{n})', 1500)} FROM wide"),
    "pivot": create_burst(
        8, f"SELECT {join_terms('avg(cost) FILTER (WHERE lane_id = {n})', 1000)} FROM shipments GROUP BY note OFFSET 3000000"
    ),
    "window_arrays": create_burst(
        4, "SELECT max(cardinality(a)) FROM (SELECT array_agg(shipment_id) OVER (PARTITION BY status) a FROM shipments) t"
    ),
    "window_running_arrays": create_burst(
        4, "SELECT max(cardinality(a)) FROM (SELECT array_agg(note) OVER (PARTITION BY ship_date ORDER BY note) a FROM shipments) t"
    ),
    "window_exclusions": create_burst(
        4,
        """SELECT max(s) FROM (SELECT stddev(cost) OVER (ORDER BY lane_id ROWS BETWEEN 100000 PRECEDING AND 100000 FOLLOWING EXCLUDE TIES) s
        FROM shipments WHERE shipment_id < 400000) t""",
    ),
    "many_lags": create_burst(
        4,
        f"SELECT {join_terms('lag(note, {n}) OVER w', 1000)} FROM shipments WINDOW w AS (PARTITION BY ship_date ORDER BY cost) OFFSET 3000000",
    ),
    "list_on_each_row": create_burst(
        4,
        "SELECT note, (SELECT string_agg(note, ',') FROM shipments WHERE shipment_id < 100000) FROM shipments ORDER BY 1, 2 OFFSET 3000000",
    ),
    "list_joined_back": create_burst(
        4,
        """SELECT max(strpos(notes, note)) FROM shipments JOIN (SELECT ship_date, string_agg(note, ',') notes FROM shipments
        WHERE shipment_id < 300000 GROUP BY 1) t USING (ship_date)""",
    ),
    "array_joined_back": create_burst(
        4,
        """SELECT count(*) FROM shipments s WHERE customer_id = ANY (ARRAY(SELECT customer_id FROM shipments t WHERE t.ship_date = s.ship_date - 1))""",
    ),
    "array_overlap": create_burst(
        4,
        """SELECT ARRAY(SELECT note FROM shipments WHERE shipment_id < 200000) && ARRAY(SELECT note FROM shipments WHERE shipment_id > 2800000)""",
    ),
    "array_beside_elements": create_burst(
        4, "SELECT a, unnest(a) FROM (SELECT array_agg(note) a FROM shipments WHERE shipment_id < 100000) t ORDER BY 2 OFFSET 100000"
    ),
    "prefix_join": create_burst(
        4, "SELECT count(*) FROM shipments a WHERE EXISTS (SELECT FROM shipments b WHERE a.note LIKE b.note || '_%')"
    ),
    "nearest_join": create_burst(
        4,
        "SELECT max((SELECT b.note FROM shipments b WHERE b.status = a.status ORDER BY abs(b.cost::float8 - a.cost::float8) LIMIT 1)) FROM shipments a",
    ),
    "range_self_join": create_burst(
        8, "SELECT max((SELECT count(DISTINCT b.note) FROM shipments b WHERE b.status = a.status AND b.cost < a.cost)) FROM shipments a"
    ),
    "range_lists": create_burst(
        4,
        """SELECT max(length((SELECT string_agg(b.note, ',') FROM shipments b WHERE b.status = a.status AND b.shipment_id < a.shipment_id)))
        FROM shipments a WHERE shipment_id < 100000""",
    ),
    "calendar_in_seconds": create_burst(
        4, "SELECT count(DISTINCT t) FROM shipments, generate_series(ship_date::timestamp, '9999-12-31', '1 second') t"
    ),
    "large_limit": create_burst(20, "SELECT count(note) FROM (SELECT * FROM shipments ORDER BY status FETCH FIRST 1 ROW WITH TIES) t"),
    "wide_padding": create_burst(4, "SELECT max(lpad(note, shipment_id::int * 100)) FROM shipments"),
    "quadratic_replace": create_burst(
        4,
        "SELECT length(replace(s, ',', s)), length(regexp_replace(s, ',', s, 'g')) FROM (SELECT string_agg(note, ',') s FROM shipments WHERE shipment_id < 5000) t",
    ),
    "large_powers": create_burst(4, "SELECT max(power(1 + cost / 1000, customer_id)), max(factorial(customer_id % 30000)) FROM shipments"),
    "forwarded_joins": create_burst(
        60,
        """SET convoy.forwarding_node_count = 2;
        SELECT count(*), max(a.note || b.note) FROM shipments a JOIN shipments b ON a.note = b.note WHERE a.cost > random()""",
    ),
    "doubling_ctes": create_burst(
        4,
        "WITH c0 AS (SELECT cost FROM shipments), {} SELECT count(*) FROM c13".format(
            join_terms("c{next} AS NOT MATERIALIZED (SELECT * FROM c{n} UNION ALL SELECT * FROM c{n})", 13)
        ),
    ),
    "long_union": create_burst(
        6, join_terms("SELECT {n}, count(DISTINCT note) FROM shipments WHERE customer_id = {n}", 5000, " UNION ALL ")
    ),
    "long_case": create_burst(6, f"SELECT max(CASE customer_id {join_terms('WHEN {n} THEN note || {n}', 50_000, ' ')} END) FROM shipments"),
    "row_in_lists": create_burst(
        6, f"SELECT count(*) FROM shipments WHERE (lane_id, customer_id) IN ({join_terms('({n}, {next})', 100_000)})"
    ),
    "long_scripts": create_burst(10, "SELECT 1;" * 10_000),
    "upsert_batches": lambda clients: clients.run_concurrently(
        [create_batch("INSERT INTO batched VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET note = excluded.note", 300, 100_000)] * 20, 0
    ),
    "insert_batches": lambda clients: clients.run_concurrently([create_batch("INSERT INTO batched VALUES (%s, %s)", 3000, 30_000)] * 20, 0),
    "repeated_self_append": create_script(
        "CREATE TABLE appended AS SELECT g id, md5(g::text) note FROM generate_series(1, 100) g",
        *["UPDATE appended SET note = note || note"] * 18,
        cleanup="DROP TABLE appended",
    ),
    "catalog_cross_join": create_burst(10, "SELECT * FROM information_schema.columns a, information_schema.columns b, pg_class ORDER BY 4"),
    "added_wide_default": create_script(
        "CREATE TABLE widened AS SELECT g id FROM generate_series(1, 2000) g",
        f"ALTER TABLE widened ADD COLUMN note text DEFAULT '{'x' * 1_000_000}'",
        "DELETE FROM widened WHERE id % 2 = 0",
        cleanup="DROP TABLE widened",
    ),
    "added_default_below_limit": create_script(
        "CREATE TABLE widened AS SELECT g id FROM generate_series(1, 3000000) g",
        f"ALTER TABLE widened ADD COLUMN note text DEFAULT '{'x' * 4000}'",
        "DELETE FROM widened WHERE id % 2 = 0",
        "VACUUM ANALYZE widened",
        "CREATE INDEX ON widened (note) INCLUDE (id)",
        cleanup="DROP TABLE widened",
    ),
    "idle_after_wide_result": keep_sessions(150, "SELECT string_agg(note, ',') FROM shipments WHERE shipment_id < 300000"),
    "idle_after_long_statement": keep_sessions(150, f"SELECT length('{'x' * 8_000_000}')"),
    "idle_in_transaction": keep_sessions(
        300, "BEGIN; CREATE TEMPORARY TABLE draft AS SELECT g, repeat(md5(g::text), 40) FROM generate_series(1, 3500) g"
    ),
    "small_cursors": keep_sessions(
        100, "BEGIN;" + join_terms("DECLARE c{n} CURSOR FOR SELECT * FROM shipments WHERE ship_date = '2026-02-01'; FETCH c{n}", 8, ";")
    ),
    "savepoint_per_row": create_burst(
        4,
        "BEGIN; CREATE TEMPORARY TABLE saved (id int PRIMARY KEY);" + join_terms("SAVEPOINT s; INSERT INTO saved VALUES ({n})", 3000, ";"),
    ),
    "table_previews": create_burst(300, "SELECT * FROM wide LIMIT 200"),
    "wide_scans": create_burst(200, "SELECT * FROM wide OFFSET 19999"),
    "wide_top_rows": create_burst(200, "SELECT * FROM wide ORDER BY c3 LIMIT 10"),
    "schema_browsers": create_burst(
        300, "SELECT count(*) FROM information_schema.columns c JOIN pg_attribute a ON a.attname = c.column_name;" * 5
    ),
    "concurrent_analyze": create_burst(60, "ANALYZE"),
    "concurrent_vacuum": create_burst(60, "VACUUM FULL"),
    "contended_updates": use_table(
        "CREATE TABLE scratch AS SELECT * FROM shipments WHERE shipment_id < 300000", 100, "UPDATE scratch SET cost = cost + 1"
    ),
    "update_without_join_condition": use_table(
        "CREATE TABLE scratch AS SELECT * FROM shipments WHERE shipment_id < 300000", 3, "UPDATE scratch SET note = s.note FROM shipments s"
    ),
    "document_scans": use_table(
        "CREATE TABLE scratch AS SELECT g id, repeat(md5((g % 4)::text), 10000) note FROM generate_series(1, 2000) g",
        100,
        "SELECT id, upper(note) FROM scratch ORDER BY 2, 1 LIMIT 50",
    ),
    "concatenated_columns": create_burst(40, f"SELECT max(md5({join_terms('note', 300, ' || ')})) FROM shipments"),
    "many_text_expressions": create_burst(10, f"SELECT {join_terms('max(rpad(note, 200 + {n}))', 1000)} FROM shipments"),
    "many_numeric_expressions": create_burst(150, f"SELECT {join_terms('sum(cost * {next} / (lane_id + {next}))', 1000)} FROM shipments"),
    "many_folded_constants": create_burst(4, "SELECT " + join_terms("note = repeat('{n}', 1000000)", 1000) + " FROM shipments LIMIT 1"),
    "recursion_quoting": create_recursion(4, "s", "SELECT 'a b' UNION ALL SELECT ROW(s, 1)::text FROM r", "SELECT max(length(s)) FROM r"),
    "recursion_many_columns": create_burst(
        20, "WITH RECURSIVE r AS (SELECT * FROM wide UNION ALL SELECT w.* FROM r JOIN wide w ON w.c0 = r.c1) SELECT * FROM r OFFSET 1e9"
    ),
    "cached_extracts": create_burst(
        20,
        "SET convoy.enable_cache = on;"
        + join_terms("SELECT note, sum(cost) FROM shipments WHERE ship_date < DATE '2026-01-05' + {n} GROUP BY 1 OFFSET 1e7", 3, ";"),
    ),
    "wide_primary_keys": create_script(
        "CREATE TABLE keyed (id text PRIMARY KEY)",
        *(f"INSERT INTO keyed SELECT repeat(md5(g || '-{n}'), 100000) FROM generate_series(1, 16) g" for n in range(12)),
        cleanup="DROP TABLE keyed",
    ),
    "many_wide_tables": create_objects("TABLE", 100, "(LIKE wide)"),
    "wide_table_samples": create_objects("TABLE", 240, "AS SELECT * FROM wide LIMIT 600"),
    "views_of_pasted_lists": create_objects(
        "VIEW", 200, f"AS SELECT * FROM shipments WHERE note = ANY ('{{{join_terms('{n:032}', 100_000, ',')}}}')"
    ),
    "list_cast_to_integer": create_burst(40, f"SELECT count(*) FROM shipments WHERE lane_id IN ({NOTE_LIST}::int)"),
    "range_join_arrays": create_burst(
        4,
        """SELECT max(cardinality(ARRAY(SELECT shipment_id FROM shipments WHERE shipment_id < g * 100 AND shipment_id < 400000)))
        FROM generate_series(1, 4000) g""",
    ),
    "running_customer_lists": create_burst(
        4,
        """SELECT max(cardinality((SELECT array_agg(customer_id) FROM shipments b WHERE b.shipment_id <= a.shipment_id)))
        FROM shipments a WHERE shipment_id < 30000""",
    ),
    "scenario_formulas": create_burst(
        30,
        f"SELECT {join_terms('sum(((cost::float8 + {n}) * lane_id - customer_id) * (lane_id + {n}) + (customer_id - {n}) * 0.5::float8)', 1000)} FROM shipments",
    ),
    "nested_cleaning": create_burst(
        60, f"SELECT max({nest_expression('replace({}, chr(10), chr(32))', 60, 'repeat(note, 30)')}) FROM shipments"
    ),
    "wide_row_hashes": create_burst(60, "SELECT max(md5(w::text)) FROM wide w"),
    "wide_text_casts": create_burst(60, f"SELECT max(md5(concat_ws(',', {join_terms('upper(lpad(c{n}::text, 20))', 1500)}))) FROM wide"),
    "wide_exports": create_burst(100, export_wide_table),
    "wide_table_differences": create_burst(30, "SELECT count(*) FROM (SELECT * FROM wide EXCEPT SELECT * FROM wide WHERE c1 > 5) t"),
    "many_window_lists": create_burst(
        4, f"SELECT {join_terms('string_agg(note, chr({next})) OVER (PARTITION BY ship_date)', 200)} FROM shipments OFFSET 1e9"
    ),
    "many_window_orders": create_burst(10, f"SELECT {join_terms('rank() OVER (ORDER BY c{n})', 150)}, * FROM wide OFFSET 1e9"),
    "many_left_joins": create_burst(
        20,
        f"SELECT * FROM wide {join_terms('LEFT JOIN shipments s{n} ON s{n}.lane_id = c{n} AND s{n}.shipment_id < 2000', 20, ' ')} OFFSET 1e9",
    ),
    "wide_table_copies": create_burst(80, "CREATE TEMPORARY TABLE copied WITH (shard_key = 'c5') AS SELECT * FROM wide"),
    "wide_cursors": keep_sessions(100, "BEGIN; DECLARE c CURSOR FOR SELECT * FROM wide LIMIT 300; FETCH 50 FROM c"),
    "wide_self_joins": create_burst(100, "SELECT a.* FROM wide a JOIN wide b ON a.c1 = b.c2 ORDER BY b.c3 OFFSET 1e9"),
    "sparse_wide_inserts": use_table("CREATE TABLE scratch (LIKE wide)", 30, "INSERT INTO scratch (c0) SELECT generate_series(1, 200000)"),
    "pasted_statements": create_burst(300, f"SELECT count(*) FROM shipments WHERE {join_terms('(lane_id={n} AND cost>{n})', 900, ' OR ')}"),
    "many_report_views": create_objects("VIEW", 600, f"AS SELECT * FROM shipments WHERE customer_id IN ({join_terms('{n}', 2000)})"),
    "distinct_query_shapes": repeat_statement(
        300,
        """SELECT count(*) AS c{n} FROM shipments s{n} WHERE ship_date = '2026-03-01' AND cost > (SELECT avg(cost) AS a{n} FROM shipments t
        WHERE t.lane_id = s{n}.lane_id AND t.ship_date = '2026-02-01' AND note <> repeat('x', 1000000))""",
    ),
    "recursion_with_window": create_recursion(
        6,
        "id, total",
        f"SELECT 1, 0::numeric UNION ALL SELECT s.customer_id, sum(total + cost) OVER (ORDER BY note) {LANE_WALK}",
        "SELECT max(total) FROM r",
    ),
    "recursion_distinct_paths": create_recursion(10, "id, path", "SELECT 1, ARRAY[1] UNION SELECT id + 1, path || id FROM r"),
    "recursion_in_cursors": keep_sessions(
        30,
        "BEGIN; DECLARE c CURSOR FOR WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r, generate_series(1, 2)) TABLE r; FETCH c",
    ),
    "recursion_in_delete": use_table(
        "CREATE TABLE scratch AS SELECT generate_series(1, 100000) id",
        8,
        "DELETE FROM scratch WHERE 0 IN (WITH RECURSIVE r (n) AS (SELECT id UNION ALL SELECT n + 1 FROM r) SELECT n FROM r)",
    ),
    "unpivot": create_burst(30, f"SELECT k, avg(v) FROM wide, LATERAL (VALUES {join_terms('({n}, c{n})', 1500)}) u (k, v) GROUP BY k"),
    "row_arrays": create_burst(60, f"SELECT count(DISTINCT ARRAY[{join_terms('c{n}', 1500)}]) FROM wide"),
    "array_chain": create_burst(40, f"SELECT max(cardinality({join_terms('ARRAY[customer_id + {n}]', 200, ' || ')})) FROM shipments"),
    "case_per_column": create_burst(
        60, f"SELECT {join_terms('max(CASE WHEN lane_id <> {n} THEN note ELSE status END)', 1500)} FROM shipments"
    ),
    "correlation_matrix": create_burst(30, f"SELECT {join_terms('corr(c{n}, c{next})', 1499)} FROM wide GROUP BY c0 OFFSET 1e9"),
    "natural_self_join": create_burst(20, "SELECT count(*) FROM wide a NATURAL FULL JOIN wide b"),
    "union_of_wide_tables": create_burst(20, join_terms("SELECT * FROM wide WHERE c1 > {n}", 60, " UNION ALL ") + " OFFSET 1e9"),
    "nullable_not_in": create_burst(
        8,
        "SELECT count(*) FROM shipments WHERE (nullif(lane_id, 1), note) NOT IN (SELECT customer_id, nullif(status, 'open') FROM shipments)",
    ),
    "sliding_lists": create_burst(
        20,
        "SELECT max(length(s)) FROM (SELECT string_agg(note, ',') OVER (PARTITION BY lane_id ORDER BY cost ROWS 2000 PRECEDING) s FROM shipments) t",
    ),
    "running_medians": create_burst(
        8,
        """SELECT max((SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY cost) + length(mode() WITHIN GROUP (ORDER BY note))
        FROM shipments b WHERE b.shipment_id < a.shipment_id)) FROM shipments a WHERE shipment_id < 300000""",
    ),
    "rollup_lists": create_burst(
        10, "SELECT length(string_agg(DISTINCT note, ',')) FROM shipments GROUP BY ROLLUP (status, ship_date, lane_id) OFFSET 1e9"
    ),
    "merge_without_key": use_table(
        "CREATE TABLE scratch AS SELECT * FROM shipments WHERE shipment_id < 100000",
        10,
        "MERGE INTO scratch t USING shipments s ON s.status = t.status WHEN MATCHED THEN UPDATE SET note = s.note",
    ),
    "contended_reloads": use_table(
        "CREATE TABLE scratch (LIKE shipments)", 60, "TRUNCATE scratch; INSERT INTO scratch SELECT * FROM shipments WHERE lane_id < 100"
    ),
    "replicated_copies": create_burst(
        20, "CREATE TEMPORARY TABLE copied WITH (distribution = 'replicated') AS SELECT * FROM wide LIMIT 2000"
    ),
}
