# Journal

Each entry describes a problem, the options that were tried with their numbers, and what failed. Entries describe the code of their time;
the [manual](../README.md#documentation) describes today's.

`decisions/` has the designs, and `fixes/` the bugs. A fix's file name ends with the id under which the bug was reported, such as `K58`, if it had one.

| Topic | Subject | Entries |
|---|---|---|
| `optimizer` | Unnesting, plan search and rewrites | [decisions](decisions/README.md#optimizer), [fixes](fixes/README.md#optimizer) |
| `execution` | Operators, exchanges, scheduling and caches | [decisions](decisions/README.md#execution), [fixes](fixes/README.md#execution) |
| `storage` | Segments, indexes and compaction | [decisions](decisions/README.md#storage), [fixes](fixes/README.md#storage) |
| `transactions` | Commits, conflicts and locks | [decisions](decisions/README.md#transactions), [fixes](fixes/README.md#transactions) |
| `recovery` | Raft logs, disks, the recovery gate and accepted losses | [decisions](decisions/README.md#recovery), [fixes](fixes/README.md#recovery) |
| `cluster` | Nodes, the network, memory and upgrades | [decisions](decisions/README.md#cluster), [fixes](fixes/README.md#cluster) |
| `catalog` | Definitions, roles and system catalogs | [decisions](decisions/README.md#catalog), [fixes](fixes/README.md#catalog) |
| `sql` | Syntax, types and functions | [decisions](decisions/README.md#sql), [fixes](fixes/README.md#sql) |
| `clients` | The protocol, sessions and drivers | [decisions](decisions/README.md#clients), [fixes](fixes/README.md#clients) |
| `transfer` | Import, backup and restore | [decisions](decisions/README.md#transfer), [fixes](fixes/README.md#transfer) |
| `testing` | Test methods and documents | [decisions](decisions/README.md#testing), [fixes](fixes/README.md#testing) |
| `benchmark` | Measurements and load drivers | [decisions](decisions/README.md#benchmark) |
