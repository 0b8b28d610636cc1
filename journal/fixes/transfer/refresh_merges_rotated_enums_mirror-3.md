# mirror-3: A refresh after the rotation of a table and its enum stored two enums as one

Found by independent test, mirror-3. A regression of the fix of interval-1.

**Symptom.** The source renamed a table and its enum, and created both again. After a refresh, the previous table showed the name and the new labels of the new enum, and a label in another position failed the subscription.

**Cause.** The refresh looked the new enum up by name before the subscriber had renamed the previous one.

**Fix.** A running subscription is waited for again (mirror-2). If a new table gets a temporary name instead, the refresh first follows the rename of each enum whose name that table needs, by the subscriber's rules.

**Test.** `SubscriptionTest.refreshesAfterRotationOfTableAndEnum`, which failed first.

**Cost.** In the second case, the previous enum has its new name before the copy commits. Not measured.
