"""Measures queries on rows that arrived after the last ANALYZE, on an empty cluster. Needs psycopg.

Each query runs at once, after a pause in which the statistics may be refreshed, and after another ANALYZE.
"""

import argparse
import statistics
import time
from pathlib import Path

import psycopg

Q02 = Path(__file__).parent / "src/main/resources/dev/convoy/bench/freight/queries/q02_above_trailing_average.sql"
INSERT_SHIPMENTS = """INSERT INTO shipments
SELECT n, CASE WHEN random() < 0.4 THEN 1 ELSE pow(2000, random())::int END, timestamp '2026-11-27' + n * interval '432 milliseconds',
       'level ' || n % 3, (random() * 900)::numeric(12, 2) FROM generate_series({}, {}) n"""
INSERT_PASSES = "INSERT INTO passes SELECT {} + n, timestamp '{}' + n * interval '1 second', {} FROM generate_series(1, {}) n"
BAND_JOIN = "SELECT count(*) FROM passes a JOIN passes b ON b.passed_at BETWEEN a.passed_at - interval '2 seconds' AND a.passed_at WHERE "
NEW_DAY = "a.passed_at >= '2026-11-13' AND b.passed_at >= '2026-11-13'"
QUERIES = {
    "q02": Q02.read_text().replace("{day}", "2027-01-01").replace("{factor}", "1.2"),
    "band join": BAND_JOIN + NEW_DAY,
    "band join by a new key": BAND_JOIN + NEW_DAY + " AND a.tenant = b.tenant",
    "band join of a new tenant": BAND_JOIN + "a.tenant = 1000000 AND b.tenant = 1000000",
}


def measure_query(connection: psycopg.Connection, sql: str, run_count: int) -> str:
    runs = []
    for _ in range(run_count):
        start = time.monotonic()
        try:
            rows = connection.execute(sql).fetchall()
        except psycopg.errors.QueryCanceled:
            return "timeout"
        elapsed_ms = 1000 * (time.monotonic() - start)
        runs.append((elapsed_ms, *connection.execute("SELECT cpu_ms, network_bytes / 1e6::float8 FROM convoy.last_query").fetchone()))
    elapsed_ms, cpu_ms, megabytes = map(statistics.median, zip(*runs))
    return f"{elapsed_ms:7.0f} ms {cpu_ms:7.0f} CPU ms {megabytes:6.2f} MB  {rows[0]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("uri", help="a connection string")
    parser.add_argument("--runs", type=int, default=7, help="runs of each query, whose median is printed")
    parser.add_argument("--pause", type=float, default=10, help="seconds")
    options = parser.parse_args()
    with psycopg.connect(options.uri, autocommit=True, prepare_threshold=None) as connection:
        connection.execute("""CREATE TABLE shipments (shipment_id bigint PRIMARY KEY, lane_id integer NOT NULL, shipped_at timestamp NOT NULL,
                              service_level text NOT NULL, cost numeric(12, 2))""")
        connection.execute("CREATE TABLE passes (pass_id bigint PRIMARY KEY, passed_at timestamp NOT NULL, tenant integer NOT NULL)")
        connection.execute(INSERT_SHIPMENTS.format(0, 6_999_999))
        connection.execute(INSERT_PASSES.format(0, "2026-11-01", "n % 100000", 1_000_000))
        connection.execute("ANALYZE")
        connection.execute("SET convoy.enable_cache = off")
        for sql in QUERIES.values():
            measure_query(connection, sql.replace("2027-01-01", "2026-12-30").replace("2026-11-13", "2026-11-11"), 3 * options.runs)
        connection.execute(INSERT_SHIPMENTS.format(7_000_000, 7_199_999))
        connection.execute(INSERT_PASSES.format(1_000_000, "2026-11-13", 1_000_000, 80_000))
        connection.execute("SET statement_timeout = '8s'")
        phases = {"at once": lambda: None, "after the pause": lambda: time.sleep(options.pause), "analyzed": lambda: connection.execute("ANALYZE")}
        for phase, prepare_phase in phases.items():
            prepare_phase()
            for name, sql in QUERIES.items():
                print(f"{phase:16}{name:28}{measure_query(connection, sql, options.runs)}", flush=True)
        connection.execute("DROP TABLE shipments, passes")


if __name__ == "__main__":
    main()
