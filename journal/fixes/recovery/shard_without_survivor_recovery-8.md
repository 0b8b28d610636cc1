# recovery-8: a shard whose members were all abandoned never served again

Found by an independent tester (a model), with `--replicas 1`.

**Cause.** Only a group's leader completes a move, and only surviving voters formed a group. The receiver was neither.

**Fix.** The planner makes the receiver a member at once if no member is left. A replica whose voters are all retired takes them from the placement, after
the loss is accepted. Letting any receiver do that was rejected: after a cancelled move, two could each form a group.

**Test.** `AbandonedShardTest.continuesAShardWithoutASurvivorOnAnotherNode`. **Cost.** None.
