# design-1: a superuser's `REFRESH` ran the owner's query with its own privileges

Found by independent test, design-1.

**Symptom.** The owner of a materialized view read password verifiers through it, and changed any sequence.

**Cause.** The binder substituted the owner for table privileges and three function names. Everything at run time used the session.

**Fix.** The session's role resolves the name and must own the view. The query is then bound and run in `StatementContext.forOwner`. Sequences, system actions and the views of sessions read the statement's role, also after `SET ROLE`. `OwnerFunctions` and `refreshedView` are gone.

**Test.** `ExecutingRoleTest.refusesInARefreshWhatTheOwnerMayNotDo` and `showsARefreshOnlyWhatTheOwnerSees`.

**Cost.** None.
