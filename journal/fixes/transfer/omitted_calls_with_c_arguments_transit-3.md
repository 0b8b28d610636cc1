# transit-3: `import` left out definitions that pass text with `C` to a function

Found by independent test, transit-3. A regression of the fix of archive-1.

**Symptom.** Under `C.utf8`, a policy with `is_member(current_user, team)` was left out, as were such defaults and checks. A user's `fold(c_column)` mapped all letters.

**Cause.** `DefaultCollationRewriter` rewrote a quoted body for the default collation, and refused the other callers, and each operation whose collation it could not derive.

**Fix.** An operation on a parameter of a quoted body gets no clause, and the arguments of imported calls get them. An operation whose collation is unknown stays as it is.

**Open**, under archive-1. A literal has `C` in a user's call, in the default of a parameter, and in an operation whose collation is unknown.

**Test.** `DumpedCollationTest.keepsCallsWhoseArgumentsHaveC` and `keepsViewsAndFunctions`, seen to fail first. The first replaces a test that required the omissions.

**Cost.** Not measured.
