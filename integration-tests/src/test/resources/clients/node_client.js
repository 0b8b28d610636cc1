// Exercises node-postgres against the server that the PG* environment variables name.
const assert = require("node:assert/strict");
const { Client } = require("pg");
const Cursor = require("pg-cursor");

async function main() {
  const client = new Client({ statement_timeout: 30000 });
  await client.connect();
  await client.query("DROP TABLE IF EXISTS node_items; CREATE TABLE node_items (id integer PRIMARY KEY, price numeric(6, 2), seen_at timestamptz)");
  const seenAt = new Date("2026-05-06T07:08:09.123Z");
  const inserted = await client.query("INSERT INTO node_items SELECT id, $1, $2 FROM generate_series(1, $3) id", [1.5, seenAt, 250]);
  assert.equal(inserted.rowCount, 250);
  const { rows } = await client.query("SELECT max(id), count(*), sum(price), min(seen_at) FROM node_items WHERE id <= $1", [10]);
  assert.deepEqual(rows, [{ max: 10, count: "10", sum: "15.00", min: seenAt }]);
  await assert.rejects(client.query("SELECT * FROM missing_table"), { code: "42P01" });

  const cursor = client.query(new Cursor("SELECT id FROM node_items WHERE id > $1 ORDER BY id", [20]));
  const pageSizes = [];
  for (let page = await cursor.read(100); page.length > 0; page = await cursor.read(100)) {
    pageSizes.push(page.length);
  }
  assert.deepEqual(pageSizes, [100, 100, 30]);
  await client.end();
}

main();
