# design-21: RENAME VALUE missed a definition that an open transaction had created

Found by independent test, design-21.

**Symptom.** Each insert then gave 22P02.

**Cause.** The commit tested only that an enum named in a text exists.

**Fix.** Each new definition requires the enums that its texts name to be unchanged at the commit.

**Test.** `DefinitionMeaningTest.commitsNoLabelThatHasBeenRenamed`.

**Cost.** A concurrent `ADD VALUE` also fails that commit with 40001.
