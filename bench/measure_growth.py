#!/usr/bin/env python3
"""Prints the CPU time of each template and of each query in range_variations.sql at two data sizes, as a Markdown table.

It needs psycopg 3, and two clusters on which `bin/convoy bench freight load --days 45` has run, with
`--shipments-per-day 100000` and `--shipments-per-day 1000000`. With --lookups it creates the tables of
lookup_tables.sql and times lookup_variations.sql instead.
"""

import argparse
import re
import statistics
from pathlib import Path

import psycopg

BENCH_DIRECTORY = Path(__file__).parent
TEMPLATE_DIRECTORY = BENCH_DIRECTORY / "src/main/resources/dev/convoy/bench/freight/queries"
PARAMETERS = {"day": "2026-12-28", "factor": 1.2, "country": "DE", "region": "north", "customer_id": 300}


def read_queries():
    queries = {path.name[:3]: path.read_text().format(**PARAMETERS) for path in sorted(TEMPLATE_DIRECTORY.iterdir())}
    variations = (BENCH_DIRECTORY / "range_variations.sql").read_text()
    return queries | dict(re.findall(r"\\echo ([^\n]*)\n(.*?);", variations, re.DOTALL))


def read_lookups():
    lookups = (BENCH_DIRECTORY / "lookup_variations.sql").read_text().format(**PARAMETERS)
    return dict(re.findall(r"-- name: (\w+)\n(.*?);", lookups, re.DOTALL))


def measure_cpu_ms(connection, sql):
    connection.execute(sql).fetchall()
    return connection.execute("SELECT cpu_ms FROM convoy.last_query").fetchone()[0]


def connect(connection_string):
    connection = psycopg.connect(connection_string, autocommit=True, prepare_threshold=None)
    connection.execute("SET convoy.enable_cache = off")
    return connection


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("small", help="the connection string of the smaller data")
    parser.add_argument("large", help="the connection string of the larger data")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--lookups", action="store_true", help="time the lookups and their rewrites")
    options = parser.parse_args()
    queries = read_lookups() if options.lookups else read_queries()
    with connect(options.small) as small, connect(options.large) as large:
        if options.lookups:
            for connection in (small, large):
                connection.execute((BENCH_DIRECTORY / "lookup_tables.sql").read_text())
        for sql in queries.values():  # Warms up the JIT compilers with about as many rows each.
            for connection in [small] * 6 + [large]:
                measure_cpu_ms(connection, sql)
        print("| Query | Small | Large | Factor |\n|---|---|---|---|")
        for name, sql in queries.items():
            rounds = [(measure_cpu_ms(small, sql), measure_cpu_ms(large, sql)) for _ in range(options.rounds)]
            small_ms, large_ms = (statistics.median(times) for times in zip(*rounds))
            print(f"| {name} | {small_ms:,.0f} | {large_ms:,.0f} | {large_ms / small_ms:.1f} |")


if __name__ == "__main__":
    main()
