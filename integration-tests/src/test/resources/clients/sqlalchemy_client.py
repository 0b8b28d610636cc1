"""Exercises SQLAlchemy and pandas against the server that the PG* environment variables name."""

import pandas
import sqlalchemy

for driver in ("psycopg", "psycopg2"):
    engine = sqlalchemy.create_engine(f"postgresql+{driver}://")
    frame = pandas.DataFrame({
        "id": range(3000),
        "label": [f"row {index}" for index in range(3000)],
        "weight": [index / 4 for index in range(3000)],
        "seen_at": pandas.date_range("2026-01-01", periods=3000, freq="h"),
    })
    frame.to_sql("pandas_items", engine, if_exists="replace", index=False)
    for actual in (pandas.read_sql("SELECT * FROM pandas_items", engine), pandas.read_sql_table("pandas_items", engine)):
        pandas.testing.assert_frame_equal(actual.sort_values("id", ignore_index=True), frame, check_dtype=False)

    with engine.begin() as connection:
        connection.exec_driver_sql("DROP TABLE IF EXISTS alchemy_items")
        connection.exec_driver_sql("CREATE TABLE alchemy_items (a integer, b varchar(9) DEFAULT 'x', c numeric(7, 2), PRIMARY KEY (b, a))")
    table = sqlalchemy.Table("alchemy_items", sqlalchemy.MetaData(), autoload_with=engine)
    assert [str(column.type) for column in table.columns] == ["INTEGER", "VARCHAR(9)", "NUMERIC(7, 2)"]
    assert [column.name for column in table.primary_key] == ["b", "a"]
    assert "alchemy_items" in sqlalchemy.inspect(engine).get_table_names()
    assert "public" in sqlalchemy.inspect(engine).get_schema_names()

    # to_sql indexes the frame's index, and reflects the table before it replaces it.
    for _ in range(2):
        frame.head(3).to_sql("pandas_indexed", engine, if_exists="replace")
    assert len(pandas.read_sql_table("pandas_indexed", engine)) == 3
    assert [index["column_names"] for index in sqlalchemy.inspect(engine).get_indexes("pandas_indexed")] == [["index"]]
    with engine.begin() as connection:
        vectors = connection.exec_driver_sql("""
            SELECT indkey::text, indkey[0], indoption::text, conkey FROM pg_index JOIN pg_constraint ON conindid = indexrelid
            WHERE indrelid = 'alchemy_items'::regclass""").one()
        assert vectors == ("2 1", 2, "0 0", [2, 1]), vectors
        connection.exec_driver_sql("DROP TABLE pandas_indexed")
