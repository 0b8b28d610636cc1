# scale-3: a remote plan had the old body of a replaced function

Found by independent test, scale-3.

**Symptom.** The first join with a view used the old body of a function that the view calls through another.

**Cause.** The digest listed the objects that binding reports, and those omit what a stored body uses.

**Fix.** The coordinator [compares the two bindings](../../decisions/optimizer/checking_remote_plans.md).

**Test.** `RemotePlanTest.inlinesTheLatestBodyOfAnIndirectlyCalledFunction`.

**Cost.** A data node of a large cluster binds each query itself, while it waits for the plan. Not measured on 32 nodes.
