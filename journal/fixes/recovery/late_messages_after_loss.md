# Two requests that outlived an accepted loss

An independent tester (a model) suspected both from the code.

- A delayed `RecordSurvivingLog` removed the commits after the loss from the archive, so a second loss would have discarded them. It is now ignored unless a loss is pending.
  Test: `OutcomeArchiveTest.ignoresASurvivingLogThatIsReportedWithoutAPendingLoss`.
- A transaction whose commit request failed with 08007 stayed in the gateway's heartbeats and in `convoy_open_write_transactions` for good. It is now finished once a later epoch is registered.
  Finishing it at once was rejected: a shard could abort it before a delayed copy of the request commits. Test: `AcceptedMetadataLossTest.finishesATransactionWhoseCommitWasSentBeforeTheLoss`.

**Cost.** None.
