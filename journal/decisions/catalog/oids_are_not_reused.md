# An OID is not reused

A stored `regclass` denoted another relation in three cases, which a comparison with PostgreSQL 15 or a restore showed. Closes sqltest-6, 7 and 8.

| Problem | Decision | Rejected |
|---|---|---|
| A recreated index had the OID of the dropped one | The OID is a hash of `IndexDescriptor.nonce` too | The index id: `TRUNCATE` and rewrites change it |
| So had a new primary key | The OID is a hash of its column ids | |
| A dropped table's OID is restored as a number, and every cluster started at 16,384 | The first OID derives from the cluster id | Changing the number in the backup: it alters data, and misses `oid` columns |

Two clusters that have allocated n ids each overlap with a probability of about n in 33 million.

An `oidvector` sorts by its length first in `ObjectVector`, which knows its type. Boxed values have none, so `<`, `least` and their relatives raise `0A000`;
a typed comparison would have to reach every range that the optimizer derives.
