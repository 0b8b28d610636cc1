# The fix of conduit-12 changed a released layout

Found by `StoredLayoutTest`, before any release.

**Symptom.** `ResultColumns`, which a remote plan contains, had a new component. Nodes of 0.3.0 and 0.3.1 could not have decoded each other's plans.

**Cause.** The component was not marked as appended.

**Fix.** It is appended, and null in a remote plan: the coordinator supplies its own columns. That costs nothing.

**Test.** `StoredLayoutTest`.
