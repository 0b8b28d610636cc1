# assumptions-4: an incomplete listing restored an older backup

Found by independent test, assumptions-4.

**Symptom.** A connection that ended inside the headers gave a last page without keys.

**Cause.** `HttpURLConnection` takes the end of the stream for the end of the headers, and the SDK accepts an empty body.

**Fix.** `ResponseValidator` reads each body, compares its length, and requires `IsTruncated`. The SDK repeats the request otherwise.

**Test.** `S3StoreTest`.

**Cost.** One more copy of each object in memory. An object without `Content-Length` or chunks is refused.
