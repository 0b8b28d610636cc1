#!/usr/bin/env python3
"""Runs joins, aggregates and a window on uniform and skewed keys, with true and false statistics, and prints a Markdown table.

It needs psycopg 3 and an idle cluster, such as `bin/convoy cluster start --nodes 12 --shards 12 --cores 1`.
A cell is the median time in milliseconds, and the median CPU time of the busiest node divided by the mean of all nodes.
"""

import argparse
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

KEY_COLUMNS = ["uniform", "skewed_40", "skewed_90", "null_90"]
# Hides the frequent values and the NULLs, and keeps the distinct counts.
FALSE_DISTINCT_COUNT = 10**9
MATCH = "FROM skew_labels l WHERE l.k = e.{key}"
QUERIES = {
    "inner": "SELECT count(*), sum(e.v * l.v) FROM skew_events e JOIN skew_labels l ON l.k = e.{key} AND l.v <> e.v",
    "left": "SELECT count(l.v), sum(e.v * l.v) FROM skew_events e LEFT JOIN skew_labels l ON l.k = e.{key} AND l.v <> e.v",
    "right": "SELECT count(*), sum(e.v * l.v) FROM skew_events e RIGHT JOIN skew_labels l ON l.k = e.{key}",
    "full": "SELECT count(*), sum(e.v * l.v) FROM skew_events e FULL JOIN skew_labels l ON l.k = e.{key}",
    "semi": f"SELECT count(*) FROM skew_events e WHERE EXISTS (SELECT {MATCH} AND l.v + e.v > 1000)",
    "anti": f"SELECT count(*) FROM skew_events e WHERE NOT EXISTS (SELECT {MATCH} AND l.v + e.v > 1000)",
    "mark": f"SELECT count(*) FROM skew_events e WHERE v < 5 OR v IN (SELECT l.v {MATCH})",
    "single": f"SELECT sum(v * (SELECT l.v {MATCH})) FROM skew_events e",
    "aggregate": "SELECT max(total) FROM (SELECT sum(v) AS total FROM skew_events GROUP BY {key}) t",
    "distinct": "SELECT max(n) FROM (SELECT count(DISTINCT v) AS n FROM skew_events GROUP BY {key}) t",
    "rank": "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY {key} ORDER BY v) AS r FROM skew_events) t",
}


def load_tables(connection_string, row_count, shard_key):
    key_count = row_count // 4
    key = f"n * 7919 % {key_count}"
    chunk_row_count = 500_000

    def insert_events(first):
        with psycopg.connect(connection_string, autocommit=True) as connection:
            connection.execute(
                f"""INSERT INTO skew_events SELECT n, {key}, CASE WHEN n % 101 < 40 THEN 1 ELSE {key} END,
                    CASE WHEN n % 101 < 91 THEN 1 ELSE {key} END, CASE WHEN n % 101 >= 91 THEN {key} END, n * 31 % 997
                    FROM generate_series({first}::bigint, {min(row_count, first + chunk_row_count) - 1}) n"""
            )

    with psycopg.connect(connection_string, autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS skew_events, skew_labels")
        columns = ", ".join(f"{column} integer" for column in KEY_COLUMNS)
        connection.execute(f"CREATE TABLE skew_events (id bigint, {columns}, v integer) WITH (shard_key = '{shard_key}')")
        connection.execute("CREATE TABLE skew_labels (id bigint PRIMARY KEY, k integer, v integer)")
        connection.execute(f"INSERT INTO skew_labels SELECT n + 1, n, n % 991 FROM generate_series(0, {key_count - 1}) n")
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(insert_events, range(0, row_count, chunk_row_count)))
        connection.execute("ANALYZE skew_events; ANALYZE skew_labels")


def run_query(connection, sql, has_true_statistics, node_count):
    """Returns the answer, the milliseconds and the load of the busiest node."""
    connection.execute(f"SET convoy.false_distinct_count = {0 if has_true_statistics else FALSE_DISTINCT_COUNT}")
    start = time.perf_counter()
    answer = connection.execute(sql).fetchone()
    milliseconds = (time.perf_counter() - start) * 1000
    total, busiest = connection.execute("SELECT cpu_ms, max_node_cpu_ms FROM convoy.last_query").fetchone()
    return answer, milliseconds, busiest * node_count / total


def measure_query(connection, template, node_count, round_count):
    """Returns one cell for each key column with true statistics, then for each skewed one with false statistics."""
    cases = [(key, True) for key in KEY_COLUMNS] + [(key, False) for key in KEY_COLUMNS[1:]]
    runs = {case: [] for case in cases}
    for _ in range(round_count + 1):
        for key, has_true_statistics in cases:
            runs[key, has_true_statistics].append(run_query(connection, template.format(key=key), has_true_statistics, node_count))
    for key in KEY_COLUMNS[1:]:
        answers = {answer for answer, _, _ in runs[key, True] + runs[key, False]}
        if len(answers) > 1:
            raise SystemExit(f"the plans return different answers, {answers}, for: {template.format(key=key)}")
    # The first round warms up the JIT compiler.
    return [
        f"{statistics.median(run[1] for run in runs[case][1:]):.0f} / {statistics.median(run[2] for run in runs[case][1:]):.2f}"
        for case in cases
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connection", default="host=127.0.0.1 port=5544 user=convoy dbname=convoy")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--rows", type=int, default=12_000_000)
    parser.add_argument("--shard-key", default="id", choices=["id"] + KEY_COLUMNS)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--no-load", action="store_true", help="Use the tables of an earlier run.")
    parser.add_argument("queries", nargs="*", default=list(QUERIES))
    options = parser.parse_args()
    if not options.no_load:
        load_tables(options.connection, options.rows, options.shard_key)
    headers = ["Query"] + KEY_COLUMNS + [f"{key}, false statistics" for key in KEY_COLUMNS[1:]]
    print(f"| {' | '.join(headers)} |\n{'|---' * len(headers)}|")
    with psycopg.connect(options.connection, autocommit=True, prepare_threshold=None) as connection:
        connection.execute("SET convoy.enable_cache = off")
        for name in options.queries:
            cells = measure_query(connection, QUERIES[name], options.nodes, options.rounds)
            print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
