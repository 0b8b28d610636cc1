#!/usr/bin/env python3
"""Runs the cases of careless_cases.py and analyst_mistakes.py beside two dashboard clients and a writer, and prints a Markdown table.

It needs psycopg 3, Linux, and a scratch cluster on this machine, such as `bin/convoy cluster start --memory 2g --cores 1`.
All clients use one node. The careless ones run in a process of their own, so that they do not delay the measuring threads.
"""

import argparse
import math
import multiprocessing
import re
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import analyst_mistakes
import careless_cases
import psycopg
from careless_cases import Clients, load_tables

CASES = careless_cases.CASES | analyst_mistakes.CASES
DASHBOARD_SQL = """SELECT count(*), sum(cost) FROM shipments s WHERE ship_date = '2026-03-01' AND cost > (
    SELECT avg(cost) FROM shipments t WHERE t.lane_id = s.lane_id AND t.ship_date BETWEEN '2026-01-30' AND '2026-03-01')"""
PAUSE_SECONDS = 0.1


class Dashboards:
    """While it is open, two clients repeat a correlated query and one inserts rows. All answers are checked."""

    def __init__(self, connection_string, expected_row):
        self.connection_string = connection_string
        self.expected_row = expected_row
        self.durations = []
        self.failures = Counter()
        self.stop_event = threading.Event()
        self.executor = ThreadPoolExecutor(3)

    def __enter__(self):
        steps = [self.query_dashboard, self.query_dashboard, self.insert_row]
        self.futures = [self.executor.submit(self.repeat_step, step, Clients(self.connection_string).connect()) for step in steps]
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        for future in self.futures:
            future.result()

    def repeat_step(self, step, connection):
        with connection:
            while not self.stop_event.wait(PAUSE_SECONDS):
                try:
                    if not step(connection):
                        self.failures["wrong answer"] += 1
                except psycopg.Error as error:
                    self.failures[error.sqlstate or "disconnected"] += 1

    def query_dashboard(self, connection):
        start = time.perf_counter()
        row = connection.execute(DASHBOARD_SQL).fetchone()
        self.durations.append(time.perf_counter() - start)
        return row == self.expected_row

    def insert_row(self, connection):
        key = time.time_ns()
        connection.execute("INSERT INTO writes VALUES (%s, 1)", [key])
        return connection.execute("SELECT count(*) FROM writes WHERE id = %s", [key]).fetchone() == (1,)

    def get_percentile_ms(self, fraction):
        return 1000 * sorted(self.durations)[math.ceil(fraction * len(self.durations)) - 1]


def read_carrier_cpu_seconds(process_ids):
    """Returns the CPU time of each thread that runs statements. Raises FileNotFoundError if a node has exited."""
    seconds = {}
    for process_id in process_ids:
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            try:
                if (thread / "comm").read_text().startswith("ForkJoinPool"):
                    seconds[thread] = int((thread / "schedstat").read_text().split()[0]) / 1e9
            except (FileNotFoundError, ProcessLookupError):
                continue
    return seconds


def measure_cpu_seconds(process_ids):
    """Returns the CPU time that statements use in the next second."""
    before = read_carrier_cpu_seconds(process_ids)
    time.sleep(1)
    return sum(seconds - before.get(thread, 0) for thread, seconds in read_carrier_cpu_seconds(process_ids).items())


def run_case(connection_string, name):
    clients = Clients(connection_string)
    CASES[name](clients)
    return clients.outcomes, max(clients.timeout_delays, default=None)


def format_counts(counts):
    return ", ".join(f"{count} {outcome}" for outcome, count in sorted(Counter(counts).items())) or "-"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=5544)
    parser.add_argument("--pids", type=int, nargs="+", required=True, help="the process ids of the nodes")
    parser.add_argument("--load", action="store_true", help="create the tables first")
    parser.add_argument("--cases", default=".*", help="a regular expression for the whole names of the cases to run")
    parser.add_argument("--warm-up-count", type=int, default=1000, help="the dashboard queries before the first case")
    arguments = parser.parse_args()
    connection_string = f"host=127.0.0.1 port={arguments.port} user=convoy dbname=convoy"
    with Clients(connection_string).connect() as connection:
        if arguments.load:
            load_tables(connection)
        expected_row = connection.execute(DASHBOARD_SQL).fetchone()
        for _ in range(arguments.warm_up_count):
            connection.execute(DASHBOARD_SQL)
    print("| Case | Seconds | Outcomes | Latest timeout, s | CPU 1 s later, s | Dashboard queries | p50, ms | p99, ms | Failures |")
    print("|---" * 9 + "|")
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        for name in filter(re.compile(arguments.cases).fullmatch, CASES):
            start = time.perf_counter()
            with Dashboards(connection_string, expected_row) as dashboards:
                outcomes, delay = executor.submit(run_case, connection_string, name).result()
                seconds = time.perf_counter() - start
                time.sleep(1)
            cells = [
                name,
                f"{seconds:.0f}",
                format_counts(outcomes),
                "-" if delay is None else f"{delay:.2f}",
                f"{measure_cpu_seconds(arguments.pids):.2f}",
                str(len(dashboards.durations)),
                f"{dashboards.get_percentile_ms(0.5):.0f}",
                f"{dashboards.get_percentile_ms(0.99):.0f}",
                format_counts(dashboards.failures),
            ]
            print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
