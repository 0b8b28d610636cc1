# The catalog types across an upgrade

An independent tester (a model) ran 61 queries on a three-node cluster of `8e48acdc`, before and after its upgrade. Closes sqltest-1, 3, 4 and parts of 6, 7 and 8.

| Problem | Decision | Rejected |
|---|---|---|
| A stored `regclass` held a hash of the name, and denoted nothing afterwards | The conversion records each relation's OIDs in `CatalogMap.FIXED_OIDS` | Rewriting the values: the columns are plain `bigint`, so nothing identifies them |
| `table_name = 'a name above 63 bytes'` found no row, since only the literal was cut | Input of a `name` keeps an existing object's name whole, as an identifier does | Cutting the catalog's values: two names can share 63 bytes |
| A partial index on `n::oid > 0` returned 8 of 17 rows, since `(-1)::oid` changed | Predicate version 2: an older index with a cast to a catalog type is not read | Rebuilding it, for the reason in K23 |
| `restore` refused a `regproc` that named an overloaded function | `backup` writes its OID, which is the same in every cluster | |

## Not changed

- The OIDs of roles, constraints and system relations change once. So does that of a relation whose hash is adjacent to another's, since their row types would share an OID.
- A stored view follows PostgreSQL's type rules, so `coalesce(current_user, note)` is a `name` and cuts `note` to 63 bytes. [N14](../../fixes/catalog/view_types_after_upgrade_N14.md) has since changed that.
