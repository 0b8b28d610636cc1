# assumptions-15: a stalled upload over HTTPS never ended

Found by independent test, assumptions-15.

**Symptom.** The backup outlasted its timeout.

**Cause.** Closing a TLS socket waits for the blocked writer, and an interrupt does not end a write on a platform thread.

**Fix.** An upload runs on a virtual thread, whose socket an interrupt closes.

**Test.** `StalledUploadTest`.

**Cost.** Not measured.
