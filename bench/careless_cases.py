"""The tables and cases of measure_careless_use.py."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg

TIMEOUT_SECONDS = 5
WIDE_COLUMN_COUNT = 1500


class Clients:
    """Runs statements, and records how they end."""

    def __init__(self, connection_string):
        self.connection_string = connection_string
        self.outcomes = []
        self.timeout_delays = []

    def connect(self, timeout_seconds=0):
        connection = psycopg.connect(self.connection_string, autocommit=True, prepare_threshold=None)
        connection.execute(f"SET convoy.enable_cache = off; SET statement_timeout = {1000 * timeout_seconds}")
        return connection

    def run_statement(self, connection, statement, timeout_seconds=0):
        """`statement` is SQL text, or a function of the connection. Returns whether it has succeeded."""
        start = time.perf_counter()
        outcome = "ok"
        try:
            statement(connection) if callable(statement) else connection.execute(statement)
        except psycopg.Error as error:
            outcome = error.sqlstate or "disconnected"
        delay = time.perf_counter() - start - timeout_seconds
        # Each statement of a script has a timeout of its own.
        if timeout_seconds and delay > 0 and (outcome == "57014" or ";" not in str(statement)):
            self.timeout_delays.append(delay)
        self.outcomes.append(outcome)
        return outcome == "ok"

    def run_serially(self, statements, timeout_seconds=0):
        """Stops at the first failure."""
        with self.connect(timeout_seconds) as connection:
            all(self.run_statement(connection, statement, timeout_seconds) for statement in statements)

    def run_concurrently(self, statements, timeout_seconds=TIMEOUT_SECONDS):
        with ExitStack() as stack, ThreadPoolExecutor(len(statements)) as executor:
            connections = [stack.enter_context(self.connect(timeout_seconds)) for _ in statements]
            list(executor.map(self.run_statement, connections, statements, [timeout_seconds] * len(statements)))


def join_terms(template, count, separator=", "):
    return separator.join(template.format(n=n, next=n + 1) for n in range(count))


def load_tables(connection):
    connection.execute(
        f"""CREATE TABLE shipments (shipment_id bigint PRIMARY KEY, lane_id integer, customer_id integer, ship_date date,
            cost numeric(12,2), status text, note text) WITH (sort_key = 'ship_date');
        INSERT INTO shipments SELECT g, g % 1000, g * 7919 % 50000, DATE '2026-01-01' + (g / 30000)::int, g * 31 % 100000 / 100.0,
            CASE WHEN g % 10 < 9 THEN 'delivered' ELSE 'open' END, md5(g::text) FROM generate_series(1::bigint, 3000000) g;
        CREATE TABLE writes (id bigint PRIMARY KEY, v int);
        CREATE TABLE wide AS SELECT {join_terms("g * {next} % 9973 AS c{n}", WIDE_COLUMN_COUNT)} FROM generate_series(1, 20000) g"""
    )
    connection.execute("ANALYZE")


def create_burst(client_count, statement):
    return lambda clients: clients.run_concurrently([statement] * client_count)


def create_tables(table_count, query):
    def run_case(clients):
        clients.run_serially(f"CREATE TABLE small_{n} AS {query}" for n in range(table_count))
        clients.run_serially([f"DROP TABLE IF EXISTS {join_terms('small_{n}', table_count)}"])

    return run_case


def create_array_query(element_count):
    array = "{" + join_terms("{n}", element_count, ",") + "}"
    return lambda connection: connection.execute("SELECT count(*) FROM writes WHERE id = ANY(%s::bigint[])", [array])


def create_copy(copy_format, row_count, note_length):
    def copy_rows(connection):
        connection.execute("CREATE TEMPORARY TABLE copied (id bigint, note text)")
        with connection.cursor().copy(f"COPY copied FROM STDIN (FORMAT {copy_format})") as copy:
            copy.set_types(["bigint", "text"])
            for n in range(row_count):
                copy.write_row((n, str(n).ljust(note_length, "x")))

    return copy_rows


def export_slowly(connection):
    with connection.cursor().copy("COPY wide TO STDOUT (FORMAT csv)") as copy:
        for _ in copy:
            time.sleep(0.0005)


def open_cursors(clients):
    clients.run_serially(["BEGIN"] + [f"DECLARE c{n} CURSOR FOR SELECT * FROM shipments; FETCH 10 FROM c{n}" for n in range(60)])


def stop_reading(clients):
    connections = [clients.connect(TIMEOUT_SECONDS) for _ in range(80)]
    for connection in connections:
        connection.pgconn.send_query(b"SELECT * FROM shipments")
    time.sleep(TIMEOUT_SECONDS)
    for connection in connections:
        connection.close()


def disconnect_clients(clients):
    query = "SELECT sum(a.cost * b.cost + a.lane_id % (b.lane_id + 1)) FROM shipments a, shipments b"
    for sql in [f"PREPARE p AS {query}; EXECUTE p", f"CREATE TABLE abandoned AS {query}"]:
        connection = clients.connect()
        connection.pgconn.send_query(sql.encode())
        time.sleep(2)
        with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
            duplicate.shutdown(socket.SHUT_RDWR)
        connection.close()


def open_all_connections(clients):
    with ExitStack() as stack:
        try:
            while True:
                stack.enter_context(clients.connect())
                clients.outcomes.append("ok")
        except psycopg.OperationalError:
            clients.outcomes.append("refused")


def build_indexes(clients):
    clients.run_serially(["CREATE TABLE indexed AS SELECT * FROM shipments WHERE shipment_id <= 1000000"])
    clients.run_concurrently([f"CREATE INDEX indexed_{n} ON indexed (customer_id) INCLUDE (note)" for n in range(20)])
    clients.run_serially(["DROP TABLE indexed"])


def delete_large_table(clients):
    clients.run_serially(
        ["CREATE TABLE large (id int)"]
        + [f"INSERT INTO large SELECT generate_series({n}0000000, {n}9999999)" for n in range(16)]
        + ["DELETE FROM large", "DROP TABLE large"]
    )


def nest_expression(template, depth, innermost):
    return innermost if depth == 0 else template.format(nest_expression(template, depth - 1, innermost))


JOIN = "SELECT count(*), max(a.note || b.note) FROM shipments a JOIN shipments b ON a.note = b.note WHERE a.cost > random()"
TABLE_COPY = "CREATE TEMPORARY TABLE copied AS SELECT * FROM shipments"
STRING_AGGREGATE = "SELECT length(string_agg(note || note, ',')) FROM shipments"
SLOW_PLAN = "EXPLAIN SELECT {} FROM shipments s WHERE ship_date < now()".format(
    join_terms("(SELECT max(cost) FROM shipments t WHERE t.lane_id = s.lane_id + {n})", 250)
)
LOG_READS = "SELECT * FROM convoy.slow_queries;" * 20
CHAINED_CTES = "WITH c0 AS (SELECT cost x FROM shipments), {} SELECT count(*) FROM c20 WHERE x > 5".format(
    join_terms("c{next} AS (SELECT CASE WHEN x > 100 THEN x * 0.9 ELSE x END x FROM c{n})", 20)
)
NESTED_CASES = nest_expression("CASE WHEN ({}) BETWEEN 1 AND 5 THEN 1 ELSE lane_id END", 30, "lane_id")
VALUES_LIST = "VALUES " + join_terms("({n}, 'note {n}', {n}.5)", 200_000)
LONG_NUMERIC = "(repeat('7', 120000) || lane_id)::numeric"

CASES = {
    "normal": lambda _: time.sleep(10),
    "small_tables": create_tables(700, "SELECT g id, repeat(md5(g::text), 8) note FROM generate_series(1, 3500) g"),
    "cursors": open_cursors,
    "unread_results": stop_reading,
    "joins": create_burst(200, JOIN),
    "chained_ctes": create_burst(4, CHAINED_CTES),
    "nested_cases": create_burst(4, f"SELECT count(*) FROM shipments WHERE {NESTED_CASES} > 5"),
    "serial_arrays": lambda clients: clients.run_serially([create_array_query(100_000)] * 450),
    "slow_patterns": create_burst(4, "SELECT count(*) FROM shipments WHERE repeat(note || ' ', 15) ~* '.*a.*b.*damaged.*'"),
    "capturing_patterns": create_burst(4, "SELECT count(*) FROM shipments WHERE note ~ '^(.*)(.*)(.*)(.*)(.*)(.*)z$'"),
    "unnest": create_burst(1, "SELECT count(*) FROM unnest(string_to_array(repeat('a,', 50000000), ','))"),
    "wide_values": create_burst(3, "SELECT max(md5(repeat(note, 30000))) FROM shipments"),
    "window_strings": create_burst(
        1, "SELECT max(length(s)) FROM (SELECT string_agg(note, ',') OVER (ORDER BY note) s FROM shipments WHERE shipment_id <= 90000) t"
    ),
    "wide_value_sort": create_burst(1, "SELECT repeat(note, 30000) s FROM shipments WHERE shipment_id <= 600 ORDER BY 1 OFFSET 599"),
    "wide_row_sorts": create_burst(10, "SELECT * FROM wide ORDER BY c7, c8 OFFSET 19999"),
    "disconnections": disconnect_clients,
    "all_connections": open_all_connections,
    "prepared_statements": lambda clients: clients.run_serially(
        f"PREPARE p{n} AS SELECT * FROM writes WHERE id IN ({join_terms('{n}', 1000)})" for n in range(9000)
    ),
    "large_arrays": create_burst(60, create_array_query(500_000)),
    "in_lists": create_burst(40, f"SELECT count(*) FROM shipments WHERE customer_id IN ({join_terms('{n}', 100_000)})"),
    "long_cases": create_burst(8, f"SELECT max(CASE customer_id {join_terms('WHEN {n} THEN {n}', 20_000, ' ')} END) FROM shipments"),
    "long_concatenations": create_burst(40, f"SELECT max(md5({join_terms('note', 300, ' || ')})) FROM shipments"),
    "long_filters": create_burst(8, f"SELECT count(*) FROM shipments WHERE {join_terms('note <> {n}::text', 20_000, ' AND ')}"),
    "values_lists": create_burst(8, f"SELECT count(*), max(b) FROM ({VALUES_LIST}) v (a, b, c) JOIN shipments ON shipment_id = a"),
    "values_inserts": create_burst(8, f"CREATE TEMPORARY TABLE listed AS {VALUES_LIST}"),
    "large_messages": create_burst(40, f"SELECT length('{'x' * 20_000_000}')"),
    "numeric_products": create_burst(4, f"SELECT max(length(({LONG_NUMERIC} * cost)::text)) FROM shipments"),
    "numeric_roots": create_burst(4, f"SELECT max(sqrt({LONG_NUMERIC})) FROM shipments"),
    "percentiles": create_burst(
        3, f"SELECT percentile_cont(ARRAY[{join_terms('0.{n:04}', 10_000)}]) WITHIN GROUP (ORDER BY cost) FROM shipments GROUP BY lane_id"
    ),
    "string_aggregates": create_burst(9, STRING_AGGREGATE),
    "binary_copies": lambda clients: clients.run_concurrently([create_copy("binary", 30_000, 100)] * 60, 0),
    "wide_copies": lambda clients: clients.run_concurrently([create_copy("text", 2, 30_000_000)] * 20, 0),
    "table_copies": create_burst(20, TABLE_COPY),
    "index_builds": build_indexes,
    "returning": create_burst(
        25, "CREATE TEMPORARY TABLE copied (id bigint, note text); INSERT INTO copied SELECT shipment_id, note FROM shipments RETURNING *"
    ),
    "wide_row_exports": lambda clients: clients.run_concurrently([export_slowly] * 100, 20),
    "wide_row_copies": lambda clients: clients.run_concurrently(
        ["CREATE TEMPORARY TABLE copied WITH (shard_key = 'c5') AS SELECT * FROM wide"] * 40, 20
    ),
    "wide_row_joins": create_burst(12, "SELECT * FROM wide a JOIN (SELECT c1 FROM wide) b ON a.c2 = b.c1 OFFSET 1000000"),
    "slow_plans": lambda clients: clients.run_concurrently([SLOW_PLAN] * 20, 30),
    "log_readers": create_burst(50, LOG_READS),
    "plans_and_log_readers": lambda clients: clients.run_concurrently([SLOW_PLAN] * 20 + [LOG_READS] * 50),
    "all_budgets": lambda clients: clients.run_concurrently([JOIN, TABLE_COPY, STRING_AGGREGATE] * 10, 30),
    "endless_recursion": create_burst(8, "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) SELECT count(*) FROM r"),
    "numeric_logarithms": create_burst(4, f"SELECT max(ln({LONG_NUMERIC})) FROM shipments"),
    "large_delete": delete_large_table,
    "long_transaction": lambda clients: clients.run_serially(
        ["BEGIN", "CREATE TEMPORARY TABLE appended (id int, v int)"]
        + ["INSERT INTO appended SELECT g, g % 7 FROM generate_series(1, 5000) g"] * 8500
        + ["COMMIT"]
    ),
    "many_tables": create_tables(8500, "SELECT g id, g % 7 v FROM generate_series(1, 5000) g"),
}
