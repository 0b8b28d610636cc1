#!/usr/bin/env python3
"""Times files of freight questions on a running local cluster and on DuckDB, and compares every answer.

Requires the packages duckdb and psycopg. Generates and loads the data if --directory has no freight.duckdb.
Both engines get the same text and run alternately, each run with another day. The cluster's cache is off.
A question that DuckDB does not finish is left out of the means. Exits with 1 if the cluster fails or an answer differs.

    bin/convoy cluster start --directory /tmp/freight/cluster --nodes 1 --replicas 1 --port 5544 --memory 13000m
    bench/compare_questions.py --directory /tmp/freight bench/analyst_questions_*.sql

On a machine with more than 8 cores, run both commands under taskset -c 0-7.
"""

import argparse
import datetime
import json
import math
import re
import statistics
import sys
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

import duckdb
import psycopg
from compare_duckdb import (
    LAST_DAY,
    Timing,
    generate_data,
    get_cpu_seconds,
    load_data,
    run_cluster_command,
    summarize_timings,
    time_query,
    wait_for_warm_up,
)

FIRST_RUN_DAY = LAST_DAY - datetime.timedelta(days=4)


@dataclass
class Comparison:
    timings: list[Timing] = field(default_factory=list)
    reference_timings: list[Timing] = field(default_factory=list)
    failure: str | None = None
    reference_failure: str | None = None


def read_questions(path: Path) -> dict[str, str]:
    parts = re.split(r"^-- name: (\w+)\n", path.read_text(), flags=re.MULTILINE)
    return dict(zip(parts[1::2], parts[2::2], strict=True))


def is_same_value(actual: object, expected: object) -> bool:
    """DuckDB divides and averages in floating point, so only its floats are compared with a tolerance."""
    if isinstance(expected, float) and actual is not None:
        return math.isclose(actual, expected, rel_tol=1e-9)
    return actual == expected


def find_difference(rows: list[tuple], expected_rows: list[tuple]) -> str | None:
    if len(rows) != len(expected_rows):
        return f"expected {len(expected_rows)} rows, got {len(rows)}"
    for row, expected_row in zip(rows, expected_rows, strict=True):
        if not all(is_same_value(*values) for values in zip(row, expected_row, strict=True)):
            return f"expected {expected_row}, got {row}"
    return None


def time_reference(reference: duckdb.DuckDBPyConnection, sql: str, timeout_seconds: int) -> tuple[list[tuple], Timing]:
    timer = threading.Timer(timeout_seconds, reference.interrupt)
    timer.start()
    try:
        return time_query(reference.execute, sql, time.process_time)
    finally:
        timer.cancel()


def compare_question(
    template: str, server: psycopg.Connection, reference: duckdb.DuckDBPyConnection, nodes: list[dict], arguments: argparse.Namespace
) -> Comparison:
    comparison = Comparison()
    for run_index in range(arguments.warm_ups + arguments.runs):
        day = FIRST_RUN_DAY - datetime.timedelta(days=run_index)
        sql = template.format(day=day)
        try:
            rows, timing = time_query(server.execute, sql, lambda: get_cpu_seconds(nodes))
        except psycopg.Error as error:
            comparison.failure = f"error {error.sqlstate} for day {day}: {error}"
            break
        comparison.timings.append(timing)
        if comparison.reference_failure is not None:
            continue
        try:
            expected_rows, reference_timing = time_reference(reference, sql, arguments.timeout_seconds)
        except duckdb.Error as error:
            comparison.reference_failure = str(error).splitlines()[0]
            continue
        comparison.reference_timings.append(reference_timing)
        if difference := find_difference(rows, expected_rows):
            comparison.failure = f"different answer for day {day}: {difference}"
    del comparison.timings[: arguments.warm_ups], comparison.reference_timings[: arguments.warm_ups]
    return comparison


def format_timings(timings: list[Timing]) -> str:
    if not timings:
        return "-"
    summary = summarize_timings(timings)
    return f"{summary.wall_seconds * 1e3:.0f} ({max(timing.wall_seconds for timing in timings) * 1e3:.0f}) {summary.cpu_seconds * 1e3:.0f}"


def compare_file(
    path: Path, server: psycopg.Connection, reference: duckdb.DuckDBPyConnection, nodes: list[dict], arguments: argparse.Namespace
) -> int:
    """Prints a line per question and the means. Returns the number of questions that failed."""
    print(f"{path.name}: wall ms (worst), CPU ms | the same for DuckDB {duckdb.__version__} | speedup in wall time, in CPU time")
    speedups: dict[str, list[float]] = {"wall": [], "CPU": []}
    failure_count = 0
    for name, template in read_questions(path).items():
        if not re.search(arguments.only, name):
            continue
        comparison = compare_question(template, server, reference, nodes, arguments)
        columns = [f"{name} {format_timings(comparison.timings)}", comparison.reference_failure or format_timings(comparison.reference_timings)]
        if comparison.timings and comparison.reference_failure is None:
            summary, reference_summary = summarize_timings(comparison.timings), summarize_timings(comparison.reference_timings)
            speedups["wall"].append(reference_summary.wall_seconds / summary.wall_seconds)
            # A query shorter than a kernel tick can have a CPU time of 0.
            speedups["CPU"].append(reference_summary.cpu_seconds / (summary.cpu_seconds or summary.wall_seconds))
            columns.append(f"{speedups['wall'][-1]:.2f}x {speedups['CPU'][-1]:.2f}x")
        if comparison.failure is not None:
            failure_count += 1
            columns.append(f"FAILED: {comparison.failure}")
        print(" | ".join(columns), flush=True)
    for measure, values in speedups.items():
        if values:
            print(
                f"{measure} time of {len(values)} questions: geometric mean {statistics.geometric_mean(values):.2f}x,"
                f" worst {min(values):.2f}x, {sum(value < 1 / 1.5 for value in values)} over 1.5 times slower"
            )
    print(f"{failure_count} failed", flush=True)
    return failure_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("files", type=Path, nargs="+", help="each question follows a line '-- name: NAME'")
    parser.add_argument("--directory", type=Path, required=True, help="holds freight.duckdb, and the running cluster in cluster/")
    parser.add_argument("--port", type=int, default=5544)
    parser.add_argument("--only", default="", help="a regular expression that selects questions by name")
    parser.add_argument("--duckdb-threads", type=int, default=8)
    parser.add_argument("--duckdb-memory", default="10GB", help="limits its memory and, separately, its spill files")
    parser.add_argument("--shipments-per-day", type=int, default=1_000_000)
    parser.add_argument("--warm-ups", type=int, default=1, help="checked but untimed runs of each question")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--timeout-seconds", type=int, default=20)
    arguments = parser.parse_args()

    nodes = json.loads(run_cluster_command("status", arguments.directory / "cluster", "--json"))["nodes"]
    database_path = arguments.directory / "freight.duckdb"
    is_loaded = database_path.exists()
    if not is_loaded:
        generate_data(arguments.directory, arguments.shipments_per_day)
    config = {
        "threads": arguments.duckdb_threads,
        "memory_limit": arguments.duckdb_memory,
        "max_temp_directory_size": arguments.duckdb_memory,
        # As in PostgreSQL.
        "default_null_order": "nulls_last_on_asc_first_on_desc",
    }
    with (
        duckdb.connect(database_path, read_only=True, config=config) as reference,
        psycopg.connect(host="127.0.0.1", port=arguments.port, user="convoy", dbname="convoy", autocommit=True) as server,
    ):
        if not is_loaded:
            load_data(server, reference, arguments.directory / "table.csv")
        wait_for_warm_up(nodes)
        server.execute(f"SET convoy.enable_cache = off; SET statement_timeout = '{arguments.timeout_seconds}s'")
        failure_count = sum(compare_file(path, server, reference, nodes, arguments) for path in arguments.files)
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
