# One copy of an enum's labels

Each `SqlType` of an enum has its definition. The copies exhausted heaps ([stress-1](../../fixes/catalog/enum_columns_heap_stress-1.md)).

| Option | Result |
|---|---|
| A type has only the enum's id | Every function, message and replica that formats a value would need a catalog. It is a new format, so a cluster that the copies have stopped could not use it before it serves again. |
| Count the copies against the catalog's limit | Refuses ordinary schemas, changes the result of logged entries, and repairs no stopped cluster. |
| Intern the lists, and encode references (chosen) | Release 0.3.0 decodes references in every record, so no cluster version is needed. Old files decode to one copy. |

Some results of log entries depend on the size or the hash of an encoding. These use `RecordCodec.writeExpanded`, which streams the bytes of 0.3.0.

What remains is one copy for each message, each scan of a plan, each logged write and each table of a shard's manifest, and one for each older definition with which a column history began. A gateway limits the last kind to 16 MiB (`ExtremeInputTest`).
