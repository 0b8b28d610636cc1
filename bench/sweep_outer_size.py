#!/usr/bin/env python3
"""Times three subqueries under each strategy, with 1 to 5 million outer rows, and prints a Markdown table.

It needs psycopg 3, and a cluster on which `bin/convoy bench freight load --size local` has run.
"""

import argparse
import statistics
import time

import psycopg

STRATEGIES = ["auto", "batched_apply", "magic_set", "unnest"]
OUTER_ROW_COUNTS = [1, 100, 10_000, 100_000, 1_000_000, 5_000_000]
OUTER_ROWS = "FROM shipments s WHERE s.shipment_id BETWEEN 38000001 AND 38000000 + {row_count}"
QUERIES = {
    "customer": f"""SELECT count(*) {OUTER_ROWS} AND s.cost > (SELECT avg(p.cost) FROM shipments p
        WHERE p.customer_id = s.customer_id AND p.ship_date BETWEEN DATE '2026-12-14' AND DATE '2026-12-20')""",
    "invoices": f"SELECT sum((SELECT sum(i.amount) FROM invoices i WHERE i.shipment_id = s.shipment_id)) {OUTER_ROWS}",
    "tracking": f"""SELECT count(*) {OUTER_ROWS} AND EXISTS (SELECT 1 FROM shipments p
        WHERE p.tracking_code = s.tracking_code AND p.shipment_id <> s.shipment_id
        AND p.ship_date BETWEEN DATE '2026-12-23' AND DATE '2026-12-27')""",
}


def measure_strategies(connection, sql, round_count):
    """Returns the median milliseconds of each strategy over `round_count` alternating runs."""
    durations = {strategy: [] for strategy in STRATEGIES}
    answers = set()
    for _ in range(round_count):
        for strategy in STRATEGIES:
            connection.execute(f"SET convoy.subquery_strategy = {strategy}")
            start = time.perf_counter()
            answers.add(connection.execute(sql).fetchone())
            durations[strategy].append((time.perf_counter() - start) * 1000)
    if len(answers) > 1:
        raise SystemExit(f"the strategies return different answers, {answers}, for: {sql}")
    return [statistics.median(durations[strategy]) for strategy in STRATEGIES]


def find_chosen_form(connection, sql):
    connection.execute("SET convoy.subquery_strategy = auto")
    lines = connection.execute(f"EXPLAIN (ALTERNATIVES) {sql}")
    return next((line.split()[0].rstrip(":") for (line,) in lines if "chosen" in line), "-")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connection", default="host=127.0.0.1 port=5544 user=convoy dbname=convoy")
    parser.add_argument("--rounds", type=int, default=15)
    options = parser.parse_args()
    cases = [
        (name, row_count, template.format(row_count=row_count))
        for name, template in QUERIES.items()
        for row_count in OUTER_ROW_COUNTS
    ]
    with psycopg.connect(options.connection, autocommit=True, prepare_threshold=None) as connection:
        connection.execute("SET convoy.enable_cache = off")
        for _, _, sql in cases:
            measure_strategies(connection, sql, round_count=3)  # Warms up the JIT compiler.
        print(f"| Subquery | Outer rows | {' | '.join(STRATEGIES)} | Chosen | auto / best |")
        print("|---" * (len(STRATEGIES) + 4) + "|")
        for name, row_count, sql in cases:
            medians = measure_strategies(connection, sql, options.rounds)
            columns = " | ".join(f"{median:.1f}" for median in medians)
            ratio = medians[0] / min(medians[1:])
            print(f"| {name} | {row_count:,} | {columns} | {find_chosen_form(connection, sql)} | {ratio:.2f} |")


if __name__ == "__main__":
    main()
