"""The charging benchmark: a live load on a second schema. Needs psycopg. Exits with 1 if a result differs from PostgreSQL's."""

import argparse
import math
import multiprocessing
import os
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psycopg
from changes import CHANGE_KINDS, ChangeStream
from clients import QUERIES, Request, run_changes, run_queries
from dataset import FIRST_DAY, Dataset
from load import load_tables
from verify import compare_checksums, find_stale_answers, replay_requests

P99_LIMIT_SECONDS = {"portal": 0.2, "dashboard": 0.5, "change": 2}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("command", choices=["load", "run", "checksums"])
    parser.add_argument("--nodes", nargs="+", required=True, help="a superuser's connection string for each node")
    parser.add_argument("--reference", required=True, help="a superuser's connection string for PostgreSQL, with the collation C")
    parser.add_argument("--node-pids", nargs="+", default=[], help="the processes whose CPU time is reported")
    parser.add_argument("--change-form", choices=["batch", "unnest", "transactions"], default="batch", help="500, 500 or 5 rows a transaction")
    parser.add_argument("--change-kinds", nargs="+", choices=CHANGE_KINDS, default=list(CHANGE_KINDS), help="the changes to send")
    names = [name for name in QUERIES if not name.endswith("_reference")]
    parser.add_argument("--queries", nargs="+", choices=names, default=names, metavar="NAME", help="the queries to send")
    parser.add_argument("--policy", action="store_true", help="restricts the portal queries by a row policy")
    for name, default, description in [
        ("sessions-per-day", 200_000, "the size of each of the 45 days; at least 1000"),
        ("change-rate", 0, "changed rows a second"),
        ("portal-rate", 0, "portal queries a second"),
        ("dashboard-rate", 0, "dashboard queries a minute"),
        ("shared-fraction", 0.002, "the fraction of changes whose keys all writers share"),
        ("writers", 32, "connections for changes"),
        ("readers", 96, "connections for each of the two classes of queries"),
        ("processes", max(1, len(os.sched_getaffinity(0)) - 2), "processes for the load, the changes and the portal"),
        ("warm-up", 60, "seconds before the measured period"),
        ("duration", 120, "seconds of the measured period"),
        ("sample", 10, "the expected count of checked answers for each query"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=description)
    options = parser.parse_args()
    if options.sessions_per_day < 1000 or min(options.writers, options.readers) < options.processes:
        parser.error(f"--sessions-per-day must be at least 1000, and --writers and --readers at least --processes ({options.processes})")
    return options


def read_cpu_seconds(pids: list[str]) -> float:
    ticks = sum(int(field) for pid in pids for field in Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


def list_clients(options, stream: ChangeStream) -> list[tuple]:
    """Returns the function and the last arguments of each client process."""
    with psycopg.connect(options.nodes[0]) as connection:
        latest_start = connection.execute("SELECT max(started_at) FROM sessions").fetchone()[0]
    first_new_session = math.ceil(((latest_start - FIRST_DAY).total_seconds() + 1) * options.sessions_per_day / 86400)
    clients = [(run_changes, options.change_rate / options.processes, stream, range(index, options.writers, options.processes), first_new_session)
               for index in range(options.processes) if options.change_rate]
    for prefix, rate, process_count in [("portal", options.portal_rate, options.processes), ("dashboard", options.dashboard_rate / 60, 1)]:
        names = [name for name in options.queries if name.startswith(prefix)]
        if rate and names:
            sample_fraction = options.sample * len(names) / rate / (options.warm_up + options.duration)
            clients += [(run_queries, rate / process_count, names, range(index, options.readers, process_count), sample_fraction)
                        for index in range(process_count)]
    return clients


def print_report(options, requests: list[Request], start_time: float, cpu_seconds: float) -> None:
    measured = [request for request in requests if request.scheduled_time >= start_time]
    print(f"{'':32}{'count':>8}{'errors':>8}{'p50 ms':>9}{'p99 ms':>9}")
    for prefix in [*options.queries, *P99_LIMIT_SECONDS]:
        if latencies := sorted(request.latency for request in measured if request.name.startswith(prefix)):
            p50, p99 = (latencies[math.ceil(len(latencies) * fraction) - 1] for fraction in (0.5, 0.99))
            verdict = "  exceeds its limit" if p99 > P99_LIMIT_SECONDS.get(prefix, math.inf) else ""
            print(f"{prefix:32}{len(latencies):8}{latencies.count(math.inf):8}{p50 * 1e3:9.1f}{p99 * 1e3:9.1f}{verdict}")
    for (name, error), count in Counter((request.name, request.error) for request in requests if request.error).most_common(5):
        print(f"{count} errors of {name}: {error}")
    completed = [request for request in requests if 0 <= request.scheduled_time + request.latency - start_time < options.duration]
    print(f"the nodes used {cpu_seconds / options.duration:.2f} cores; each quotient below has all of that time")
    if row_count := sum(request.changed_row_count for request in completed):
        print(f"{row_count / options.duration:.0f} changed rows a second, {sum(request.retry_count for request in completed)} repeated transactions, "
              f"{cpu_seconds / row_count * 1e6:.0f} µs for each changed row")
    for prefix in ["portal", "dashboard"]:
        if query_count := sum(request.name.startswith(prefix) for request in completed):
            print(f"{cpu_seconds / query_count * 1e3:.2f} ms for each {prefix} query")


def run_live_load(options) -> list[str]:
    rows_per_transaction = 5 if options.change_form == "transactions" else 500
    stream = ChangeStream(Dataset(options.sessions_per_day), options.change_kinds, rows_per_transaction, options.writers, options.shared_fraction)
    clients = list_clients(options, stream)
    if not clients:
        sys.exit("run needs --change-rate, --portal-rate or --dashboard-rate")
    with multiprocessing.Manager() as manager, ProcessPoolExecutor(len(clients)) as executor:
        barrier = manager.Barrier(len(clients) + 1, timeout=120)
        futures = [executor.submit(function, options, barrier, *arguments) for function, *arguments in clients]
        barrier.wait()
        time.sleep(options.warm_up)
        pid_lists = [options.node_pids, [child.pid for child in multiprocessing.active_children()]]
        start_time, start_seconds = time.monotonic(), list(map(read_cpu_seconds, pid_lists))
        time.sleep(options.duration)
        node_seconds, client_seconds = (read_cpu_seconds(pids) - seconds for pids, seconds in zip(pid_lists, start_seconds))
        requests = [request for future in futures for request in future.result()]
    print_report(options, requests, start_time, node_seconds)
    print(f"the clients used {client_seconds / options.duration:.2f} cores")
    print(f"replaying the changes and {sum(request.rows is not None for request in requests)} queries in PostgreSQL", flush=True)
    return find_stale_answers(requests) + replay_requests(options, stream, requests)


def main() -> None:
    options = parse_options()
    if options.command == "load":
        load_tables(options)
        return
    differences = run_live_load(options) if options.command == "run" else compare_checksums(options)
    print(*differences[:10], f"{options.command}: {len(differences)} differences from PostgreSQL", sep="\n")
    sys.exit(bool(differences))


if __name__ == "__main__":
    main()
