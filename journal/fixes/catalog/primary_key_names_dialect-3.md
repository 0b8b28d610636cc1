# dialect-3: a primary key does not keep its name

Found by an independent tester (a model).

**Symptom.** After `CONSTRAINT pk_named PRIMARY KEY`, the catalog shows `TABLE_pkey`, and `ON CONFLICT ON CONSTRAINT pk_named` raises 42704. Renaming
the table renames its key.

**Cause.** The name is not stored, but derived from the table's.

**Fix.** Open, and none was tried. The name would have to be part of the stored table definition, from which the shards also build the message of a
duplicate key, and of backups. The 42704 says how a key is named, and no row is affected.

**Test.** `known-issues/dialect-3_named_primary_key.slt`.

**Cost.** None.
