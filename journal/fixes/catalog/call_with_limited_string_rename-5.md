# rename-5: a call with a `varchar(n)` domain parameter moved to a later overload

Found by independent test, rename-5.

**Symptom.** After `ALTER COLUMN TYPE` of another column, or after a restore, a check or view called the later overload for `text`.

**Cause.** Both replace the id by a name, and such a call has no cast since the fix of conduit-2.

**Fix.** A change of type keeps the id of a function that has such a parameter. A backup prints each call [with its signature](../../decisions/transfer/calls_by_signature.md).
A printed cast would truncate the argument, which was the worse bug conduit-2.

**Test.** `StoredTextTest.keepsTheOverloadForALimitedStringAcrossAChangeOfType`, `RestoredMeaningTest.keepsTheOverloadOfEachStoredCall` and `ignoresAnOverloadThatWasCreatedAfterTheBackup`.
The last was seen to fail first, by its ambiguous call. The second replaces an expected failure on the printed text, and was not seen to fail for this cause.

**Cost.** Such a call does not move to another overload when the type of another argument changes; that change is refused if the argument no longer fits.
