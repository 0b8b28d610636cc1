# volume-1: a lost column of a lost or changed enum kept a recovery pending

Found by independent test, volume-1.

**Symptom.** The lost entries had `ADD VALUE` or `CREATE TYPE`, and then a new column or table of that type. The copy failed with 40001 each second, and never ended.

**Cause.** Such a column has the enum that the shard stored. All its keys are in that enum, so it kept a type that the catalog rejects.

**Fix.** A recovered table has a column as text whenever the catalog lacks its enum or defines it differently. The labels are the stored ones.

**Test.** `RolledBackMetadataTest.recoversLostColumnsOfChangedEnumsAsText`.

**Cost.** One catalog lookup for each enum column; not measured.
