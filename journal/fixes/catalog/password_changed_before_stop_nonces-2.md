# nonces-2: after a prompt restart, the HTTP port took a replaced password

Found by an independent tester (a model). All nodes stopped within a second of `ALTER ROLE convoy PASSWORD`. Until the cluster was `up` again, the HTTP port accepted only the old password.

**Cause.** A node refreshes its copy of the password once a second, and read its metadata replica only if that copy was missing.

**Fix.** At every start, it takes the one with the higher commit version. A refresh at shutdown would not cover a crash, and needs a majority that may have stopped already.

**Test.** `SecurityTest.refusesTheReplacedPasswordAfterAnUpgrade`.

**Cost.** A metadata member with credentials replays its metadata log twice at each start.
