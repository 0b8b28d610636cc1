#!/usr/bin/env python3
"""Times the freight templates on a local cluster and on DuckDB, on the same cores, and checks every answer.

Requires the packages duckdb and psycopg. DuckDB runs the rewrites of the templates for which it needs quadratic time.
The two engines run alternately. The cluster's cache is off.
"""

import argparse
import datetime
import json
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import duckdb
import psycopg

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
FREIGHT_DIRECTORY = ROOT_DIRECTORY / "bench/src/main/resources/dev/convoy/bench/freight"
TABLE_NAMES = ["carriers", "lanes", "customers", "shipments", "invoices"]
LAST_DAY = datetime.date(2026, 12, 31)
DAY_COUNT = 45
WARM_UP_TIMEOUT_SECONDS = 400


@dataclass
class Timing:
    wall_seconds: float
    cpu_seconds: float


class JdbcReference:
    """Another version of DuckDB, from its JDBC driver, which opens the same file."""

    def __init__(self, jar_path: Path, database_path: Path, thread_count: int) -> None:
        java = Path(os.environ["JAVA_HOME"]) / "bin/java" if "JAVA_HOME" in os.environ else "java"
        source_path = ROOT_DIRECTORY / "bench/TimeDuckDb.java"
        arguments = [java, "--enable-native-access=ALL-UNNAMED", "-cp", jar_path, source_path, database_path, str(thread_count)]
        self.process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.version = self.process.stdout.readline().strip()

    def time_query(self, sql: str) -> float:
        print(" ".join(re.sub("--.*", "", sql).split()), file=self.process.stdin, flush=True)
        return float(self.process.stdout.readline())


def generate_data(directory: Path, shipments_per_day: int) -> None:
    with duckdb.connect(directory / "freight.duckdb") as reference:
        reference.execute(
            f"SET VARIABLE day_count = {DAY_COUNT}; SET VARIABLE shipments_per_day = {shipments_per_day}; SET VARIABLE seed = 1"
        )
        reference.execute((ROOT_DIRECTORY / "bench/freight_data.sql").read_text())
        reference.execute("CHECKPOINT")


def load_data(server: psycopg.Connection, reference: duckdb.DuckDBPyConnection, csv_path: Path) -> None:
    server.execute((FREIGHT_DIRECTORY / "schema.sql").read_text())
    for table_name in TABLE_NAMES:
        reference.execute(f"COPY {table_name} TO '{csv_path}' (HEADER false)")
        with server.cursor().copy(f"COPY {table_name} FROM STDIN WITH (FORMAT csv)") as copy, csv_path.open("rb") as file:
            while chunk := file.read(1 << 20):
                copy.write(chunk)
        csv_path.unlink()
    server.execute("ANALYZE")


def run_cluster_command(command: str, directory: Path, *options: str) -> str:
    arguments = [ROOT_DIRECTORY / "bin/convoy", "cluster", command, "--directory", directory, *options]
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def wait_for_warm_up(nodes: list[dict]) -> None:
    deadline = time.monotonic() + WARM_UP_TIMEOUT_SECONDS
    for node in nodes:
        while time.monotonic() < deadline:
            with urllib.request.urlopen(f"http://127.0.0.1:{node['http_port']}/metrics") as response:
                if not re.search(r"^convoy_warm_up_remaining_rounds [1-9]", response.read().decode(), re.MULTILINE):
                    break
            time.sleep(1)


def get_cpu_seconds(nodes: list[dict]) -> float:
    """Returns the CPU time of the node processes, compiler and collector included."""
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split() for node in nodes]
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def draw_parameters(generator: random.Random, shipments_per_day: int) -> dict[str, object]:
    def draw_rank(limit: int) -> int:
        return min(int((limit + 1) ** generator.random()), limit)

    return {
        "day": LAST_DAY - datetime.timedelta(days=draw_rank(14) - 1),
        "factor": f"{generator.uniform(1.0, 1.3):.5f}",
        "country": generator.choice(["DE", "NL", "PL", "FR", "SE", "DK", "IT", "ES"]),
        "region": generator.choice(["north", "south", "east", "west", "central", "nordic", "iberia", "alpine"]),
        "customer_id": draw_rank(max(500, shipments_per_day // 5)),
    }


def time_query(execute: Callable, sql: str, get_cpu_time: Callable[[], float]) -> tuple[list[tuple], Timing]:
    start_cpu_time, start_time = get_cpu_time(), time.perf_counter()
    rows = execute(sql).fetchall()
    return rows, Timing(time.perf_counter() - start_time, get_cpu_time() - start_cpu_time)


def summarize_timings(timings: list[Timing]) -> Timing:
    """CPU time is a mean, because the kernel counts it in ticks."""
    return Timing(
        statistics.median(timing.wall_seconds for timing in timings), statistics.mean(timing.cpu_seconds for timing in timings)
    )


def compare_templates(
    server: psycopg.Connection, reference: duckdb.DuckDBPyConnection, nodes: list[dict], arguments: argparse.Namespace
) -> list[str]:
    generator = random.Random(1)
    lines = [f"{len(nodes)} nodes: wall ms (worst), CPU ms | the same for DuckDB {duckdb.__version__} | wall ratio"]
    speedups, second_speedups = [], []
    second = arguments.second_reference
    mix_cpu_seconds = reference_mix_cpu_seconds = 0.0
    for path in sorted((FREIGHT_DIRECTORY / "queries").glob("*.sql")):
        sql = path.read_text()
        rewritten_path = FREIGHT_DIRECTORY / "reference" / path.name
        reference_sql = rewritten_path.read_text() if rewritten_path.exists() else sql
        timings, reference_timings, second_seconds = [], [], []
        for _ in range(arguments.warm_ups + arguments.runs):
            parameters = draw_parameters(generator, arguments.shipments_per_day)
            expected_rows, reference_timing = time_query(reference.execute, reference_sql.format(**parameters), time.process_time)
            rows, timing = time_query(server.execute, sql.format(**parameters), lambda: get_cpu_seconds(nodes))
            if rows != expected_rows:
                sys.exit(f"{path.stem}: wrong result for {parameters}: expected {expected_rows[:3]}, got {rows[:3]}")
            if second is not None:
                second_seconds.append(second.time_query(reference_sql.format(**parameters)))
            timings.append(timing)
            reference_timings.append(reference_timing)
        del timings[: arguments.warm_ups], reference_timings[: arguments.warm_ups]
        summary, reference_summary = summarize_timings(timings), summarize_timings(reference_timings)
        weight = float(re.findall(r"weight: ([0-9.]*[0-9])", sql)[0]) / 100
        mix_cpu_seconds += weight * summary.cpu_seconds
        reference_mix_cpu_seconds += weight * reference_summary.cpu_seconds
        speedups.append(reference_summary.wall_seconds / summary.wall_seconds)
        lines.append(
            f"{path.stem[:3]} {summary.wall_seconds * 1e3:.1f} ({max(timing.wall_seconds for timing in timings) * 1e3:.0f})"
            f" {summary.cpu_seconds * 1e3:.0f} | {reference_summary.wall_seconds * 1e3:.1f}"
            f" {reference_summary.cpu_seconds * 1e3:.0f} | {speedups[-1]:.2f}x"
        )
        if second is not None:
            second_median = statistics.median(second_seconds[arguments.warm_ups :])
            second_speedups.append(second_median / summary.wall_seconds)
            lines[-1] += f" | DuckDB {second.version} {second_median * 1e3:.1f} {second_speedups[-1]:.2f}x"
    lines.append(
        f"geometric mean {statistics.geometric_mean(speedups):.2f}x, worst {min(speedups):.2f}x;"
        f" core-seconds per query of the mix {mix_cpu_seconds:.3f}, DuckDB {reference_mix_cpu_seconds:.3f}"
    )
    if second is not None:
        lines.append(f"DuckDB {second.version}: geometric mean {statistics.geometric_mean(second_speedups):.2f}x, worst {min(second_speedups):.2f}x")
    return lines


def measure_cluster(directory: Path, node_count: int, reference: duckdb.DuckDBPyConnection, arguments: argparse.Namespace) -> list[str]:
    cluster_directory = directory / "cluster"
    options = [f"--nodes={node_count}", f"--replicas={min(3, node_count)}", f"--port={arguments.port}"]
    try:
        run_cluster_command("start", cluster_directory, *options, f"--memory={arguments.memory_megabytes // node_count}m")
        nodes = json.loads(run_cluster_command("status", cluster_directory, "--json"))["nodes"]
        with psycopg.connect(host="127.0.0.1", port=arguments.port, user="convoy", dbname="convoy", autocommit=True) as server:
            load_data(server, reference, directory / "table.csv")
            wait_for_warm_up(nodes)
            server.execute("SET convoy.enable_cache = off")
            return compare_templates(server, reference, nodes, arguments)
    finally:
        run_cluster_command("stop", cluster_directory)
        shutil.rmtree(cluster_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 3], help="the cluster sizes to measure")
    parser.add_argument("--cores", type=int, default=8, help="uses this many of the last available cores")
    parser.add_argument("--memory-megabytes", type=int, default=15000, help="divided among the nodes")
    parser.add_argument("--shipments-per-day", type=int, default=1_000_000)
    parser.add_argument("--warm-ups", type=int, default=5, help="checked but untimed runs of each template")
    parser.add_argument("--runs", type=int, default=7)
    parser.add_argument("--port", type=int, default=5544)
    parser.add_argument("--duckdb-jar", type=Path, help="also times the DuckDB in this JDBC driver; its answers are not read")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        generate_data(directory, arguments.shipments_per_day)
        # DuckDB's next threads and the node processes inherit the cores.
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-arguments.cores :])
        arguments.second_reference = arguments.duckdb_jar and JdbcReference(arguments.duckdb_jar, directory / "freight.duckdb", arguments.cores)
        with duckdb.connect(directory / "freight.duckdb", read_only=True, config={"threads": arguments.cores}) as reference:
            for node_count in arguments.nodes:
                print("\n".join(measure_cluster(directory, node_count, reference, arguments)), flush=True)


if __name__ == "__main__":
    main()
