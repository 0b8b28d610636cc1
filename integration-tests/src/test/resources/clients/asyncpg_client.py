"""Uses Convoy through asyncpg: a pool, which resets each connection, arrays and binary COPY."""

import asyncio
import datetime
import decimal
import io
import uuid

import asyncpg

ROW_COUNT = 10_000


def create_record(number):
    if number % 7 == 0:
        return (number, None, None, None, None)
    time = datetime.datetime(2026, 1, 1, tzinfo=datetime.timezone.utc) + datetime.timedelta(seconds=number)
    return (number, f"Malmö\n{number}", decimal.Decimal(number) / 100, time, uuid.UUID(int=number))


async def check_rejected_input(connection, data, expected_sqlstate):
    try:
        await connection.copy_to_table("parcels", source=io.BytesIO(data), format="binary")
    except asyncpg.PostgresError as error:
        assert error.sqlstate == expected_sqlstate, error
    else:
        raise AssertionError(f"expected SQLSTATE {expected_sqlstate}")


async def check_binary_copy(connection):
    await connection.execute(
        "CREATE TEMP TABLE parcels (id bigint, note text, cost numeric(12, 2), sent_at timestamptz, code uuid)"
    )
    records = [create_record(number) for number in range(ROW_COUNT)]
    await connection.copy_records_to_table("parcels", records=records)
    output = io.BytesIO()
    await connection.copy_from_table("parcels", output=output, format="binary")
    data = output.getvalue()
    await connection.execute("TRUNCATE parcels")
    for damaged in (b"1\ttext\n", data[:-5], data + b"x"):
        await check_rejected_input(connection, damaged, "22P04")
    await check_rejected_input(connection, data.replace(b"Malm", b"Ma\0m"), "22021")
    await connection.copy_to_table("parcels", source=io.BytesIO(data), format="binary")
    assert [tuple(row) for row in await connection.fetch("SELECT * FROM parcels ORDER BY id")] == records


async def check_arrays(connection):
    """The driver looks up each array type with a recursive query."""
    for type_name, value in zip(("bigint", "varchar", "numeric", "timestamptz", "uuid"), create_record(1), strict=True):
        assert await connection.fetchval(f"SELECT $1::{type_name}[]", [value, None]) == [value, None]
    assert await connection.fetchval("SELECT count(*) FROM parcels WHERE id = ANY($1::integer[])", [1, 2, -1]) == 2


async def check_catalog_types(connection):
    """The driver reads the fields of a table's row type from pg_attribute."""
    await connection.execute("CREATE TABLE docks AS SELECT 1 AS id, 'north' AS label")
    assert await connection.fetchval("SELECT ROW(id, label, NULL::date) FROM docks") == (1, "north", None)
    assert dict(await connection.fetchval("SELECT docks FROM docks")) == {"id": 1, "label": "north"}
    oid = await connection.fetchval("SELECT oid FROM pg_class WHERE relname = $1", "docks")
    row = await connection.fetchrow("SELECT oid::regclass, relkind FROM pg_class WHERE oid = $1 AND oid = $2::regclass", oid, "docks")
    assert tuple(row) == ("docks", b"r")
    await connection.execute("DROP TABLE docks")


async def main():
    async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
        async with pool.acquire() as connection:
            process_id = await connection.fetchval("SELECT pg_backend_pid()")
            await check_binary_copy(connection)
            await check_arrays(connection)
            await check_catalog_types(connection)
            await connection.execute("SET statement_timeout = '1h'")
        assert await pool.fetchval("SELECT pg_backend_pid()") == process_id
        assert await pool.fetchval("SHOW statement_timeout") == "0"


asyncio.run(main())
