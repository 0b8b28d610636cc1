# assumptions-15: a stalled upload over HTTPS never ended

Found by independent test, assumptions-15.

**Symptom.** The backup outlasted its timeout.

**Cause.** Closing a TLS socket waits for the blocked writer, and an interrupt does not end a write on a platform thread.

**Fix.** An upload runs on a virtual thread, whose socket an interrupt closes. The store has its own timeout and repeats the upload: with only that of the SDK, the backup ended but failed.

**Test.** `StalledUploadTest` checks the interrupt. The repetition is checked only by the reproduction.

**Cost.** Not measured.
