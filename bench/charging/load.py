"""Creates the schema in Convoy and in the reference PostgreSQL, and copies the same rows into both."""

import re
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import psycopg
from dataset import CONNECTORS_PER_SITE, DAY_COUNT, Dataset


def copy_day(options, day: int) -> None:
    data = Dataset(options.sessions_per_day)
    indexes = range(day * data.sessions_per_day, (day + 1) * data.sessions_per_day)
    tables = {
        "connectors": map(data.create_connector, range(0 if day else data.site_count * CONNECTORS_PER_SITE)),
        "sessions": map(data.create_session, indexes),
        "readings": (data.create_reading(index, number) for index in indexes for number in range(2)),
        "payments": (data.create_payment(index, 1, index % 13 > 0) for index in indexes if index % 10),
    }
    with (psycopg.connect(options.nodes[day % len(options.nodes)], autocommit=True) as convoy,
          psycopg.connect(options.reference, autocommit=True) as reference):
        for table, rows in tables.items():
            statement = f"COPY {table} FROM STDIN"
            with convoy.cursor().copy(statement) as convoy_copy, reference.cursor().copy(statement) as reference_copy:
                for row in rows:
                    convoy_copy.write_row(row)
                    reference_copy.write_row(row)


def load_tables(options) -> None:
    schema = Path(__file__).with_name("schema.sql").read_text()
    with psycopg.connect(options.nodes[0], autocommit=True) as convoy, psycopg.connect(options.reference, autocommit=True) as reference:
        for statement in schema.split(";"):
            convoy.execute(statement)
            reference.execute(re.sub(r"WITH \(sort_key.*", "", statement))
        with ProcessPoolExecutor(options.processes) as executor:
            list(executor.map(partial(copy_day, options), range(DAY_COUNT)))
        convoy.execute("ANALYZE")
        reference.execute("VACUUM ANALYZE")
