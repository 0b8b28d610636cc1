# adapter-2: The replacement of an enum by a longer one failed a subscription with a local view

Found by independent test, adapter-2. A regression since 0.3.0.

**Symptom.** After the source had replaced an enum by one of the same name with a further label, the subscription failed because a view used the column.

**Cause.** Any difference in the labels gave the columns a new local enum, and a view prevents a change of type.

**Fix.** The local enum gets the new labels if the new enum has all of its labels in their order, no published column in the copy's snapshot has the previous enum, and no other table uses it.
Any other replacement still needs a new type, which a view prevents, as the manual says.

**Test.** `SourceChangeTest.extendsReplacedEnumThatViewReads`, which failed first.

**Cost.** None known. Not measured.
