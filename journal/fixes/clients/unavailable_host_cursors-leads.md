# A command failed if one of its hosts was unavailable

Found by an independent tester (a model), as a lead.

**Symptom.** `admin nodes`, `import`, `backup` and `restore` failed on a healthy cluster if the first of `--hosts` was killed, paused or removed.
The manual promised only that connections are spread over the hosts.

**Cause.** Each connection tried one host, chosen by its index.

**Fix.** `ConnectionOptions` tries the next host after a connection failure, 57P01 or 57P03, and from then on tries that host last. Another error, such as
a wrong password, ends the command. Only the login is repeated, so no statement runs twice. `bench run` and the parts of `bench load` keep their own retries.

**Rejected, without trying.** The driver accepts several hosts in a URL, but its `loginTimeout` covers them all, so a paused node could use it up.

**Test.** `HostFailoverTest`.

**Cost.** A paused host delays a command by 30 s.
