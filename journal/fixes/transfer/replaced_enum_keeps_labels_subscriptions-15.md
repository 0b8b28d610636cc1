# subscriptions-15: a replaced enum kept its removed labels

Found by independent test, subscriptions-15.

**Symptom.** `enum_range` still had the removed label, and another order failed the subscription.

**Cause.** `EnumWriter` identified the source's enum by its name, and only added labels.

**Fix.** The OIDs of the labels identify it. A new type of the same name gets a new local enum, and the copied columns are converted.

**Test.** `SourceChangeTest.followsChange`, "an enum is replaced" and "an enum is renamed".

**Cost.** The previous local enum stays, under a numbered name.
