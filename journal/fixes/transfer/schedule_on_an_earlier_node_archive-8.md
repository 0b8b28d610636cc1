# archive-8: `--every off` with an endpoint left the schedule of a node of release 0.3.0 running

Found by independent test, archive-8.

**Symptom.** The command printed that there was none.

**Cause.** Since the fix of assumptions-11 it sends the endpoint, which that release takes for a part of the URI.

**Fix.** After that release's reply, the command repeats the request with the URI.

**Test.** Only the reproduction, since it needs that release.

**Cost.** None.
