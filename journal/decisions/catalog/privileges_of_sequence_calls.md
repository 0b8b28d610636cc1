# Where a call of a sequence function is checked

PostgreSQL needs `USAGE` on the schema only for a name that the statement itself looks up. It needs nothing for the default of an identity column,
and a view reads a sequence as its owner. Convoy's call receives a name at run time, and did not know where that was from.

| Option | Result |
|---|---|
| Check the schema at every call | Breaks a default whose sequence is in a closed schema. |
| Check only at binding | Misses computed names, and a revocation after a write was prepared. |
| One internal function for each case | The analysis of the order of calls would have to know all of them. |
| The binder appends a `SequenceCheck` to the session's key | Chosen. The function keeps its signature. A statement cannot forge the value, since only system functions may call `convoy_sequence`. |
