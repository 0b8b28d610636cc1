"""Open-loop clients. Each function run_* is one process, and its latencies count from the scheduled arrival."""

import itertools
import math
import queue
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

import psycopg
from changes import ChangeStream, apply_changes
from dataset import DAY_COUNT, FIRST_DAY, Dataset, create_reference, create_uuid

QUERIES = dict(re.findall(r"-- (\w+)\n(.*?);", Path(__file__).with_name("queries.sql").read_text(), re.DOTALL))
TIMEOUT_SECONDS = 20


@dataclass(slots=True)
class Request:
    scheduled_time: float
    name: str
    latency: float = math.inf
    error: str | None = None
    version: int | None = None  # The commit version of a change, or the snapshot version of a sampled query
    parameters: tuple | dict = ()
    rows: list | None = None
    changed_row_count: int = 0
    retry_count: int = 0


def execute_query(connection, name: str, parameters: dict, has_policy: bool, reads_version: bool = False) -> tuple[list, int | None]:
    """Returns the rows and the snapshot version. Under the policy, a portal query has no condition on the operator."""

    def fetch_rows(text: str):
        rows = connection.execute(text, parameters, prepare=True).fetchall()
        return rows, connection.execute("SELECT snapshot_version FROM convoy.last_query").fetchone()[0] if reads_version else None

    if not (has_policy and name.startswith("portal")):
        return fetch_rows(QUERIES[name])
    with connection.transaction():
        connection.execute("SET LOCAL ROLE portal")
        connection.execute("SELECT set_config('app.operator_id', %s, true)", [str(parameters["operator"])])
        return fetch_rows(re.sub(r"(\w\.)?operator_id = %\(operator\)s", "true", QUERIES[name]))


def run_open_loop(options, barrier, rate: float, names: list[str], connection_indexes: range, send_request) -> list[Request]:
    pending = queue.SimpleQueue()

    def serve_requests(index: int, connection) -> None:
        with connection:
            while request := pending.get():
                if time.monotonic() - request.scheduled_time > TIMEOUT_SECONDS:
                    request.error = f"no free connection within {TIMEOUT_SECONDS} s"
                    continue
                try:
                    send_request(index, connection, request)
                    request.latency = time.monotonic() - request.scheduled_time
                except psycopg.Error as error:
                    request.error = f"{error.sqlstate} {error}"[:120]

    connections = [psycopg.connect(options.nodes[index % len(options.nodes)], autocommit=True) for index in connection_indexes]
    requests = []
    with ThreadPoolExecutor(len(connections)) as executor:
        results = executor.map(serve_requests, connection_indexes, connections)
        barrier.wait()
        arrival_time = time.monotonic()
        end_time = arrival_time + options.warm_up + options.duration
        while (arrival_time := arrival_time + random.expovariate(rate)) < end_time:
            time.sleep(max(0, arrival_time - time.monotonic()))
            requests.append(Request(arrival_time, random.choice(names)))
            pending.put(requests[-1])
        for _ in connections:
            pending.put(None)
        list(results)
    return requests


def draw_parameters(data: Dataset, name: str) -> dict:
    """Nine queries in ten draw the operator uniformly, and one in proportion to its size. Recent days are frequent."""
    day = DAY_COUNT - 1 - min(int(random.expovariate(0.5)), DAY_COUNT - 1)
    session_index = day * data.sessions_per_day + random.randrange(data.sessions_per_day)
    operator = data.get_session_connector(create_uuid("session", session_index))[0]
    if name != "portal_receipt" and random.random() < 0.9:
        operator = random.randrange(1, data.site_count // 4)
    return {"operator": operator, "day": FIRST_DAY + timedelta(days=day), "reference": create_reference(session_index, 1)}


def run_queries(options, barrier, rate: float, names: list[str], connection_indexes: range, sample_fraction: float) -> list[Request]:
    def send_query(_, connection, request: Request) -> None:
        parameters = draw_parameters(Dataset(options.sessions_per_day), request.name)
        is_sampled = random.random() < sample_fraction
        rows, version = execute_query(connection, request.name, parameters, options.policy, is_sampled)
        if is_sampled:
            request.parameters, request.rows, request.version = parameters, rows, version

    return run_open_loop(options, barrier, rate, names, connection_indexes, send_query)


def run_changes(options, barrier, rate: float, stream: ChangeStream, writers: range, first_new_session: int) -> list[Request]:
    next_sessions = {writer: first_new_session + writer for writer in writers}

    def send_changes(writer: int, connection, request: Request) -> None:
        request.parameters = random.getrandbits(64), writer, next_sessions[writer]
        changes, next_sessions[writer] = stream.create_changes(*request.parameters)
        for request.retry_count in itertools.count():
            try:
                with connection.transaction():
                    row_count = apply_changes(connection.cursor(), changes, options.change_form)
                break
            except psycopg.errors.SerializationFailure:
                continue
        request.changed_row_count = row_count
        request.version = connection.execute("SELECT commit_version FROM convoy.last_query").fetchone()[0]

    return run_open_loop(options, barrier, rate / stream.rows_per_transaction, ["change"], writers, send_changes)
