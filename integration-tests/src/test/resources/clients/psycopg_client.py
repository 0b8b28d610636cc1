"""Exercises psycopg 3 against the server that the PG* environment variables name."""

import datetime
import decimal
import uuid

import psycopg

VALUES = [
    None, True, 1, 70000, 2**40, 10**30, -0.5, decimal.Decimal("12.3400"), "Köln", datetime.date(2026, 2, 28),
    datetime.datetime(2026, 2, 28, 1, 2, 3, 4), datetime.datetime(2026, 2, 28, tzinfo=datetime.timezone.utc),  # noqa: DTZ001
    datetime.timedelta(days=-3, seconds=5), uuid.UUID(int=7), [1, None, 3],
]

with psycopg.connect() as connection:
    for value in VALUES:
        for is_binary in (False, True):
            for _ in range(7):  # The sixth execution prepares the statement.
                actual = connection.execute("SELECT %s", [value], binary=is_binary).fetchone()[0]
                assert actual == value, (actual, value)

    connection.execute("DROP TABLE IF EXISTS psycopg_items")
    connection.execute("CREATE TABLE psycopg_items (id integer PRIMARY KEY, label text, day date)")
    cursor = connection.cursor()
    cursor.executemany("INSERT INTO psycopg_items VALUES (%s, %s, %s)", [(id, f"item {id}", "2026-01-01") for id in range(500)])
    assert cursor.rowcount == 500
    try:
        with connection.transaction():
            cursor.executemany("INSERT INTO psycopg_items (id) VALUES (%s)", [(900,), (3,), (901,)])
        raise AssertionError("expected a unique violation")
    except psycopg.errors.UniqueViolation:
        pass
    with cursor.copy("COPY psycopg_items (id, label) FROM STDIN") as copy:
        copy.write_row((500, "tab\tand\nnewline"))
    connection.commit()

    assert connection.execute("SELECT count(*) FROM psycopg_items WHERE id = ANY(%s) OR label = %s", [[1, 2, 900], "item 7"]).fetchone() == (3,)
    with connection.cursor(name="paged") as paged:
        paged.execute("SELECT id FROM psycopg_items WHERE id >= %s ORDER BY id", [100])
        assert paged.fetchmany(2) == [(100,), (101,)]
        assert len(list(paged)) == 399
    with connection.cursor(name="unused"):
        pass
    with cursor.copy("COPY (SELECT label FROM psycopg_items WHERE id = 500) TO STDOUT") as copy:
        assert list(copy.rows()) == [("tab\tand\nnewline",)]

    connection.execute("CREATE TABLE psycopg_sources (source regclass, types regtype[])")
    with cursor.copy("COPY psycopg_sources FROM STDIN") as copy:
        copy.write("PG_CLASS\t{int4}\n")
    with cursor.copy("COPY psycopg_sources TO STDOUT") as copy:
        assert list(copy.rows()) == [("pg_class", "{integer}")]
    with connection.cursor(name="sources") as sources:
        sources.execute("SELECT source FROM psycopg_sources WHERE source = %s::regclass", ["pg_class"])
        assert sources.fetchall() == [("pg_class",)]
    assert connection.execute("SELECT source FROM psycopg_sources", binary=True).fetchone() == ((1259).to_bytes(4, "big"),)
    connection.rollback()
