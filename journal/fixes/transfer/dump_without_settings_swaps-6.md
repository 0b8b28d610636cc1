# `import` took a complete dump for a truncated one

Found by an independent tester (a model).

**Symptom.** A dump whose first statement is an `INSERT` was refused. 1ab9eb4e loads it.

**Cause.** That table's section includes the header comment, and its scan expected the trailer too.

**Fix.** Only the scan of the whole file checks the trailer.

**Test.** `DumpImportTest.loadsADumpThatStartsWithAnInsert`.

**Cost.** None.
