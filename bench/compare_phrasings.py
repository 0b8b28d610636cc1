#!/usr/bin/env python3
"""Times each freight template as written and in the phrasings of analysts, on a cluster that holds the freight data.

Requires the package psycopg. Prints each phrasing's time relative to the template's, with the cache off, and compares
the answers. No driver may be writing.
"""

import argparse
import datetime
import re
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

import psycopg

FREIGHT_DIRECTORY = Path(__file__).resolve().parent / "src/main/resources/dev/convoy/bench/freight"
PARAMETERS = {"day": datetime.date(2026, 12, 28), "factor": "1.2", "country": "DE", "region": "north", "customer_id": 300}
VIEWS = {
    "all_shipments": "SELECT * FROM shipments",
    "dated_shipments": "SELECT shipment_id, lane_id, carrier_id, customer_id, shipped_at::date AS ship_date, shipped_at,"
    " promised_at, delivered_at, service_level, cost, tracking_code FROM shipments",
    "routed_shipments": "SELECT s.*, l.origin AS lane_origin FROM shipments s LEFT JOIN lanes l ON l.lane_id = s.lane_id",
}
# The only phrasing that changes the answers.
UNCHECKED_PHRASING = "not_null"


def use_intervals(sql: str) -> str:
    return re.sub(r"(ship_date|\{day\}') - (\d+)", r"\1 - INTERVAL '\2 days'", sql)


def use_cast(sql: str) -> str:
    sql = re.sub(r"s\.shipped_at >= TIMESTAMP .*", "s.ship_date = DATE '{day}'", sql)
    return sql.replace(".ship_date", ".shipped_at::date")


def use_date_trunc(sql: str) -> str:
    return re.sub(r"(\w+\.shipped_at)::date", r"date_trunc('day', \1)", use_cast(use_intervals(sql)))


def replace_day(sql: str, expression: str) -> str:
    return re.sub(r"(DATE|TIMESTAMP) '\{day\}'", expression, sql)


def use_parameters(sql: str) -> str:
    return re.sub(r"'?\{(\w+)\}'?", r"%(\1)s", replace_day(sql, "{day}"))


def exclude_nulls(sql: str) -> str:
    return re.sub(r"((?:ALL|NOT IN) \(SELECT (p\.\w+) FROM shipments p\s+WHERE)", r"\1 \2 IS NOT NULL AND", sql)


def rename_tables(**new_names: str) -> Callable[[str], str]:
    return lambda sql: re.sub(r"FROM (\w+)", lambda match: "FROM " + new_names.get(match[1], match[1]), sql)


PHRASINGS: dict[str, Callable[[str], str]] = {
    "cast": use_cast,
    "date_trunc": use_date_trunc,
    "interval": use_intervals,
    "current_date": lambda sql: replace_day(sql, "(current_date - {age})"),
    "now": lambda sql: replace_day(use_intervals(sql), "(date_trunc('day', now()) - INTERVAL '{age} days')"),
    "view": rename_tables(shipments="all_shipments"),
    "cast_view": rename_tables(shipments="dated_shipments"),
    "join_view": rename_tables(shipments="routed_shipments"),
    "parameters": use_parameters,
    UNCHECKED_PHRASING: exclude_nulls,
    "no_sort_key": rename_tables(shipments="unsorted_shipments", invoices="unsorted_invoices"),
}


def create_unsorted_tables(server: psycopg.Connection) -> None:
    schema = (FREIGHT_DIRECTORY / "schema.sql").read_text()
    for name in ["shipments", "invoices"]:
        if server.execute("SELECT 1 FROM pg_tables WHERE tablename = %s", [f"unsorted_{name}"]).fetchone() is None:
            definition = re.findall(rf"CREATE TABLE {name} (.*?), sort_key", schema, re.DOTALL)[0]
            server.execute(f"CREATE TABLE unsorted_{name} {definition}); INSERT INTO unsorted_{name} SELECT * FROM {name}")
            server.execute(f"ANALYZE unsorted_{name}")


def time_query(server: psycopg.Connection, template: str, age: int) -> tuple[str, float]:
    """Returns the answer, with midnight timestamps as dates, and the seconds; or an error and infinity."""
    is_bound = "%(" in template
    start_time = time.perf_counter()
    try:
        rows = server.execute(template.format(**PARAMETERS, age=age), PARAMETERS if is_bound else None, prepare=is_bound).fetchall()
    except psycopg.Error as error:
        return str(error), float("inf")
    seconds = time.perf_counter() - start_time
    return str([[str(value).removesuffix(" 00:00:00") for value in row] for row in rows]), seconds


def compare_phrasing(server: psycopg.Connection, original: str, name: str, age: int, run_count: int) -> float | None:
    """Returns the ratio of the median times of alternating runs, or None if the phrasing does not apply."""
    rephrased = PHRASINGS[name](original)
    if rephrased == original:
        return None
    original_times, times = [], []
    for _ in range(1 + run_count):
        expected, original_seconds = time_query(server, original, age)
        answer, seconds = time_query(server, rephrased, age)
        if seconds == float("inf"):
            print(f"{name}: {answer}", file=sys.stderr)
            return seconds
        if answer != expected and name != UNCHECKED_PHRASING:
            sys.exit(f"wrong answer: expected {expected[:200]}, got {answer[:200]} for\n{rephrased}")
        original_times.append(original_seconds)
        times.append(seconds)
    return statistics.median(times[1:]) / statistics.median(original_times[1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--connection", default="host=127.0.0.1 port=5544 user=convoy dbname=convoy")
    parser.add_argument("--phrasings", nargs="+", choices=PHRASINGS, default=list(PHRASINGS))
    parser.add_argument("--templates", nargs="+", default=["q"], help="name prefixes, such as q01")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--timeout-seconds", type=int, default=10)
    arguments = parser.parse_args()

    with psycopg.connect(arguments.connection, autocommit=True) as server:
        for name, definition in VIEWS.items():
            server.execute(f"CREATE OR REPLACE VIEW {name} AS {definition}")
        if "no_sort_key" in arguments.phrasings:
            create_unsorted_tables(server)
        server.execute(f"SET convoy.enable_cache = off; SET statement_timeout = '{arguments.timeout_seconds}s'; SET TimeZone = 'UTC'")
        age = (server.execute("SELECT current_date").fetchall()[0][0] - PARAMETERS["day"]).days
        print("   ", *arguments.phrasings)
        for path in sorted((FREIGHT_DIRECTORY / "queries").glob("*.sql")):
            if path.name.startswith(tuple(arguments.templates)):
                ratios = {name: compare_phrasing(server, path.read_text(), name, age, arguments.runs) for name in arguments.phrasings}
                print(path.name[:3], *(("" if ratio is None else f"{ratio:.1f}").rjust(len(name)) for name, ratio in ratios.items()), flush=True)


if __name__ == "__main__":
    main()
