# subscriptions-20: a linguistic default collation was accepted silently

Found by independent test, subscriptions-20.

**Symptom.** Text compared by bytes, unlike on the source. A default of `C.utf8` became `C`.

**Cause.** `default` counted as byte order, and nothing read `pg_database`.

**Fix.** `CREATE SUBSCRIPTION` refuses such a database unless it has `byte_order_text`. With a default of `C.utf8`, new columns get that collation. Existing subscriptions and their columns are unchanged.

**Test.** `SourceChangeTest.checksDefaultCollation`.

**Cost.** Scripts that subscribe to such a database need the option.
