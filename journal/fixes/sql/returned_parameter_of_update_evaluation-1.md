# evaluation-1: `UPDATE ... RETURNING $1` returned the parameter as the column's domain had changed it

Found by the developer. A regression since 0.3.0.

**Symptom.** `UPDATE t SET code = $1 RETURNING $1` returned the value padded to a `char(n)` domain, or without the spaces beyond a `varchar(n)` one.

**Cause.** PostgreSQL reads `RETURNING` before `SET`, and makes an untyped item `text`. Convoy read it first too, but left the item untyped, so `SET` gave it the domain.

**Fix.** The item becomes `text`. As in PostgreSQL, assigning that parameter to a column of another type than text now raises 42804; cast it.

**Test.** `assigned_parameters.slt`, which failed without the fix.

**Cost.** None.
