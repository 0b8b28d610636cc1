"""Uses Convoy through ADBC's PostgreSQL driver: ingestion, queries and metadata."""

import datetime
import decimal
import unittest

import pandas as pd
import pyarrow as pa
from adbc_driver_postgresql import dbapi

ROW = {
    "note": "Malmö",
    "id": 7,
    "sent_at": datetime.datetime(2026, 1, 1, tzinfo=datetime.timezone.utc),
    "weight": 1.5,
    "is_late": True,
    "day": datetime.date(2026, 1, 2),
}
ROWS = pa.Table.from_pylist([ROW] * 5000 + [{}])


def read_table(connection, query):
    with connection.cursor() as cursor:
        cursor.execute(query)
        return cursor.fetch_arrow_table()


def check_ingestion(connection, cursor):
    assert cursor.adbc_ingest("adbc_parcels", ROWS, mode="replace") == len(ROWS)
    assert read_table(connection, "SELECT * FROM adbc_parcels ORDER BY id") == ROWS
    cursor.adbc_ingest("adbc_parcels", ROWS, mode="append")
    cursor.executemany("INSERT INTO adbc_parcels (id, note) VALUES ($1, $2)", [(1, "a"), (2, "b")])
    assert len(read_table(connection, "TABLE adbc_parcels")) == 2 * len(ROWS) + 2
    # Version 0.11 of the driver encodes some other scales wrongly, also for PostgreSQL.
    cursor.adbc_ingest("adbc_costs", pa.table({"cost": [decimal.Decimal("-12.3456")]}), temporary=True)
    assert read_table(connection, "SELECT cost::text FROM adbc_costs").to_pylist() == [{"cost": "-12.3456"}]


def check_metadata(connection, cursor):
    assert connection.adbc_get_table_schema("adbc_parcels") == ROWS.schema
    assert cursor.adbc_execute_schema("TABLE adbc_parcels") == ROWS.schema
    cursor.execute("CREATE TABLE adbc_keys (a integer, b text, c date, PRIMARY KEY (b, a))")
    objects = connection.adbc_get_objects(catalog_filter="convoy", db_schema_filter="public", table_name_filter="adbc_k%")
    [catalog] = objects.read_all().to_pylist()
    [table] = catalog["catalog_db_schemas"][0]["db_schema_tables"]
    positions = [(column["column_name"], column["ordinal_position"]) for column in table["table_columns"]]
    assert positions == [("a", 1), ("b", 2), ("c", 3)]
    [key] = table["table_constraints"]
    assert (key["constraint_type"], sorted(key["constraint_column_names"])) == ("PRIMARY KEY", ["a", "b"])


with dbapi.connect("postgresql://") as connection:
    with connection.cursor() as cursor:
        check_ingestion(connection, cursor)
    with connection.cursor() as cursor:
        check_metadata(connection, cursor)
    pd.DataFrame({"weight": [1, 2]}).to_sql("adbc_frame", connection, index=False)
    assert pd.read_sql_table("adbc_frame", connection)["weight"].sum() == 3
    with unittest.TestCase().assertRaisesRegex(dbapi.Error, "division by zero"):
        read_table(connection, "SELECT 1 / (id - 7) FROM adbc_parcels")
    connection.rollback()
