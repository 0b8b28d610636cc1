#!/usr/bin/env python3
"""Measures a Convoy and a PostgreSQL subscriber of one source that receives the live load's changes.

Each subscriber runs alone on --subscriber-cores, with the freight indexes. Only Convoy also answers the queries.
The drivers' reports go to commands.log in the directory. Needs psycopg. Exits with 1 if a subscriber's rows differ from the source's.
"""

import argparse
import contextlib
import os
import shutil
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

LAUNCHER = Path(__file__).resolve().parent.parent / "bin/convoy"
POLL_SECONDS = 0.02
CHECKSUM_QUERIES = [
    "SELECT status, count(*), sum(shipment_id), sum(cost), count(delivered_at) FROM shipments GROUP BY 1 ORDER BY 1",
    "SELECT status, count(*), sum(invoice_id), sum(amount), count(paid_on) FROM invoices GROUP BY 1 ORDER BY 1",
]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory that the user postgres can reach")
    for name, default, description in [
        ("port", 6400, "the source's port; the subscribers use the next ones"),
        ("postgres-bin", "/usr/lib/postgresql/15/bin", "the directory of initdb and pg_ctl"),
        ("subscriber-cores", "0-15", "a range of cores"),
        ("source-cores", "16-25", "a range of cores"),
        ("driver-cores", "26-31", "a range of cores"),
        ("cluster-options", "--nodes 4 --shards 8 --cores 4 --memory 6g", "for convoy cluster start"),
        ("query-options", "--rate 2000 --portal-rate 200", "for convoy bench freight run"),
        ("shared-buffers", "4GB", "of each PostgreSQL server"),
        ("shipments-per-day", 200_000, "for 45 days"),
        ("change-rate", 20_000, "rows a second"),
        ("change-connections", 4, "to the source; on small tables, many cause deadlocks"),
        ("warm-up", 60, "unmeasured seconds"),
        ("duration", 120, "seconds in which the lag is measured"),
        ("backlog-seconds", 100, "how long the changes continue while the subscription is disabled"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=description)
    parser.add_argument("--subscribers", nargs="+", choices=["convoy", "postgres"], default=["convoy", "postgres"])
    return parser.parse_args()


def run_command(cores, *command):
    with open(options.directory / "commands.log", "a") as log:
        subprocess.run(["taskset", "-c", cores, *map(str, command)], stdout=log, stderr=log, check=True)


def open_connection(port):
    return psycopg.connect(f"host=127.0.0.1 port={port} user=convoy dbname=convoy", autocommit=True)


@contextlib.contextmanager
def start_postgres(name, port):
    directory = options.directory / name
    directory.mkdir()
    is_root = os.geteuid() == 0
    if is_root:
        shutil.chown(directory, "postgres")

    def run_program(program, *arguments):
        prefix = ["runuser", "-u", "postgres", "--"] if is_root else []
        cores = options.source_cores if name == "source" else options.subscriber_cores
        run_command(cores, *prefix, Path(options.postgres_bin, program), *arguments)

    run_program("initdb", "-D", directory, "-U", "convoy", "--auth=trust", "--locale=C", "--encoding=UTF8")
    settings = (
        f"-p {port} -h 127.0.0.1 -k '' -c shared_buffers={options.shared_buffers} -c work_mem=16MB"
        f" -c max_connections=50 -c max_wal_size=4GB -c wal_level={'logical' if name == 'source' else 'replica'}"
    )
    run_program("pg_ctl", "start", "-D", directory, "-l", directory / "server.log", "-o", settings)
    try:
        run_program("createdb", "-h", "127.0.0.1", "-p", port, "-U", "convoy", "convoy")
        yield
    finally:
        run_program("pg_ctl", "stop", "-D", directory, "--mode=immediate")


@contextlib.contextmanager
def start_convoy(name, port):
    directory = options.directory / name
    arguments = ["--directory", directory, "--port", port, *options.cluster_options.split()]
    run_command(options.subscriber_cores, LAUNCHER, "cluster", "start", *arguments)
    try:
        yield
    finally:
        run_command(options.subscriber_cores, LAUNCHER, "cluster", "stop", "--directory", directory)


def run_driver(port, results_name, arguments):
    data = ["--shipments-per-day", options.shipments_per_day, "--results", options.directory / results_name]
    run_command(options.driver_cores, LAUNCHER, "bench", "freight", *arguments.split(), *data, f"--hosts=127.0.0.1:{port}")


def write_changes(seconds):
    run_driver(
        options.port,
        "changes",
        f"run --postgres --rate 0 --connections 1 --change-rate {options.change_rate} --change-form batch"
        f" --change-connections {options.change_connections} --warm-up 0 --duration {seconds}",
    )


def write_heartbeat(source):
    return source.execute("UPDATE heartbeat SET number = number + 1 RETURNING number").fetchone()[0]


def read_heartbeat(subscriber):
    return subscriber.execute("SELECT coalesce(max(number), 0) FROM heartbeat WHERE id = 1").fetchone()[0]


def measure_catch_up(source, subscriber, sql):
    """Returns the seconds from sql until the subscriber has all earlier commits."""
    number = write_heartbeat(source)
    start_time = time.monotonic()
    subscriber.execute(sql)
    is_postgres = subscriber.info.port == options.port + 1
    while read_heartbeat(subscriber) < number or (
        is_postgres and subscriber.execute("SELECT 1 FROM pg_subscription_rel WHERE srsubstate NOT IN ('r', 's')").fetchone()
    ):
        time.sleep(POLL_SECONDS)
    return time.monotonic() - start_time


def measure_lags(source, subscriber, executor):
    """Returns the milliseconds from the commit of each heartbeat until a read has returned it."""
    first_number = write_heartbeat(source) + 1
    commit_times, read_times = [], []

    def write_heartbeats():
        end_time = time.monotonic() + options.duration
        while time.monotonic() < end_time:
            write_heartbeat(source)
            commit_times.append(time.monotonic())
            time.sleep(POLL_SECONDS)

    writer = executor.submit(write_heartbeats)
    while not writer.done() or len(read_times) < len(commit_times):
        visible_count = read_heartbeat(subscriber) - first_number + 1
        read_times += [time.monotonic()] * (visible_count - len(read_times))
        time.sleep(POLL_SECONDS)
    writer.result()
    return [1000 * (read - commit) for commit, read in zip(commit_times, read_times, strict=True)]


def measure_subscriber(name, port, source, subscriber):
    run_driver(port, "load", "load --steps schema --indexes" + (" --plain-ddl" if name == "postgres" else ""))
    subscriber.execute("CREATE TABLE heartbeat (id int PRIMARY KEY, number bigint)")
    connection = f"host=127.0.0.1 port={options.port} user=convoy dbname=convoy"
    seconds = measure_catch_up(source, subscriber, f"CREATE SUBSCRIPTION live CONNECTION '{connection}' PUBLICATION live")
    print(f"{name}: copied in {seconds:.1f} s", flush=True)
    subscriber.execute("ANALYZE")

    seconds = options.warm_up + options.duration
    with ThreadPoolExecutor() as executor:
        drivers = [executor.submit(write_changes, seconds)]
        if name == "convoy":
            arguments = f"run --unchecked --write-rate 0 --warm-up {options.warm_up} --duration {options.duration}"
            drivers.append(executor.submit(run_driver, port, "queries", f"{arguments} {options.query_options}"))
        time.sleep(options.warm_up)
        lags = measure_lags(source, subscriber, executor)
        percentiles = statistics.quantiles(lags, n=100, method="inclusive")
        print(f"{name}: lag p50 {percentiles[49]:.0f} ms, p99 {percentiles[98]:.0f} ms, maximum {max(lags):.0f} ms", flush=True)
        for driver in drivers:
            driver.result()

    measure_catch_up(source, subscriber, "SELECT 1")
    while source.execute("SELECT pg_current_wal_lsn() - confirmed_flush_lsn > 1e5 FROM pg_replication_slots").fetchone()[0]:
        time.sleep(POLL_SECONDS)
    subscriber.execute("ALTER SUBSCRIPTION live DISABLE")
    write_changes(options.backlog_seconds)
    start_time = time.monotonic()
    row_count = source.execute(
        "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('live', NULL, NULL, 'proto_version', '1',"
        " 'publication_names', 'live') WHERE chr(get_byte(data, 0)) IN ('I', 'U', 'D')"
    ).fetchone()[0]
    decode_rate = row_count / (time.monotonic() - start_time)
    drain_rate = row_count / measure_catch_up(source, subscriber, "ALTER SUBSCRIPTION live ENABLE")
    print(f"{name}: drained {row_count} rows at {drain_rate:.0f} a second; the source decodes {decode_rate:.0f}", flush=True)
    subscriber.execute("DROP SUBSCRIPTION live")
    for query in CHECKSUM_QUERIES:
        if source.execute(query).fetchall() != subscriber.execute(query).fetchall():
            sys.exit(f"{name}: another result than the source's for {query}")


def main():
    options.directory.mkdir(parents=True)
    with start_postgres("source", options.port), open_connection(options.port) as source:
        run_driver(options.port, "changes", "load --plain-ddl")
        source.execute("CREATE TABLE heartbeat (id int PRIMARY KEY, number bigint); INSERT INTO heartbeat VALUES (1, 0)")
        source.execute("CREATE PUBLICATION live FOR ALL TABLES")
        # The query driver accepts changed tables only if its logs have a change.
        write_changes(1)
        shutil.copytree(options.directory / "changes", options.directory / "queries")
        for name in options.subscribers:
            start_server, port = (start_postgres, options.port + 1) if name == "postgres" else (start_convoy, options.port + 10)
            with start_server(name, port), open_connection(port) as subscriber:
                measure_subscriber(name, port, source, subscriber)


if __name__ == "__main__":
    options = parse_options()
    main()
