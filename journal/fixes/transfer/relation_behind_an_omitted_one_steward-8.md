# steward-8: an imported function read the relation that an omitted one had hidden

Found by independent test, steward-8.

**Symptom.** A function with `SET search_path = app, public` read the unfiltered `public.rates`, because the view `app.rates` was left out. A merged partition had the same effect.

**Cause.** A quoted body is bound by name at each call, and the import checked only views for the names of omitted relations.

**Fix.** `BodyQualifier` writes the schema before such a name if a view, partition or foreign table hides another relation of the dump on the function's path.
If it is left out, calls fail with 42P01, the import says so, and the views over the function are left out.

**Open.** Without `SET search_path`, each caller's path decides which relation the name denotes, so no schema can be written. Leaving out all such functions would lose those that tenants with equal schemas share; that was not tried.

**Test.** `ImportedMeaningTest.readsNoRelationThatAnOmittedOneHides`, seen to fail first. It also expects the open failure.

**Cost.** A temporary table no longer hides such a name. Time is not measured.
