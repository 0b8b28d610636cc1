# upgrades-5: `import` of a pipe dropped its first rows

**Found by** an independent tester (a model). Of 20,000 rows on `/dev/stdin`, 19,353 were loaded, with exit status 0.

**Cause.** The search for the header and the load each open the path, and the search consumed 8 KiB of the pipe.

**Fix.** `import` refuses every path that is not a regular file, in all formats.

**Test.** `TransferLimitTest.refusesAPipe`.

**Cost.** The output of a pipe must be saved first, or sent with `\copy`.

`--password-file` had the same fault: each connection read it again, so a pipe gave all but the first an empty password. It is now read
once (`PipeInputTest`).
