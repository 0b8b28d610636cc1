# assumptions-10: an incomplete listing was not requested again

Found by independent test, assumptions-10.

**Symptom.** A connection that ended inside the body failed the backup.

**Cause.** The SDK does not retry an error of its XML parser.

**Fix.** That of [assumptions-4](incomplete_listing_assumptions-4.md).

**Test.** `S3StoreTest.repeatsAnIncompleteListing`.

**Cost.** None.
