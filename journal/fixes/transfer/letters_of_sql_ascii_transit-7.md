# transit-7: the text of a `SQL_ASCII` database got the collation `C.utf8`

Found by independent test, transit-7.

**Symptom.** With the locale `C.utf8`, `upper` of `ä` was `ä` in PostgreSQL and `Ä` after the import. `length` was 2 and 1.

**Cause.** `DumpedCollation` read only the locale. In `SQL_ASCII` each byte is a character.

**Fix.** The default collation of such a database counts as `C`, also in a subscription.

**Open.** Lengths and positions count characters. A refusal would withdraw the documented import of such databases, whose text is often only ASCII.

**Test.** `DumpedCollationTest.mapsOnlyAsciiLettersOfSqlAscii`, seen to fail first, also expects the open failure. `DefaultCollationTest` checks the rule of subscriptions.

**Cost.** Not measured.

**Ended in 0.4.0.** A dump with text outside ASCII needs `--utf8-text`. A new subscription always needs `utf8_text`, since such text can arrive later. Test: `DumpedCollationTest.mapsOnlyAsciiLettersOfSqlAscii`, `SubscribedTextTest.refusesSqlAsciiWithoutOption`.
