"""Replays a run in PostgreSQL in commit order, and compares row counts, the sampled answers at their snapshots, and all final rows."""

import bisect
import hashlib
import itertools
from concurrent.futures import ProcessPoolExecutor

import psycopg
from changes import ChangeStream, apply_changes
from clients import QUERIES, Request, execute_query

TABLES = ["connectors", "sessions", "readings", "payments"]
INDEX_COLUMNS = {
    "sessions_by_operator": "operator_id, started_at, session_id, site_id, connector_number, account_id, state, energy_wh, price, vehicle",
    "sessions_by_site": "site_id, started_at, session_id, operator_id, connector_number, state, energy_wh, price",
}


def compute_checksum(connection_string: str, query: str) -> int:
    with psycopg.connect(connection_string, options="-c TimeZone=UTC") as connection, connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
        return sum(int.from_bytes(hashlib.md5(line).digest(), "big") for data in copy for line in bytes(data).splitlines())


def compare_checksums(options) -> list[str]:
    queries = {table: (f"SELECT * FROM {table}",) * 2 for table in TABLES}
    for index, columns in INDEX_COLUMNS.items():
        queries[index] = f"SELECT {columns} FROM convoy_index.{index}", f"SELECT {columns} FROM sessions"
    with ProcessPoolExecutor(options.processes) as executor:
        checksums = {name: executor.map(compute_checksum, [options.nodes[0], options.reference], pair) for name, pair in queries.items()}
        return [f"the checksum of {name} differs" for name, (actual, expected) in checksums.items() if actual != expected]


def find_stale_answers(requests: list[Request]) -> list[str]:
    commits = sorted((request.scheduled_time + request.latency, request.version) for request in requests if request.name == "change" and request.version)
    acknowledged_versions = list(itertools.accumulate((version for _, version in commits), max, initial=0))
    return [f"{request.name} read the stale snapshot {request.version}" for request in requests
            if request.rows is not None and request.version < acknowledged_versions[bisect.bisect(commits, (request.scheduled_time,))]]


def replay_requests(options, stream: ChangeStream, requests: list[Request]) -> list[str]:
    differences = []
    with psycopg.connect(options.reference, autocommit=True, options="-c plan_cache_mode=force_custom_plan") as reference:
        for request in sorted((request for request in requests if request.version), key=lambda request: (request.version, request.name != "change")):
            if request.name == "change":
                actual = request.changed_row_count
                expected = apply_changes(reference.cursor(), stream.create_changes(*request.parameters)[0], "batch")
            else:
                actual = request.rows
                name = f"{request.name}_reference" if f"{request.name}_reference" in QUERIES else request.name
                expected, _ = execute_query(reference, name, request.parameters, options.policy)
            if actual != expected:
                differences.append(f"{request.name} {request.parameters} at version {request.version}: {actual}, expected {expected}")
    return differences
