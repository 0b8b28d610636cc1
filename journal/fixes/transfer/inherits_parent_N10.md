# N10: a parent by INHERITS lacked its children's rows

Known from release 0.3.0, N10.

**Symptom.** A query of the local parent had fewer rows than on the source.

**Cause.** The children became separate tables.

**Fix.** Such a table is refused with 0A000, and a later first child fails the subscription. A parent that release 0.3.0 has accepted continues.

**Test.** `SourceChangeTest.refusesParentOfInheritance`.

**Cost.** `FOR ALL TABLES` is refused for a database that uses inheritance.
