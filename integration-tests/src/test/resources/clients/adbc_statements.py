"""Sends through libpq the kinds of statements that versions 1.x of ADBC's PostgreSQL driver send."""

import psycopg

HEADER = b"PGCOPY\n\xff\r\n\0" + bytes(8)
ROW = b"\0\1\0\0\0\4\0\0\0\7"
TRAILER = b"\xff\xff"


def read_messages(connection, query):
    with connection.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT binary)") as copy:
        return [bytes(message) for message in copy]


with psycopg.connect() as connection:
    receive_functions = dict(
        connection.execute(
            "SELECT typname, typreceive FROM pg_catalog.pg_type"
            " WHERE (typreceive != 0 OR typsend != 0) AND typtype != 'r' AND typreceive::TEXT != 'array_recv'"
        ).fetchall()
    )
    assert receive_functions["int8"] == "int8recv"
    assert receive_functions["timestamptz"] == "timestamptz_recv"
    assert "_int8" not in receive_functions

    for kind, table in (("TABLE", '"public" . "Arrow"'), ("TEMPORARY TABLE", 'pg_temp . "Arrow"')):
        connection.execute(f'CREATE {kind} {table} ("id" INTEGER)')
        columns = connection.execute(
            "SELECT attname, atttypid FROM pg_catalog.pg_attribute WHERE attrelid = %s::regclass::oid", [table]
        )
        assert columns.fetchall() == [("id", 23)]
        assert read_messages(connection, f"TABLE {table}") == [HEADER + TRAILER]
        with connection.cursor().copy(f'COPY {table} ("id") FROM STDIN WITH (FORMAT binary)') as copy:
            copy.write(HEADER + ROW)
        assert read_messages(connection, f"TABLE {table}") == [HEADER + ROW, TRAILER]
    connection.rollback()
