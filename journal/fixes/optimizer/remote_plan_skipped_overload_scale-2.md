# scale-2: a remote plan called a built-in function in place of an overload

Found by independent test, scale-2.

**Symptom.** A join ignored an overload in the schema that `$user` names.

**Cause.** The planning node searched `public`, and the coordinator checked only the objects that it had found there.

**Fix.** The coordinator [compares the two bindings](../../decisions/optimizer/checking_remote_plans.md).

**Test.** `RemotePlanTest.callsTheOverloadInTheSchemaOfTheRole`.

**Cost.** A data node of a large cluster binds each query itself, while it waits for the plan. Not measured on 32 nodes.
