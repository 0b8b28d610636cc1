# Fixes

## Optimizer

- [K41: some correlations compare all pairs of a key](optimizer/all_pairs_of_a_key_K41.md)
- [policy-1: an `UPDATE` under a policy with `pg_has_role` never ended](optimizer/barrier_check_visited_all_paths_policy-1.md)
- [A `CASE` with a subquery in `WHERE` did not guard a returned item](optimizer/case_filter_with_subquery_spools-3.md)
- [columns-4: a cast failed for a row that a join excludes](optimizer/cast_before_join_columns-4.md)
- [suites-9: planning of chained expressions was exponential](optimizer/chained_expressions_suites-9.md)
- [Date arithmetic beside a correlated `FILTER` compared all pairs](optimizer/correlated_filter_spools-2.md)
- [bounds-4: an OR of equalities compared all pairs if an operand could fail](optimizer/disjunction_with_failing_operands_bounds-4.md)
- [reports-14: a domain check failed a query for a row that no outer row selects](optimizer/domain_check_of_unread_row_reports-14.md)
- [optimizer-10: after an unread error, each level of nested `IN` doubled the plan](optimizer/error_columns_doubled_nested_in_optimizer-10.md)
- [catalog-7: a failed key failed the partitions of another computed key](optimizer/error_of_other_partition_catalog-7.md)
- [optimizer-11: an aggregate raised the error of a group that no outer row reads](optimizer/error_of_unread_group_optimizer-11.md)
- [K17, suites-2: an operand of a correlation failed on rows that are never compared](optimizer/errors_of_outer_operands_K17.md)
- [K16: the error of a stored WITH query that no row reads](optimizer/errors_of_stored_queries_K16.md)
- [K40: `EXISTS` or `LIMIT` over a join without an equality is slow](optimizer/exists_over_product_K40.md)
- [optimizer-8: `extract(year FROM ...)` failed for a guarded or deleted infinite date](optimizer/extract_ignored_guard_optimizer-8.md)
- [optimizer-7: `extract(year FROM ...)` passed the barrier of a policy](optimizer/extract_passed_barrier_optimizer-7.md)
- [optimizer-12: a row with a failed key was left out of the other groups](optimizer/failed_partition_key_optimizer-12.md)
- [connectors-2: a condition on the inner row made a range aggregate quadratic](optimizer/failing_inner_condition_connectors-2.md)
- [values-3: IN and NOT IN compared all pairs if the outer operand could fail](optimizer/failing_operand_of_in_values-3.md)
- [optimizer-5: the plan doubled with each subquery nested in a FULL JOIN condition](optimizer/full_join_conditions_optimizer-5.md)
- [dialect-5: further shapes compare all pairs](optimizer/further_shapes_with_all_pairs_dialect-5.md)
- [apps-3: a conjunct of an outer join did not protect a view's division](optimizer/guard_in_outer_join_apps-3.md)
- [bounds-1: `CASE` and `FILTER` did not guard a view's failing item](optimizer/guarded_view_items_bounds-1.md)
- [A view's filter with arithmetic did not protect its division in a subquery](optimizer/inner_filter_with_arithmetic_spools-4.md)
- [policy-2: a join by key reads all rows of a tenant](optimizer/join_keys_below_policy_policy-2.md)
- [reports-15: a JSON aggregate failed for a group that no outer row selects](optimizer/json_aggregate_of_unread_group_reports-15.md)
- [N9: rewrites relied on a primary key that a REPEATABLE READ snapshot had twice](optimizer/key_visible_twice_N9.md)
- [K35, K38, K39: late timeouts of long unions, and two missing tests](optimizer/late_timeouts_of_long_unions_K35.md)
- [rollout-3: a lateral set-returning function fails for a row without a match](optimizer/lateral_set_of_unmatched_row_rollout-3.md)
- [rollout-2: a lateral set-returning function ran again for equal arguments](optimizer/lateral_set_repeated_equal_arguments_rollout-2.md)
- [optimizer-4: ORDER BY ... DESC LIMIT 1 compared all pairs for a nullable column](optimizer/limit_with_nulls_first_optimizer-4.md)
- [stress-10: a filter of 60,000 conjuncts ignored its timeout](optimizer/long_expressions_stress-10.md)
- [An inner condition that fails for many unread rows is slow](optimizer/many_unread_errors_spools-10.md)
- [optimizer-14: A null-safe equality matched an infinite timestamp with NULL](optimizer/null_safe_time_cast_optimizer-14.md)
- [A filter on a column of NULLs failed with XX000](optimizer/null_statistics_connectors-1.md)
- [optimizer-2, suspicions-4, suspicions-5: an aggregate was evaluated twice with different results](optimizer/order_dependent_aggregates_optimizer-2.md)
- [optimizer-15: A view with an ordered aggregate differed from itself](optimizer/ordered_aggregate_with_ties_optimizer-15.md)
- [A failing argument beside an inner and an outer condition compared all pairs](optimizer/outer_and_inner_condition_spools-9.md)
- [binder-4: a condition on the outer row made an equality correlation catch the errors of unread rows](optimizer/outer_condition_catches_errors_binder-4.md)
- [A protected division no longer reduced an outer join](optimizer/outer_join_below_scalar_filter_swaps-1.md)
- [random-1: a comparison lost the overflow of one operand](optimizer/overflow_beside_unread_error_random-1.md)
- [binder-12: a percentile with a condition on the outer row compared all pairs](optimizer/percentile_below_projections_binder-12.md)
- [optimizer-13: three rewrites evaluated a reader's expression before a plain policy](optimizer/plain_policy_not_first_filter_optimizer-13.md)
- [reports-13: The rewrites of prefix tests failed on `bytea`](optimizer/prefix_test_of_bytea_reports-13.md)
- [optimizer-1: a grouped range join was wrong outside UTC](optimizer/range_join_time_zone_optimizer-1.md)
- [binder-3: four range correlations compare all pairs of a key](optimizer/ranges_beside_failing_expressions_binder-3.md)
- [scale-1: after a resharding, a remote plan read the wrong shard](optimizer/remote_plan_of_old_shard_count_scale-1.md)
- [scale-2: a remote plan called a built-in function in place of an overload](optimizer/remote_plan_skipped_overload_scale-2.md)
- [scale-3: a remote plan had the old body of a replaced function](optimizer/remote_plan_with_old_body_scale-3.md)
- [scale-4: a remote plan raised the error of an unread row](optimizer/remote_plan_without_error_columns_scale-4.md)
- [answers-6: two lookups in one view aggregated the whole table](optimizer/repeated_view_reads_all_keys_answers-6.md)
- [Replanning overflowed the stack](optimizer/replanning_cycle_plain-leads.md)
- [optimizer-16: A streamed query returned groups twice after an unread error](optimizer/resumed_groups_repeat_optimizer-16.md)
- [bounds-6: date arithmetic on a row that a join removes failed a large result](optimizer/returned_date_arithmetic_bounds-6.md)
- [design-13: a reused plan called a user's function in place of a built-in one](optimizer/reused_plan_called_overload_design-13.md)
- [optimizer-1: a reused plan replaced an expression by one of its settings](optimizer/reused_plan_replaced_expression_optimizer-1.md)
- [optimizer-2: a reused plan took `current_user` from a custom setting](optimizer/reused_plan_replaced_role_optimizer-2.md)
- [apps-2, apps-6: conjuncts above a view's filter with a scalar subquery](optimizer/scalar_filter_above_view_item_apps-2.md)
- [optimizer-9: a correlated subquery read a sequence once for each outer row](optimizer/sequence_read_for_each_row_optimizer-9.md)
- [tally-3: a worker of 0.3.0 did not know the check of a set](optimizer/set_check_on_older_worker_tally-3.md)
- [optimizer-6: `setval` was called for a row whose condition had failed](optimizer/setval_for_failed_row_optimizer-6.md)
- [binder-11: XX000 from a WITH query inside a subquery with several forms](optimizer/spool_shared_by_forms_binder-11.md)
- [optimizer-5: a reader's subquery was merged into that of a policy](optimizer/subquery_merged_below_barrier_optimizer-5.md)
- [A comparison with a correlated `max` of `numeric(19,4)` failed with XX000](optimizer/threshold_type_connectors-3.md)
- [A range average with two `<>` and an inner condition with arithmetic compared all pairs](optimizer/two_exclusions_spools-8.md)
- [templates-4: two outer operands with different errors failed a query](optimizer/two_operand_errors_templates-4.md)
- [templates-2: `CASE` did not guard date arithmetic at the ends of the calendar](optimizer/unguarded_date_arithmetic_templates-2.md)
- [optimizer-4: an error outside class 22 failed a query for an unread row](optimizer/unread_error_outside_class_22_optimizer-4.md)
- [binder-9: a view's filter with a scalar subquery did not protect its division](optimizer/view_filter_with_subquery_binder-9.md)

## Execution

- [design-2: Cached partial aggregates kept the old labels of an enum](execution/cached_enum_labels_design-2.md)
- [tally-5: a cached result of older workers outlasted the upgrade](execution/cached_result_of_older_workers_tally-5.md)
- [queue-1: successive pattern matches on one wide value raised a spurious 53200](execution/copies_of_a_searched_value_queue-1.md)
- [recovery-11: adding a node made open cursors fail](execution/cursor_on_moved_replica_recovery-11.md)
- [transactions-14: the cache returned a stale result after a rolled-back ADD COLUMN](execution/digest_of_rolled_back_column_transactions-14.md)
- [A stream that was paused before its attempt started was never resumed](execution/early_frames_lost_resume.md)
- [values-9: Joining the elements of a jsonb array exhausted the heap](execution/lateral_array_join_values-9.md)
- [optimizer-3: a skewed join lost the keys that hash like NULL](execution/null_hash_in_skewed_join_optimizer-3.md)
- [values-5: a window over wide rows failed instead of spilling](execution/pages_of_wide_rows_values-5.md)
- [K56: a frequent key failed some range joins with 53200](execution/range_joins_on_oversized_keys_K56.md)
- [capacity-1: regular expressions on wide values exhausted the heap](execution/regular_expression_memory_capacity-1.md)
- [optimizer-3: sequence functions made a request for each row](execution/requests_of_sequences_optimizer-3.md)
- [memory-1: a recursive query ran out of memory that it no longer used](execution/reservations_of_each_iteration_memory-1.md)
- [K57: one worker does most of the work of some queries](execution/single_worker_K57.md)
- [disks-5: a flipped bit in a spill file changed a result](execution/spill_file_checksum_disks-5.md)
- [dialect-7: `unnest` of an array column takes quadratic time](execution/unnest_of_long_arrays_dialect-7.md)
- [stress-1: a join with a grouped subquery deadlocked](execution/unread_exchange_stress-1.md)

## Storage

- [A rewrite gave existing rows a later default](storage/added_column_default_transactions-3.md)
- [An added column's default was copied into every recent row](storage/added_column_defaults_recovery-3.md)
- [A merge of boxed numerics exhausted the heap at every start](storage/boxed_numerics_in_merge_leads-5.md)
- [leads-12: CREATE INDEX failed the commit of an older transaction with 21000](storage/commit_after_build_repeats_delete_leads-12.md)
- [Compaction used up the disk's reserve](storage/compaction_fills_reserve_tools-3.md)
- [Concurrent loads, or one large row, exhausted a small heap](storage/concurrent_loads_replicas-1.md)
- [leads-11: A deep jsonb key overflowed the stack in the replay](storage/deep_jsonb_key_leads-11.md)
- [disks-1: a follower on a nearly full disk defers a small merge for good](storage/deferred_merge_disks-1.md)
- [migrations-6: DROP COLUMN during CREATE INDEX left missing or repeated rows](storage/drop_column_during_build_migrations-6.md)
- [stress-10: Each insert created a segment after ALTER TYPE and DROP COLUMN](storage/enum_history_files_stress-10.md)
- [stress-9: A table gave 40001 for good after a rolled-back column change and ALTER TYPE](storage/enum_history_unreadable_stress-9.md)
- [storage-1: A filter failed on rows that were committed after its snapshot](storage/filter_on_later_rows_storage-1.md)
- [ledger-5: inserting a hidden key stopped its shard after a restart](storage/hidden_key_stopped_replay_ledger-5.md)
- [CREATE INDEX on a corrupt table never ended](storage/index_build_on_corrupt_table_repairs-5.md)
- [design-4: a partial index that reads the labels of an enum lacked rows after ALTER TYPE](storage/index_predicate_on_enum_label_design-4.md)
- [history-1: an index build mixed the pages of two replicas](storage/index_scan_pages_history-1.md)
- [history-2: a late step of an index build deleted live rows from the ready index](storage/late_build_step_history-2.md)
- [A limit beyond a column's precision lost rows](storage/limit_beyond_type_connectors-6.md)
- [A merge that was logged after its table's drop restarted the shard without end](storage/merge_without_inputs_leads-4.md)
- [design-3: changing a column's collation left a partial index with the wrong rows](storage/partial_index_after_collation_change_design-3.md)
- [storage-2: changing varchar to text left a partial index with the wrong rows](storage/partial_index_after_varchar_to_text_storage-2.md)
- [ledger-2: the build of a partial index failed on deleted or uncommitted rows](storage/partial_index_fails_on_invisible_rows_ledger-2.md)
- [A delete's result depended on the progress of compaction](storage/pending_row_copies_recovery-1.md)
- [ordering-3: a partial index of a development build kept the old collation of `CASE`](storage/predicate_of_an_unreleased_build_ordering-3.md)
- [rollout-1: A partial index that two releases had written lacked rows](storage/predicate_of_two_releases_rollout-1.md)
- [disks-2: a replayed range delete was lost beside a corrupt segment header](storage/range_delete_beside_corrupt_header_disks-2.md)
- [A replay accepted a rejected write, which then blocked a committed one](storage/replayed_rejections.md)
- [Retained snapshots counted as definitions, and used newer statistics](storage/retained_snapshots_tools-4.md)
- [The chunks of rejected loads stayed until their transaction ended](storage/rolled_back_chunks_recovery-4.md)
- [ledger-1: the rows of a rolled-back `DELETE` stayed invisible](storage/rolled_back_delete_in_cache_ledger-1.md)
- [Tables whose creation was rolled back stayed on every replica](storage/rolled_back_tables_stress-2.md)
- [`ANALYZE` exhausted the heap on many shards](storage/statistics_samples_on_many_shards.md)
- [Replicas held state that no limit counted](storage/uncounted_replica_memory_stress-4.md)
- [`TABLE convoy_index.NAME` returned a part of an unfinished index](storage/unfinished_index_rows.md)
- [A duplicate key that cannot be printed stopped its shard](storage/unprintable_duplicate_key_recovery-2.md)
- [tally-4: two kinds of changed predicate kept their index trusted](storage/unrecognized_changed_predicates_tally-4.md)
- [stress-3: A duplicate of a wide key stopped its shard](storage/wide_duplicate_key_stress-3.md)
- [`COPY` of wide rows failed with 53200 on many shards](storage/wide_row_load_on_many_shards.md)
- [batches-10: One wide value among NULLs made every scan of its column fail](storage/wide_value_among_nulls_batches-10.md)

## Transactions

- [A bulk write without a majority ignored every timeout](transactions/abandoned_writes_history-5.md)
- [migrations-2: a REPEATABLE READ insert violated the domain of a column that was added after its snapshot](transactions/added_column_skips_domain_migrations-2.md)
- [batches-13: a batch took a later statement's locks first, and deadlocked](transactions/batch_deadlock_batches-13.md)
- [batches-1: a statement of a batch missed a commit that an earlier one had waited for](transactions/batch_misses_commit_batches-1.md)
- [batches-11: a later UPDATE of a batch wrote a column that a migration had removed](transactions/batch_writes_dropped_column_batches-11.md)
- [A batcher recursed while replies were immediate](transactions/batcher_recursion.md)
- [history-5: a cancelled batch that repeated a key could fail with 0A000](transactions/cancelled_batch_unsupported_history-5.md)
- [migrations-9: CASCADE did not lock the tables whose defaults, policies or foreign keys it removed](transactions/cascade_does_not_lock_table_migrations-9.md)
- [columns-1, columns-2, columns-3: a column drop lost a concurrent change](transactions/client_copies_of_a_column_columns-1.md)
- [audit-3, audit-4, audit-5: three more copies missed a concurrent write](transactions/column_replacement_audit-3.md)
- [history-4: a transaction that had lost a weak table lock still committed](transactions/commit_after_lost_weak_lock_history-4.md)
- [binder-1, binder-5, binder-10: the check of copies lost track of its tables](transactions/copies_and_table_ids_binder-1.md)
- [`CREATE INDEX` failed beside `TRUNCATE`, although the index was stored](transactions/create_index_beside_truncate_network-2.md)
- [history-9: `CREATE INDEX` fails, and the index is stored](transactions/create_index_outcome_history-9.md)
- [A deadlock across a failed link lasted 60 s](transactions/deadlock_across_failed_link_leads-15.md)
- [closing-1: waiters for one table delayed the detection of a deadlock on others](transactions/deadlock_behind_other_waiters_closing-1.md)
- [A deadlock through a row reservation was not detected](transactions/deadlock_through_reservation_history-10.md)
- [A swap that a DELETE had prepared lost a concurrent write](transactions/delete_before_swap_swaps-leads.md)
- [history-11: DROP INDEX made an update of a transaction's own rows fail](transactions/dropped_index_conflict_history-11.md)
- [batches-3: the duplicate key of a plain INSERT was retried as the conflict of an upsert](transactions/duplicate_retried_as_conflict_batches-3.md)
- [journey-5: a wait failed as a deadlock while the other transaction was idle](transactions/ended_wait_counts_as_deadlock_journey-5.md)
- [batches-14: the 55000 of a later statement was reported for the first of its batch](transactions/error_goes_to_first_statement_batches-14.md)
- [journey-4: a statement that failed behind a savepoint kept its row locks](transactions/failed_statement_keeps_row_locks_journey-4.md)
- [commit-4: a failed upsert called `nextval` twice for each key](transactions/failed_upsert_skips_values_commit-4.md)
- [commit-2: an upsert waited for rows although it had to fail](transactions/failed_upsert_waited_commit-2.md)
- [queue-2: the first waiter behind a writer can lose its lease](transactions/first_waiter_loses_lease_queue-2.md)
- [`CREATE INDEX` failed an open transaction that had truncated the table](transactions/index_beside_truncate_drivers-4.md)
- [A large `UPDATE` that shifts keys failed with 23505](transactions/large_key_update_plain-4.md)
- [`CREATE INDEX` failed beside an uncommitted `TRUNCATE`, although the index was stored](transactions/late_index_beside_truncate_repairs-3.md)
- [window-1: a shard without a leader blocked the large writes to all others](transactions/leaderless_shard_window-1.md)
- [stress-2: Waiters in one lock queue overloaded the nodes](transactions/lock_queue_probes_stress-2.md)
- [lock_timeout did not limit a lock wait](transactions/lock_timeout_K58.md)
- [journey-3: a transaction failed in a deadlock on an index with one that had lost its lock](transactions/lost_lock_causes_index_deadlock_journey-3.md)
- [batches-2: after a conflict, a MERGE that inserts other keys mixed two snapshots](transactions/merge_mixes_snapshots_batches-2.md)
- [A retried UPDATE waited for its own reservation](transactions/own_reservation_wait.md)
- [A transaction read a replaced table without its own writes](transactions/own_writes_after_rewrite_transactions-6.md)
- [design-19: a transaction that copied a table by REFRESH and then truncated it lost a concurrent insert](transactions/refresh_records_no_read_design-19.md)
- [migrations-3: deleting and reinserting rows overwrote the values of a column that was added since they were read](transactions/reinsert_loses_added_column_migrations-3.md)
- [batches-5: a failed write set ran again with new sequence values](transactions/repeated_set_consumes_sequence_batches-5.md)
- [batches-12: a join with a replicated table aborted the transaction after a small write](transactions/replicated_join_after_write_batches-12.md)
- [Each row reservation took 16 MiB](transactions/reservation_memory_stress-7.md)
- [leads-2: history-1 lost ordinary rows beside other bulk writes](transactions/retried_freight_update_lost_leads-2.md)
- [history-1: a write that ran again after a conflict lost most of its rows](transactions/retried_write_lost_history-1.md)
- [The retries of a write chose a lagging replica again](transactions/retry_on_lagging_replica.md)
- [leads-1: rows of a rolled-back COPY were committed to an index](transactions/rolled_back_rows_in_index_leads-1.md)
- [batches-8: two sets of a batch took the values of one sequence out of order](transactions/sequence_named_in_two_ways_batches-8.md)
- [migrations-4: a query on a paused node continued with the replaced counter of a sequence](transactions/sequence_repeats_after_pause_migrations-4.md)
- [stress-11: Statements waited for each other's timeouts on one sequence](transactions/sequence_waits_in_series_stress-11.md)
- [history-3: a REPEATABLE READ transaction missed the setval of another node](transactions/setval_missed_under_repeatable_read_history-3.md)
- [reports-7: setval after ALTER SEQUENCE survived the rollback](transactions/setval_survives_rolled_back_alter_reports-7.md)
- [history-7: a pause of 5 s collected a node's snapshots](transactions/short_pause_history-7.md)
- [commit-1: `DO NOTHING` reached `lock_timeout` beside short updates](transactions/skipping_insert_timed_out_commit-1.md)
- [cluster-3: a slow autocommit write failed with 40001 at the switch of a resharding](transactions/slow_write_fails_at_switch_cluster-3.md)
- [commit-5: batches that update rows in ascending key order still deadlock](transactions/stale_probe_fails_batch_commit-5.md)
- [A swap with a table from LIKE undoes an added column](transactions/swap_after_like_columns-leads.md)
- [A table swap undid a concurrent ADD COLUMN or DROP COLUMN](transactions/swap_beside_column_change_audit-8.md)
- [K8: inserts during a table replacement stayed in the old table](transactions/table_replacement_K8.md)
- [A node that died during a load blocked the large writes of others](transactions/tickets_of_dead_sender_core-5.md)
- [The truncation of an unrelated table fails a complete swap](transactions/unrelated_truncate_swaps-2.md)
- [transactions-5, transactions-7, transactions-10: upserts decided on the snapshot alone](transactions/upsert_conflicts_transactions-5.md)
- [batches-4: ON CONFLICT DO UPDATE failed on the old version of a locked row](transactions/upsert_fails_without_waiting_batches-4.md)
- [commit-3: an upsert of a key that its snapshot has twice gets 40001](transactions/upsert_of_repeated_key_commit-3.md)
- [history-6: from its third attempt on, ON CONFLICT did not wait for an open delete](transactions/upsert_skips_locked_row_history-6.md)
- [migrations-8: a REPEATABLE READ upsert discarded its row because of a dropped unique key](transactions/upsert_uses_dropped_unique_key_migrations-8.md)
- [A view over a copy replaced a table without a conflict](transactions/view_replaces_table_replay-1.md)
- [migrations-7: a REPEATABLE READ widening did not rebuild an index that was newer than its snapshot](transactions/widening_misses_newer_index_migrations-7.md)
- [migrations-1: a REPEATABLE READ write went to the table that a schema swap had replaced](transactions/write_after_schema_swap_migrations-1.md)
- [N36: a write got 40001 where PostgreSQL succeeds](transactions/writes_that_postgres_accepts_N36.md)

## Recovery

- [A failed snapshot copy kept its source's files](recovery/abandoned_snapshot_offer.md)
- [cluster-1: accept-data-loss deleted the shards of the other map](recovery/accepted_loss_deletes_old_shards_cluster-1.md)
- [leads-13: accept-data-loss ignored the shards of the new map](recovery/accepted_loss_ignores_new_shards_leads-13.md)
- [A follower acknowledged an entry whose write had failed](recovery/acknowledged_failed_write_blocks-1.md)
- [N1: a cluster served an older backup although its sync records showed later commits](recovery/all_nodes_restored_N1.md)
- [operator-8: a backup stored the outdated position of a sequence](recovery/backup_of_uncertain_sequence_operator-8.md)
- [snapshot-1: a cancelled snapshot copy outlived its cancellation](recovery/cancelled_copy_snapshot-1.md)
- [outage-1: the shards of one history were served under the catalog of another](recovery/catalog_of_other_history_outage-1.md)
- [One start with a corrupt segment lost its table, although the file was repaired](recovery/checkpoint_without_replayed_write_repairs-1.md)
- [audit-6: after a clean stop of five nodes, four wait for the fifth](recovery/clean_restart_waits_audit-6.md)
- [ledger-3: a repeated commit stopped an intact shard for good](recovery/commit_across_metadata_loss_ledger-3.md)
- [leads-15: a cut-off gateway reported COMMIT after an accepted loss](recovery/commit_after_accepted_loss_leads-15.md)
- [ledger-4: a commit after accept-data-loss was acknowledged, and stored nothing](recovery/commit_of_lost_prepares_ledger-4.md)
- [survivors-3: a COMMIT succeeded after accept-data-loss had discarded its rows](recovery/commit_reply_after_loss_survivors-3.md)
- [`confirm-disks` let the metadata group use terms and versions again](recovery/confirmed_disks_reused_versions.md)
- [N2: confirm-disks accepts a rolled-back volume after a reboot](recovery/confirmed_rolled_back_volume_N2.md)
- [K30: a snapshot copy hung when its source deleted its replica](recovery/copy_from_deleted_replica_K30.md)
- [A write that read a corrupt block stopped a shard with one replica](recovery/corrupt_block_without_peer_recovery-9.md)
- [A corrupt log record that the snapshot covered deleted the later entries](recovery/corrupt_record_before_snapshot_blocks-4.md)
- [relapse-1: one corrupt segment of a replaced shard drops the table's intact rows](recovery/corrupt_segment_of_replaced_shard_relapse-1.md)
- [disks-4: one corrupt block of the shared log erased all later ones](recovery/corrupt_shared_block_disks-4.md)
- [K29: the cluster waits after a crash beside a node that is down](recovery/crash_beside_down_node_K29.md)
- [N4: a damaged last commit was dropped with a warning](recovery/damaged_commit_after_power_loss_N4.md)
- [salvage-1: a disk of a discarded history replaced later rows](recovery/discarded_disk_replaces_rows_salvage-1.md)
- [simulation-1: one lost disk during a member change stopped the metadata group](recovery/disk_loss_during_member_change_simulation-1.md)
- [journey-2: a replica that lacked a commit was `up`](recovery/diverged_replica_is_up_journey-2.md)
- [survivors-4: a survivor kept a dropped table that had a pending write](recovery/dropped_table_with_pending_rows_survivors-4.md)
- [transactions-12: a restarted node copied snapshots for as long as a load lasted](recovery/endless_snapshot_copies_transactions-12.md)
- [N5: a write is lost after one disk is restored and another is erased](recovery/erased_abandonment_N5.md)
- [simulation-3: a shard waits for a voter that the topology does not name](recovery/erased_voter_of_cancelled_move_simulation-3.md)
- [rebuild-2: a table whose rewrites exceed the archive is not repaired](recovery/evicted_rewrites_rebuild-2.md)
- [rebuild-1: a commit of many rewrites stalled the metadata group](recovery/eviction_per_rewrite_rebuild-1.md)
- [erasure-3: a start on an old backup overwrote the evidence in shared memory](recovery/evidence_copy_overwritten_erasure-3.md)
- [disks-1: the shared log erased entries after a failed fsync](recovery/failed_checkpoint_drops_entries_disks-1.md)
- [A peer with a stalled disk blocked the repair from an intact leader](recovery/failed_peer_blocks_repair_blocks-3.md)
- [K32: a replaced node's first snapshot copy failed](recovery/failed_snapshot_copy_K32.md)
- [recover-4: a briefly full disk stopped the cluster while another node was down](recovery/failed_write_beside_down_node_recover-4.md)
- [disks-3: write errors in one log stopped all shards of a node](recovery/failing_log_stops_all_shards_disks-3.md)
- [volume-2: the procedure for a file backup omitted sequences and subscriptions](recovery/file_restore_stops_sequences_volume-2.md)
- [ledger-6: a shard without commits forgot prepares, and their transaction committed](recovery/first_write_without_fence_ledger-6.md)
- [laggard-1: the heartbeats of a former leader prevented an election](recovery/heartbeats_after_step_down_laggard-1.md)
- [volume-4: a label that was added during a recovery replaced a lost one](recovery/label_added_during_recovery_volume-4.md)
- [leads-3: a commit record that no peer could fetch](recovery/large_commit_record_leads-3.md)
- [Two requests that outlived an accepted loss](recovery/late_messages_after_loss.md)
- [survivors-2: after an upgrade, accept-data-loss discarded a surviving commit](recovery/loss_across_upgrade_survivors-2.md)
- [survivors-1: after a fence, a shard's leader needed the metadata group for writes](recovery/loss_check_after_fence_survivors-1.md)
- [ledger-1, ledger-5: a lost DROP deleted rows that were written after the recovery](recovery/lost_drop_ledger-1.md)
- [volume-1: a lost column of a lost or changed enum kept a recovery pending](recovery/lost_enum_blocks_recovery_volume-1.md)
- [operator-15: rows with a lost enum label took the next added one](recovery/lost_enum_label_operator-15.md)
- [runbook-11: the loss of the metadata log lowered the cluster version](recovery/lost_log_lowered_version_runbook-11.md)
- [survivors-5: accept-data-loss emptied a rewritten table (partly open)](recovery/lost_rewrite_survivors-5.md)
- [replay-2: a data node ignored its mark after a restore from before finalization](recovery/mark_ignored_for_format_4_replay-2.md)
- [replay-6: a node that returned to its former machine stopped a restored cluster](recovery/mark_on_former_machine_replay-6.md)
- [ledger-4: a deleted segment of a running replica stopped the truncation of its log](recovery/missing_mapped_segment_ledger-4.md)
- [outage-2: a missing segment of a replaced shard kept a loss pending](recovery/missing_segment_of_replaced_shard_outage-2.md)
- [salvage-2: a starting node deleted the evidence of stopped nodes on its machine](recovery/old_marks_deleted_salvage-2.md)
- [ledger-2: accept-data-loss committed a prefix of a transaction](recovery/partial_commit_after_loss_ledger-2.md)
- [ledger-7: after a loss of metadata, an index was rebuilt from a lagging replica](recovery/read_before_loss_entry_ledger-7.md)
- [N29: a repair deleted the last intact copy of a segment](recovery/repair_deletes_last_segment_N29.md)
- [recover-3, recover-1, recover-5: the repair of a corrupt snapshot lost writes, or never ended](recovery/repair_of_corrupt_snapshots_recover-3.md)
- [recover-6: thousands of calls of `confirm-disks` made every later write fail](recovery/repeated_confirmations_recover-6.md)
- [replay-1, replay-3: a second restore of one backup repeated the era of the first](recovery/repeated_era_replay-1.md)
- [Shards repeated their terms after a restore of volume images](recovery/repeated_shard_terms_after_image_restore.md)
- [snapshot-2: the files of a replaced snapshot were sent unchecked](recovery/replaced_snapshot_snapshot-2.md)
- [K31: a replica never caught up](recovery/replica_never_caught_up_K31.md)
- [operator-14: a resharding dropped the rows of a table whose first commits were lost](recovery/reshard_after_loss_drops_rows_operator-14.md)
- [K1, K2: restored disks that look like a crash](recovery/restored_disks_K1.md)
- [erasure-1: a file restore lost the rows of a node that was removed after the backup](recovery/restored_node_fenced_erasure-1.md)
- [core-6, core-7: the record of a clean shutdown was trusted too much, and too briefly](recovery/restored_shutdown_record_core-6.md)
- [assumptions-9: an interrupted copy of a snapshot failed at its next attempt](recovery/resumed_snapshot_copy_assumptions-9.md)
- [recovery-6, recovery-7: a new column or table showed the values of a lost one](recovery/reused_identifiers_recovery-6.md)
- [rescue-1 to rescue-8: faults in the repair of lost rewrites](recovery/rewrite_repair_rescue-1.md)
- [audit-1: a role change waited for the leader's stalled disk](recovery/role_change_on_stalled_disk_audit-1.md)
- [erasure-4: a backup under a leader of 0.3.0 reported that there was no leader](recovery/sequence_backup_under_old_leader_erasure-4.md)
- [recovery-8: a shard whose members were all abandoned never served again](recovery/shard_without_survivor_recovery-8.md)
- [chronicle-1: blocks of the shared log were replayed after a rollback and a second upgrade](recovery/shared_log_after_rollback_chronicle-1.md)
- [K3, K4: an operator's command lost writes silently](recovery/silent_operator_commands_K3.md)
- [recover-7: one start with a corrupt key block lost a whole shard](recovery/skipped_entries_in_checkpoint_recover-7.md)
- [network-1: a node that restarted behind a slow link never caught up](recovery/slow_catch_up_network-1.md)
- [A repair waited for the idle snapshot of its source](recovery/snapshot_after_unreadable_entry.md)
- [erasure-2: an upgrade stopped a cluster that had returned to 0.3.0](recovery/stale_evidence_stops_upgrade_erasure-2.md)
- [core-1: one stalled disk stopped all writes](recovery/stalled_disk_core-1.md)
- [disks-2: a stalled disk still blocked writes for 11 s](recovery/stalled_disk_disks-2.md)
- [A write hung if one replica was down and the disk of another was stalled](recovery/stalled_follower_blocks-6.md)
- [chronicle-2: a leader whose disk stalled during a read of its log kept its shard](recovery/stalled_log_read_chronicle-2.md)
- [laggard-2: a restarted replica kept fetching from a stalled peer](recovery/stalled_recovery_source_laggard-2.md)
- [audit-7: a node with a stalled disk became the witness of a clean shutdown](recovery/stalled_witness_audit-7.md)
- [leads-19: accept-data-loss discarded a commit whose rows had survived](recovery/surviving_prepare_leads-19.md)
- [What a sync record proves](recovery/sync_record_proofs.md)
- [volume-3: a temporary table made an empty table count as damaged](recovery/temporary_table_damages_empty_table_volume-3.md)
- [stall-1: a follower that waited for a read did not notice its stalled disk](recovery/term_read_hides_a_stall_stall-1.md)
- [K52, K53: writes did not resume within 3 s](recovery/time_until_writes_resume_K52.md)
- [closure-4: a leader with a stalled read blocks in the transfer to a lagging follower](recovery/transfer_to_lagging_follower_closure-4.md)
- [N24: a read error in a small file kept a replica from starting](recovery/unreadable_marker_N24.md)
- [A short disk outage that also failed reads stopped the cluster beside a down node](recovery/unreadable_metadata_disk_blocks-5.md)
- [A running replica answered in a term that it had failed to save](recovery/unsaved_term.md)
- [A large write failed with 08006 when another node stopped](recovery/write_after_node_loss_history-8.md)

## Cluster

- [cluster-4: the cluster switched to a shard without a majority](cluster/check_stop_ignores_new_shards_cluster-4.md)
- [upgrades-8: a copy that runs beside its cluster fences the original](cluster/copy_beside_cluster_upgrades-8.md)
- [K49: other local users can read a data directory](cluster/data_directory_mode_K49.md)
- [A lead: an earlier release does not refuse an upgraded data directory](cluster/downgrade_tools-leads.md)
- [replicas-4: a duplicate process can replace a healthy one](cluster/duplicate_takes_over_replicas-4.md)
- [K63: a query failed with 08006 after a restart of 197 nodes](cluster/failure_after_a_restart_K63.md)
- [An upgrade step named a healthy node for erasure](cluster/finding_a_diverged_replica_upgrades-11.md)
- [recovery-5: a node took Raft entries from another cluster](cluster/foreign_cluster_recovery-5.md)
- [N3: --assign-cluster-id accepts a directory of another cluster](cluster/foreign_directory_of_first_release_N3.md)
- [upgrades-6: a 0.1.0 data directory of another cluster was admitted](cluster/foreign_first_release_directory_upgrades-6.md)
- [nonces-3: one wrong metadata directory made all data nodes delete their replicas](cluster/foreign_metadata_member_nonces-3.md)
- [The fix of conduit-12 changed a released layout](cluster/layout_of_result_columns.md)
- [Replicas can have different segments after an upgrade](cluster/layouts_after_upgrade_D21.md)
- [K44: a load by 192 connections collapsed the cluster](cluster/load_by_many_connections_K44.md)
- [core-2: a query hung after a connection reset between two workers](cluster/lost_last_frame_core-2.md)
- [repairs-6: an upgraded node at a new address was refused by its own cluster](cluster/moved_node_taken_for_foreign_repairs-6.md)
- [recovery-10: a node at a new address ended no wait](cluster/new_address_recovery-10.md)
- [K62: a new node finds no cluster if none of its peers runs](cluster/no_running_peer_K62.md)
- [acks-3: intact 0.1.0 data nodes were refused after an accepted metadata loss](cluster/nodes_lost_with_metadata_acks-3.md)
- [cluster-2: a resharding never switched after its leader was elected again](cluster/reelected_leader_never_switches_cluster-2.md)
- [tools-2: remove-node retired a node that held the only replica](cluster/removal_of_a_receiver_tools-2.md)
- [disks-3: `remove-node` waited for a running node that cannot write](cluster/removal_with_failed_disk_disks-3.md)
- [A removed node answered queries with 72000](cluster/removed_node_snapshot_error.md)
- [operator-19, tools-1, tools-7: `cluster start` started removed nodes](cluster/removed_node_started_operator-19.md)
- [acks-1, acks-2: a 0.1.0 data node counted the wrong metadata members](cluster/replaced_metadata_members_acks-1.md)
- [ledger-3: a replicated table of 14 MB failed a resharding to 64 shards](cluster/replicated_table_blocks_resharding_ledger-3.md)
- [K67: the leader's id was parsed from an error message](cluster/retry_hints_K67.md)
- [K34: rolling restarts without a warm-up overloaded the cluster](cluster/rolling_restart_without_warm_up_K34.md)
- [The shutdown of a peer was reported as that of the caller's node](cluster/shutdown_of_a_peer_network-3.md)
- [core-3: one dead TCP connection hangs queries and large writes](cluster/silent_connection_core-3.md)
- [K33: `CREATE INDEX` and a read exceeded 20 s](cluster/slow_statements_after_a_start_K33.md)
- [K43: a run on 197 nodes stalled for 5 s](cluster/stall_on_many_nodes_K43.md)
- [page-1 to page-6: the status page and the query log misreport](cluster/status_page_page-1.md)
- [upgrades-7: two members at new addresses waited for each other](cluster/two_moved_nodes_upgrades-7.md)
- [leads-1, suspicions-1: two processes voted under one node id](cluster/two_processes_one_node_id_leads-1.md)

## Catalog

- [`ALTER TABLE` ran its actions in the written order](catalog/alter_table_action_order.md)
- [binding-1: a sequence call in an argument ran before the earlier calls of its row](catalog/argument_runs_before_earlier_calls_binding-1.md)
- [design-10: a later write of a batch used a schema without `USAGE`](catalog/batch_skipped_schema_usage_design-10.md)
- [rename-5: a call with a `varchar(n)` domain parameter moved to a later overload](catalog/call_with_limited_string_rename-5.md)
- [design-6: another session's DROP DOMAIN ... CASCADE shifted the columns of a temporary table](catalog/cascade_into_temporary_table_design-6.md)
- [catalog-5: a cascade restored the policies that its statement had removed](catalog/cascade_restored_policy_catalog-5.md)
- [access-17: the error of `DROP DOMAIN ... CASCADE` showed another role's rows](catalog/cascade_showed_foreign_row_access-17.md)
- [Each open transaction kept its own copy of the catalog](catalog/catalog_copies_stress-8.md)
- [suites-6, suites-8, drivers-7, K23, K66: names, formats and messages](catalog/catalog_types_suites-6.md)
- [templates-5: `ALTER DEFAULT PRIVILEGES` conflicted with new relations](catalog/default_privileges_conflict_templates-5.md)
- [DROP OWNED kept default privileges (cursors-5), and a global REVOKE erased the owner's grant IN SCHEMA (cursors-6)](catalog/default_privileges_cursors-5.md)
- [A default role without a membership made sessions unusable](catalog/default_role_without_membership.md)
- [clients-5: a default setting blocked every login](catalog/default_setting_blocks_logins_clients-5.md)
- [design-20: ADD COLUMN ... DEFAULT did not find a user's function](catalog/default_with_user_function_design-20.md)
- [refresh-3: Two defaults call one sequence column by column](catalog/defaults_call_sequence_by_column_refresh-3.md)
- [dialect-4: pg_depend was empty, and pg_settings had no units](catalog/dependencies_and_settings_dialect-4.md)
- [policy-3: `DISCARD TEMP` always gave 40001 after `LIKE`](catalog/discard_after_like_policy-3.md)
- [audit-2: a discarded commit revived the old superuser password](catalog/discarded_version_outranks_password_audit-2.md)
- [leads-7: ALTER DOMAIN ... ADD CHECK ignored the temporary tables of other sessions](catalog/domain_check_misses_temporary_row_leads-7.md)
- [leads-9: a domain over a domain followed later changes of its base's default](catalog/domain_follows_base_default_leads-9.md)
- [design-18: DROP SEQUENCE ... CASCADE always gave 40001 if a table used the sequence in two ways](catalog/drop_alters_table_twice_design-18.md)
- [catalog-1: catalog-1: a `REPEATABLE READ` drop conflicted with that of an unrelated table](catalog/drop_beside_unrelated_drop_catalog-1.md)
- [catalog-8: DROP COLUMN ... CASCADE of a serial column always raised 40001](catalog/drop_of_serial_column_conflicted_catalog-8.md)
- [design-11: DROP OWNED ... CASCADE dropped a column of a subscribed table](catalog/drop_owned_changes_subscribed_table_design-11.md)
- [migrations-5: a DROP without CASCADE removed a default or sequence that another transaction had attached](catalog/drop_removes_concurrent_default_migrations-5.md)
- [catalog-9: the drop of a column ignored the defaults that read its sequence](catalog/dropped_column_left_currval_catalog-9.md)
- [clients-16: a new role sees the statements of a dropped role of the same name](catalog/dropped_role_statements_clients-16.md)
- [stress-1: Columns of a large enum exhausted the heap of all nodes](catalog/enum_columns_heap_stress-1.md)
- [stress-4: Many constants of an enum exhausted the heap](catalog/enum_constants_heap_stress-4.md)
- [runbook-15: a view's equal subqueries were printed differently](catalog/equal_subqueries_printed_differently_runbook-15.md)
- [catalog-2: a function of another schema caused 40001](catalog/function_of_other_schema_catalog-2.md)
- [ordering-1: an outer condition did not restrict a query with `(SELECT nextval(...))`](catalog/guard_of_nextval_ignores_conditions_ordering-1.md)
- [Plans and errors showed values that a role could not select](catalog/hidden_values_clients-9.md)
- [upkeep-1: a function stored ids before the finalization](catalog/id_before_finalization_upkeep-1.md)
- [access-12: a role with `INSERT` on some columns could not use an identity column](catalog/identity_with_column_privileges_access-12.md)
- [access-7: any role could drop an index of another session's temporary table](catalog/index_of_foreign_temporary_table_access-7.md)
- [SQLAlchemy could not reflect a table with an index](catalog/index_reflection_connectors-5.md)
- [values-7: a key on a json column was accepted, and then pg_index raised XX000](catalog/json_index_breaks_catalog_values-7.md)
- [design-21: RENAME VALUE missed a definition that an open transaction had created](catalog/label_rename_misses_open_definition_design-21.md)
- [access-15b: `lastval` checked no privilege](catalog/lastval_without_privilege_access-15b.md)
- [N33: a table lock wait has no default timeout](catalog/lock_wait_without_timeout_N33.md)
- [The message of 53200 showed a hidden value](catalog/memory_error_values_orm-8.md)
- [access-16: a new default redirected stored calls to an older overload](catalog/new_default_captured_calls_access-16.md)
- [K46: the superuser's old password works on the HTTP port of a node that is not up](catalog/old_password_on_http_K46.md)
- [N18: an isolated node accepted a replaced superuser password](catalog/old_password_on_isolated_node_N18.md)
- [leads-14: Open transactions with schema changes exhausted the heap together](catalog/open_schema_changes_heap_leads-14.md)
- [apps-4: SQLAlchemy could not create a reflected table with an index](catalog/operator_classes_apps-4.md)
- [catalog-10: after SET ROLE, a session did not see itself](catalog/own_session_hidden_after_set_role_catalog-10.md)
- [REVOKE from an owner was ignored (orm-3), and a former owner kept its grants (orm-9)](catalog/owner_privileges_orm-3.md)
- [nonces-2: after a prompt restart, the HTTP port took a replaced password](catalog/password_changed_before_stop_nonces-2.md)
- [During an upgrade, the HTTP port took a replaced password](catalog/password_during_upgrade_upgrades-10.md)
- [An MD5 hash became the password, and a verifier could be arbitrarily costly](catalog/password_forms_leads-17.md)
- [clients-7, clients-10: pipelined inserts ignore schema changes and `REVOKE`](catalog/pipeline_catalog_clients-7.md)
- [design-9: the newest policy was bound with the functions of an old snapshot](catalog/policy_bound_in_old_snapshot_design-9.md)
- [access-2: below a view, the function of a policy ran as the view's owner](catalog/policy_function_below_view_access-2.md)
- [catalog-6: the function of a new policy read the snapshot's column of the same name](catalog/policy_function_read_replaced_column_catalog-6.md)
- [access-13: a policy's subquery needed `USAGE` on the schema of its table](catalog/policy_subquery_needed_usage_access-13.md)
- [dialect-3: a primary key does not keep its name](catalog/primary_key_names_dialect-3.md)
- [access-4: `pg_has_role` ignored a `REVOKE` under `REPEATABLE READ`](catalog/privilege_functions_ignored_revoke_access-4.md)
- [policy-4: `REASSIGN OWNED` skipped temporary tables](catalog/reassigned_temporary_table_policy-4.md)
- [design-1: a superuser's `REFRESH` ran the owner's query with its own privileges](catalog/refresh_as_superuser_design-1.md)
- [access-18: a superuser's `REFRESH` let a role read `convoy_index`](catalog/refresh_read_index_storage_access-18.md)
- [access-8: `REFRESH` read a schema without `USAGE`](catalog/refresh_without_schema_usage_access-8.md)
- [evaluation-3: `setval` was refused in statements that 0.3.0 answered](catalog/refused_setval_of_one_row_evaluation-3.md)
- [`convoy credentials` replaced the authority and the password](catalog/reissued_credentials.md)
- [Privileges followed a name, and not a relation](catalog/relation_identity_clients-1.md)
- [design-5: renaming a function or type changed the meaning of views, policies and bodies](catalog/rename_changes_implied_names_design-5.md)
- [access-20: a replaced function gave a check a side effect](catalog/replaced_function_in_check_access-20.md)
- [tally-1: concurrent reservations made a cyclic sequence repeat its values early](catalog/reservations_wrapped_a_cycle_tally-1.md)
- [rename-2: a function took the columns of a later table with the name of its result table](catalog/result_table_name_reused_rename-2.md)
- [design-17: a rewrite failed on a NOT VALID check of another column's domain](catalog/rewrite_checks_not_valid_domain_design-17.md)
- [capacity-2: `DROP ROLE` ignored the temporary tables of open sessions](catalog/role_of_open_temporary_table_capacity-2.md)
- [rename-6: a rollback undid `setval` in three cases where PostgreSQL keeps it](catalog/rollback_undoes_setval_rename-6.md)
- [capacity-3: the commit of a large schema rename delays all statements](catalog/schema_rename_delays_statements_capacity-3.md)
- [stress-6: Renaming a schema with thousands of tables stopped the cluster](catalog/schema_rename_policy_check_stress-6.md)
- [conduit-7: a function's body resolved names in other schemas than in PostgreSQL](catalog/search_path_of_function_conduit-7.md)
- [volatile-2: subqueries and sequence calls run in another order than in PostgreSQL](catalog/sequence_order_in_subquery_volatile-2.md)
- [access-11: `nextval` and `setval` needed no `USAGE` on the schema](catalog/sequence_without_schema_usage_access-11.md)
- [conduit-3: a function that returns `SETOF` a table mislabeled its columns after a migration](catalog/set_of_migrated_table_conduit-3.md)
- [journey-1: `setval` after an `ALTER SEQUENCE` that changed no option survived the rollback](catalog/setval_after_idempotent_alter_journey-1.md)
- [catalog-3: a rollback undid `setval` after `OWNED BY`](catalog/setval_after_owned_by_catalog-3.md)
- [volatile-1: `setval` runs although its subquery returns several rows](catalog/setval_before_cardinality_error_volatile-1.md)
- [binding-2: a subquery called `setval` behind `OR`, `AND` or a nested branch](catalog/setval_behind_or_binding-2.md)
- [closing-3: one `setval` among the rows that call `nextval` ran out of order](catalog/setval_between_calls_of_nextval_closing-3.md)
- [sequences-3: the `setval` of a subquery ran out of order](catalog/setval_in_subquery_out_of_order_sequences-3.md)
- [sequences-1: a subquery called `setval` for rows that did not evaluate it](catalog/setval_in_unevaluated_subquery_sequences-1.md)
- [tally-2: `setval` of a `nextval` was refused for a single row](catalog/single_setval_of_nextval_refused_tally-2.md)
- [refresh-2: A subquery in an INSERT of one row reads an outdated currval](catalog/stale_currval_in_subquery_refresh-2.md)
- [runbook-12: `public.t.*` in a view was printed as `t.*`](catalog/star_lost_its_schema_runbook-12.md)
- [conduit-2: a stored call truncated its argument to a `varchar(n)` domain](catalog/stored_call_truncated_argument_conduit-2.md)
- [rename-4: a role could break all catalogs by writing a stored id](catalog/stored_id_in_statement_rename-4.md)
- [design-16: stored definitions missed some references](catalog/stored_texts_miss_references_design-16.md)
- [access-9: after `SET ROLE`, a session still changed subscriptions](catalog/subscription_statement_as_login_role_access-9.md)
- [A user's table replaced a catalog view](catalog/table_hides_catalog_view_leads-14.md)
- [DROP INDEX for a temporary table dropped a permanent index](catalog/temporary_index_names_orm-6.md)
- [rename-7: a new role inherited a dropped role's privilege on a temporary table](catalog/temporary_privilege_of_dropped_role_rename-7.md)
- [access-15: after `SET ROLE`, a role read another role's temporary table](catalog/temporary_table_without_owner_access-15.md)
- [queue-3: after `DROP OWNED`, a session could not replace its temporary table](catalog/temporary_table_without_owner_queue-3.md)
- [reports-1: after a text column became an enum, its checks and indexes did not follow RENAME VALUE](catalog/text_to_enum_keeps_literals_reports-1.md)
- [design-15: ALTER COLUMN TYPE read the literals of defaults and checks as values of the new type](catalog/type_change_reads_literals_again_design-15.md)
- [catalog-4: a type change rounded a default to the old scale](catalog/type_change_rounded_default_catalog-4.md)
- [conduit-1: the type in a column definition list did not follow a rename](catalog/type_in_column_definition_list_conduit-1.md)
- [acks-4: a former leader took a password that was never committed](catalog/uncommitted_password_acks-4.md)
- [ordering-2: the order of subqueries was enforced where PostgreSQL has another](catalog/unread_subquery_before_setval_ordering-2.md)
- [backups-12: after an upgrade, a view over a user's table named pg_locks read the catalog relation](catalog/upgraded_view_reads_catalog_backups-12.md)
- [closing-4: a new view over a function read the columns by their former names](catalog/view_after_swapped_columns_closing-4.md)
- [A view and a change of its table both committed](catalog/view_beside_alter_transactions-4.md)
- [Schema changes altered or broke existing views](catalog/view_meaning_transactions-8.md)
- [rename-1: a view over a function that returns `SETOF` a table broke after a change of its columns](catalog/view_over_table_function_rename-1.md)
- [access-14: a view read a sequence with the privileges of its reader](catalog/view_read_sequence_as_reader_access-14.md)
- [N14: an upgrade from 0.2.0 changed the answers of stored views](catalog/view_types_after_upgrade_N14.md)
- [An upgrade broke views with `*` on a system table](catalog/views_of_system_tables_operator-15.md)
- [access-5: the warm-up repeated a role's query as the superuser](catalog/warm_up_as_superuser_access-5.md)
- [design-7: the JSON of a whole row in a view omitted added columns and kept old names](catalog/whole_row_json_in_view_design-7.md)
- [rename-3: widening a column was refused if its check called an overloaded function](catalog/widened_argument_of_check_rename-3.md)
- [apps-1: a catalog query missed the first column of a primary key](catalog/zero_based_vectors_apps-1.md)

## SQL

- [`ADD COLUMN` stored a date outside its range](sql/added_default_out_of_range.md)
- [connectors-4: a subquery with another alias was taken for a grouping key](sql/alias_in_grouping_key_connectors-4.md)
- [runner-2: the arguments of `generate_series` called a sequence out of order](sql/arguments_of_a_series_runner-2.md)
- [values-8, suites-8, drivers-7: element types of arrays](sql/array_element_types_values-8.md)
- [conduit-12: an array of a domain was described as an array of its base type](sql/array_of_domain_described_as_base_conduit-12.md)
- [drivers-1: array input removes Unicode spaces](sql/array_spaces_drivers-1.md)
- [binding-4: a repeated parameter did not get the domain of its column](sql/assigned_parameter_loses_domain_binding-4.md)
- [suites-7, K14, K15: an empty match at the end, with a back reference](sql/back_reference_at_end_suites-7.md)
- [conduit-10: pgjdbc rounded a numeric column to its old scale](sql/changed_modifier_of_prepared_result_conduit-10.md)
- [The schema of a column reference was ignored](sql/column_with_schema_plain-3.md)
- [A constant expression that is a grouping key was NULL inside other items](sql/constant_grouping_key_apps-7.md)
- [`CREATE TABLE AS` dropped a cast to the derived type](sql/created_table_ignores_cast_plain-2.md)
- [batches-6: A single-row `INSERT` evaluated `currval` before the default of an earlier column](sql/currval_precedes_default_batches-6.md)
- [apps-5: date($1) selected another day](sql/date_of_parameter_apps-5.md)
- [values-4, values-7, K12, K13: templates of `to_char`, `to_date` and `to_timestamp`](sql/date_templates_values-4.md)
- [leads-8: `json_agg(DISTINCT row)` kept equal rows, and `time[]` had a time for infinity](sql/distinct_json_rows_leads-8.md)
- [values-5: `jsonb_agg(DISTINCT t)` sorted `timestamptz` values by their text](sql/distinct_json_times_values-5.md)
- [connector-4: Queries over large JSON and array values filled the heap](sql/elements_of_large_values_connector-4.md)
- [suites-3: a subquery did not match the same one in GROUP BY](sql/equal_subqueries_in_group_by_suites-3.md)
- [tally-6: an equivalent search path moved a prepared literal, and a function could not be replaced](sql/equivalent_search_path_tally-6.md)
- [evaluation-2: `COLLATE "C"` on one branch was ignored](sql/explicit_collation_of_branch_evaluation-2.md)
- [values-6, values-10, optimizer-6, suites-4: floating-point results in another order of operations](sql/floating_point_order_values-6.md)
- [user-9: Four differences in casts, whole rows and collations](sql/four_differences_in_casts_user-9.md)
- [conduit-9: four small differences from PostgreSQL](sql/four_small_differences_conduit-9.md)
- [sequences-2: a function returned the same `nextval` for all rows](sql/function_repeats_volatile_result_sequences-2.md)
- [drivers-7: long identifiers, and the names of `regclass` values](sql/identifiers_and_regclass_names_drivers-7.md)
- [The schema of a type, function or operator was ignored](sql/ignored_schemas_upgrades-2.md)
- [A grouping key inside `BETWEEN` or an implicit cast was not recognized](sql/implicit_grouping_keys_connectors-leads.md)
- [reports-9: An incomplete Unicode escape lost its backslash](sql/incomplete_unicode_escape_reports-9.md)
- [reports-6: Grouping sets merged a function that returns its argument with that column](sql/inlined_grouping_key_reports-6.md)
- [`DISTINCT ON` with `ORDER BY` ignored the order of its subquery](sql/inner_order_breaks_ties_dialect-1.md)
- [Windows over a sorted view lost its order, or failed](sql/input_order_in_windows_plain-5.md)
- [values-1: The JSON functions with several columns evaluated their argument for each](sql/json_argument_evaluated_per_column_values-1.md)
- [assumptions-13: A JSON escape accepted characters that are not hexadecimal digits](sql/json_escape_digits_assumptions-13.md)
- [reports-5: The JSON of a table's row had the names of a column alias list](sql/json_keys_from_alias_list_reports-5.md)
- [values-4: `jsonb_to_record` misread fields for domains and nested arrays](sql/json_record_field_types_values-4.md)
- [stress-5: jsonb functions stored documents that no input accepted](sql/jsonb_depth_stress-5.md)
- [stress-7: The input of large jsonb arrays filled the heap](sql/jsonb_input_memory_stress-7.md)
- [templates-3: a date after 294000 failed comparisons with timestamps](sql/late_date_operands_templates-3.md)
- [LIMIT did not spare sessions from pg_terminate_backend in WITH, UNION ALL or WHERE (cursors-9)](sql/limit_above_side_effects_cursors-9.md)
- [K22, K36: numerics at their limits](sql/limits_of_numeric_K22.md)
- [reports-16: a write that abandoned its local plan called nextval twice for its rows](sql/local_plan_draws_twice_reports-16.md)
- [runner-3: a lookup by `clock_timestamp()` in a function compared all pairs](sql/lookup_by_clock_compares_all_pairs_runner-3.md)
- [runner-1: a function that picks a random row was refused for a single call](sql/nested_volatile_subquery_refused_runner-1.md)
- [user-6: `nextval` ignored the `ORDER BY` of a subquery](sql/nextval_ignores_order_by_user-6.md)
- [values-2, clients-13: `nullif` of a `char(n)` column fails with XX000](sql/nullif_of_char_values-2.md)
- [values-8: The alias of a function with rows of one column was that column](sql/one_column_row_values-8.md)
- [leads-distinct: `ORDER BY` did not match a `DISTINCT` subquery that has other qualifiers](sql/order_by_respelled_subquery_leads-distinct.md)
- [evaluation-4: rows of `VALUES` with a subquery were inserted last](sql/order_of_values_with_subquery_evaluation-4.md)
- [values-3: Under `C.utf8`, `ILIKE` kept the padding of a `char(n)` pattern](sql/padded_ilike_pattern_values-3.md)
- [design-14: a parameter of a domain type was not checked](sql/parameter_of_domain_not_checked_design-14.md)
- [Five silent differences of the parser and binder](sql/parser_differences_plain-6.md)
- [reports-8: a policy whose whole condition is a scalar subquery was a syntax error](sql/policy_that_is_one_subquery_reports-8.md)
- [stress-8: Some functions of jsonb and bytea ignored statement_timeout](sql/quadratic_functions_stress-8.md)
- [values-9, K18: RANGE frames at the limits of a type](sql/range_frame_bounds_values-9.md)
- [K19: the range of dates and timestamps](sql/range_of_dates_K19.md)
- [A `regtype` did not equal another spelling of its type](sql/regtype_aliases_dialect-2.md)
- [K23: the last digit, and the differences that remain](sql/remaining_differences_K23.md)
- [access-5, access-7, templates-1: a repeated time literal breaks a view, and with it a restore](sql/repeated_time_literal_access-5.md)
- [evaluation-1: `UPDATE ... RETURNING $1` returned the parameter as the column's domain had changed it](sql/returned_parameter_of_update_evaluation-1.md)
- [`pg_terminate_backend` in a condition ends sessions that PostgreSQL spares](sql/side_effects_in_conditions_swaps-4.md)
- [Functions with side effects were called for the wrong rows](sql/side_effects_of_functions_orm-2.md)
- [values-6: Six differences in domains, collations, `json` and `time`](sql/six_differences_in_values_values-6.md)
- [reports-3: DO NOTHING dropped an invalid row that repeated a unique key of its statement](sql/skipped_duplicate_not_checked_reports-3.md)
- [reports-4: `alias.*` of a scalar function was a row](sql/star_of_scalar_function_reports-4.md)
- [replay-4: `alias.*` of a stored function changed from a row to a scalar](sql/star_of_stored_function_replay-4.md)
- [binding-3: the subquery of a function returned one `nextval` for all rows](sql/subquery_of_function_runs_once_binding-3.md)
- [suites-1: a text search ignores `statement_timeout`](sql/text_search_suites-1.md)
- [Three spurious outcomes in calls and casts](sql/three_leads_about_domains_and_ids.md)
- [reports-12: Three valid statements failed](sql/three_spurious_errors_reports-12.md)
- [values-2: A `RANGE` frame over `time` counted the days of its offset](sql/time_frame_with_days_values-2.md)
- [values-1, leads-18, suites-5, K11: text becomes another date, time or interval](sql/time_input_values-1.md)
- [transactions-9, stress-11: dates outside their range are stored, or end a connection](sql/time_ranges_transactions-9.md)
- [reports-10: A cast of text to an array of a `varchar(n)` domain truncated the elements](sql/truncated_domain_elements_reports-10.md)
- [user-7: A parameter that was cast to a domain over `varchar(n)` was truncated](sql/truncated_domain_parameter_user-7.md)
- [Two invalid statements were accepted](sql/unchecked_statements_cursors-leads.md)
- [A run of `UNION` skipped the types of its first operands](sql/union_types_connectors-leads.md)
- [An upsert checked `NOT NULL` for rows that its query excludes](sql/upsert_checks_excluded_rows_plain-1.md)
- [batches-7: an upsert raised 21000 for a row whose conflict an earlier row had removed](sql/upsert_frees_its_key_batches-7.md)
- [user-8: a multi-row upsert permuted the rows of RETURNING](sql/upsert_permutes_returning_user-8.md)
- [reports-2: ON CONFLICT did not check the domains of a proposed row](sql/upsert_skips_domain_check_reports-2.md)
- [conduit-11: a value lost its domain, and a call took the overload for the base type](sql/value_loses_its_domain_conduit-11.md)
- [apps-8: a view's derived precision, and a cast as a grouping key](sql/view_modifiers_and_cast_keys_apps-8.md)
- [A window evaluated a volatile `FILTER` twice](sql/volatile_window_filter_spools-1.md)
- [access-1: the stricter parser refused valid zone names](sql/zone_names_access-1.md)

## Clients

- [asyncpg 0.31 could not pass most arrays (cursors-8)](clients/asyncpg_arrays_cursors-8.md)
- [K69: a batch reports a duplicate key for its last statement](clients/batch_errors_K69.md)
- [batches-9: A batch of a statement with many constants exhausted the heap](clients/batch_of_large_statements_batches-9.md)
- [The large batch of a killed client committed later](clients/closed_client_batch_orm-7.md)
- [wire-4: `COPY FROM` dropped or changed four kinds of input](clients/copy_changes_input_wire-4.md)
- [drivers-6: `COPY` differed from PostgreSQL](clients/copy_differences_drivers-6.md)
- [wire-3: COPY gave serial values out of input order](clients/copy_permutes_serial_values_wire-3.md)
- [`FETCH` raises the error of a later row](clients/cursor_read_ahead_drivers-leads.md)
- [Cursors over small results exhausted the heap](clients/cursor_rows_orm-11.md)
- [Two leads: Describe resolves a schema change, and the parameter `'now'` is the wall clock](clients/describe_and_now_drivers-leads.md)
- [connector-5: a binary row names the base type of a domain column](clients/domain_field_in_binary_row_connector-5.md)
- [wire-14: Eight small differences from PostgreSQL](clients/eight_earlier_leads_wire-14.md)
- [history-2, history-6, transactions-1, clients-2, drivers-3: a write commits, and then fails](clients/error_after_commit_history-2.md)
- [history-4, transactions-11: a cursor skips rows after a failed `FETCH`](clients/failed_cursor_history-4.md)
- [clients-18, transactions-13: `FETCH 0` returns no row](clients/fetch_zero_clients-18.md)
- [wire-5: Five differences in prepared statements, parameters, settings and cursors](clients/five_session_differences_wire-5.md)
- [The query of an idle cursor ran past statement_timeout](clients/idle_cursor_timeout_orm-4.md)
- [reports-11: `bytea_output = escape` had no effect](clients/ignored_bytea_output_reports-11.md)
- [clients-15: a late timeout fails the next statement](clients/late_timeout_clients-15.md)
- [N44: statement_timeout is late on an overloaded node](clients/late_timeout_under_overload_N44.md)
- [Malformed binary numerics and arrays were accepted](clients/malformed_binary_values.md)
- [Three leads: suspended portals, removed nodes, arrays of wide numerics](clients/portals_logins_numerics_orm-leads.md)
- [clients-3, transactions-2: a prepared `SELECT *` returns values under other names](clients/prepared_column_names_clients-3.md)
- [conduit-6: a prepared statement kept the functions of another search path](clients/prepared_names_in_another_zone_conduit-6.md)
- [clients-19: the time literals of a prepared statement follow `SET TIME ZONE`](clients/prepared_time_literals_clients-19.md)
- [`has_table_privilege` denied privileges that exist](clients/privilege_functions_clients-11.md)
- [Finished portals, `DISCARD ALL` and `DEALLOCATE ALL` differed from PostgreSQL](clients/protocol_leads.md)
- [drivers-5: a read-only transaction can become writable](clients/read_only_transactions_drivers-5.md)
- [clients-6: after a refused `COPY`, each query gets the previous result](clients/refused_copy_clients-6.md)
- [clients-4: a repeated untyped parameter got another type than in PostgreSQL](clients/repeated_parameter_types_clients-4.md)
- [operator-11: statements in a retained snapshot are described by the newest catalog](clients/retained_snapshot_describe_operator-11.md)
- [history-3: a failed write with `RETURNING` leaks query memory](clients/returning_memory_leak_history-3.md)
- [closing-2: a reused plan described an array of a domain by its base type](clients/reused_plan_describes_base_array_closing-2.md)
- [Savepoints exhausted the heap](clients/savepoint_memory_orm-1.md)
- [clients-17: a second Execute of a finished write is acknowledged](clients/second_execute_clients-17.md)
- [The limit of session memory refused small sessions (cursors-1, cursors-2) and pgjdbc's rollback (cursors-7)](clients/session_memory_limits_cursors-1.md)
- [wire-2: A suspended `FETCH` lost rows](clients/suspended_fetch_loses_rows_wire-2.md)
- [apps-9: a result does not name the table of a column](clients/table_of_a_result_column_apps-9.md)
- [A command failed if one of its hosts was unavailable](clients/unavailable_host_cursors-leads.md)
- [At 10,000 prepared statements, a client could not roll back](clients/unnamed_statement_limit_orm-10.md)

## Transfer

- [A backup omitted the memberships of `convoy`](transfer/administrator_memberships_in_backups.md)
- [connector-2: a large backlog was retried without end, and without an error](transfer/backlog_exceeds_node_memory_connector-2.md)
- [adapter-1: A backlog of TRUNCATEs took quadratic time](transfer/backlog_of_truncates_is_quadratic_adapter-1.md)
- [access-3: `backup` called another role's functions as the superuser](transfer/backup_calls_overloads_access-3.md)
- [recover-2: a stalled `backup` corrupted the backup that `--resume` had finished](transfer/backup_directory_lock_recover-2.md)
- [operator-4: a backup that was taken during a failing index build could not be restored](transfer/backup_of_a_failing_index_operator-4.md)
- [A backup had the privileges of a later moment](transfer/backup_privileges_operator-10.md)
- [upgrades-3: `backup --resume` refused a backup whose first host had restarted](transfer/backup_resume_upgrades-3.md)
- [operator-9: after one backup on a clock that was ahead, `--to-time` restored an older backup](transfer/backup_time_after_a_wrong_clock_operator-9.md)
- [backups-15: a backup under a default role omitted roles and privileges](transfer/backup_with_default_role_backups-15.md)
- [manifest-5: a first row with a boolean above booleans was taken for the header](transfer/boolean_row_taken_for_header_manifest-5.md)
- [A restore turned a body after `RETURN` into a quoted one](transfer/bound_body_restored_as_quoted_runbook-lead.md)
- [assumptions-6: a box default was cut at its first comma](transfer/box_default_truncated_assumptions-6.md)
- [runbook-14: a repository restore changed the `bpchar` values of 0.1.0](transfer/bpchar_of_first_release_runbook-14.md)
- [runbook-1: a restore bound a built-in call to a user's later overload](transfer/built_in_call_takes_overload_runbook-1.md)
- [operator-7: U+FEFF was removed from a first value](transfer/byte_order_mark_operator-7.md)
- [operator-3: `restore --table` reused a sequence whose cached values were restored ids](transfer/cached_values_of_a_shared_sequence_operator-3.md)
- [N41: a restore left out definitions whose calls no longer bind](transfer/calls_that_no_longer_bind_N41.md)
- [wire-7: a cancelled subscription statement committed, or left its slot](transfer/cancelled_subscription_statement_wire-7.md)
- [transit-5: one changed column cost functions that did not read it](transfer/changed_column_omits_unrelated_functions_transit-5.md)
- [leads-10: four kinds of file were changed silently](transfer/changed_values_leads-10.md)
- [operator-13: `import` used the zone of the client's machine](transfer/client_time_zone_operator-13.md)
- [subscriptions-11: a change of a column's collation was ignored](transfer/collation_change_ignored_subscriptions-11.md)
- [freight-3: an imported parameter of type `name` always has the collation `C`](transfer/collation_of_a_name_parameter_freight-3.md)
- [freight-1: the literal default of an imported parameter has the collation `C`](transfer/collation_of_a_parameter_default_freight-1.md)
- [freight-2: an array literal that a quoted body passes has the collation `C`](transfer/collation_of_an_array_argument_freight-2.md)
- [closure-3: a literal for a domain over an array has the collation `C`](transfer/collation_of_an_array_domain_closure-3.md)
- [transit-2: the clauses that `import` adds changed the collation of a result](transfer/collation_of_an_imported_result_transit-2.md)
- [interval-4: A literal in a partial index prevented the rename of a column](transfer/column_name_in_predicate_literal_interval-4.md)
- [subscriptions-7: a column that was replaced during a copy was committed as NULL](transfer/column_replaced_during_copy_subscriptions-7.md)
- [decoder-1: a subscription with a partitioned table lagged on a very busy source](transfer/commit_point_on_busy_source_decoder-1.md)
- [subscriptions-8: half of a transaction showed while it waited for a standby](transfer/commit_waits_for_standby_subscriptions-8.md)
- [N11: a composite value in text_columns was outdated after ALTER TYPE](transfer/composite_text_outdated_N11.md)
- [custody-2: text from `jsonb` and enums of a `C.utf8` dump has the collation `C`](transfer/computed_text_of_a_unicode_dump_custody-2.md)
- [`import` ran out of a node's memory on a dump with conflict clauses](transfer/conflict_dump_memory_repairs-4.md)
- [closure-2: a constant for a `name` parameter split the collation of a call](transfer/constant_for_a_name_parameter_closure-2.md)
- [operator-1: a restore that was continued after an accepted loss lacked rows](transfer/continued_restore_after_loss_operator-1.md)
- [operator-2: a continued restore mixed two backups with one number](transfer/continued_restore_of_another_backup_operator-2.md)
- [upkeep-leads: a dump with CRLF changed its literals, and a compressed one was read as CSV](transfer/converted_or_compressed_dump_upkeep-leads.md)
- [interval-3: A copy retries a row that cannot fit in the heap](transfer/copied_row_exceeds_heap_interval-3.md)
- [leads-10: a copy and the source's commits waited for each other](transfer/copy_deadlocks_with_synchronous_commit_leads-10.md)
- [steward-2: `restore --table` still copied a live shared sequence](transfer/copy_of_a_live_shared_sequence_steward-2.md)
- [stream-1: a copy omitted a column that was dropped after its snapshot](transfer/copy_omits_dropped_column_stream-1.md)
- [interval-2: A copy never ended beside TRUNCATE or GRANT on the source](transfer/copy_repeats_without_rename_interval-2.md)
- [mirror-1: A copy never ended beside TRUNCATE if the user cannot read pg_authid](transfer/copy_repeats_without_role_versions_mirror-1.md)
- [subscriptions-19: a copy committed without another table's schema change](transfer/copy_skips_schema_change_subscriptions-19.md)
- [wire-1: a subscription's copy removed a leading U+FEFF](transfer/copy_strips_byte_order_mark_wire-1.md)
- [mirror-2: After a table rotation, DDL that followed a refresh named the previous table](transfer/ddl_after_refresh_names_previous_table_mirror-2.md)
- [subscriptions-20: a linguistic default collation was accepted silently](transfer/default_collation_accepted_subscriptions-20.md)
- [N15: `import` ignored the default collation of the dumped database](transfer/default_collation_of_a_dump_N15.md)
- [stream-5: SET DEFAULT restarted the copy of all tables](transfer/default_restarts_copy_stream-5.md)
- [upkeep-3: `import` left out a default whose function calls `nextval`](transfer/default_with_later_object_upkeep-3.md)
- [operator-12: a stored value that failed its domain's check failed a logical restore](transfer/domain_check_fails_restore_operator-12.md)
- [design-12: a domain whose default returns the domain failed each restore](transfer/domain_default_cycle_design-12.md)
- [subscriptions-13: dropping a partition or a column during a copy failed the subscription](transfer/drop_during_copy_fails_subscriptions-13.md)
- [Dumps with catalog types, typed tables and domains](transfer/dump_catalog_types_and_typed_tables.md)
- [`import` took a complete dump for a truncated one](transfer/dump_without_settings_swaps-6.md)
- [final-1: a partitioned table without partitions cancels the column lists of its siblings](transfer/empty_partition_cancels_column_list_final-1.md)
- [backups-7: a table answered as empty at the start of a repository restore](transfer/empty_table_before_restore_backups-7.md)
- [final-2: a table without partitions made CREATE SUBSCRIPTION fail](transfer/empty_table_refuses_subscription_final-2.md)
- [steward-7: the text of a dumped WIN1252 database sorted differently](transfer/encoding_of_a_dumped_database_steward-7.md)
- [backups-14: a repository restore gave a materialized view's rows other enum labels](transfer/enum_keys_of_a_view_backups-14.md)
- [operator-9: `import` committed, and then exited with 1](transfer/failure_after_commit_operator-9.md)
- [backups-17: a restore continued one whose table was gone, and restored nothing](transfer/finished_restore_state_backups-17.md)
- [E9: the first row of a headerless CSV file became the header of a new table](transfer/first_row_of_text_E9.md)
- [probe-4: a second restore changed the search path of a function](transfer/fixed_path_with_caller_probe-4.md)
- [archive-4: `import` dropped a foreign key to a table with the name of an omitted function](transfer/foreign_key_taken_for_a_call_archive-4.md)
- [probe-3: `restore --table` omitted a sequence that `format` names](transfer/format_specifier_taken_for_a_schema_probe-3.md)
- [conduit-5: rows kept the former name of a new label](transfer/former_label_accepted_conduit-5.md)
- [runbook-10: `restore --table` refused an unchanged function of a backup of 0.3.0](transfer/function_of_an_earlier_backup_runbook-10.md)
- [runbook-13: a restore widened access through an owner](transfer/function_of_another_owner_runbook-13.md)
- [custody-4: release 0.3.0 could not restore a backup from before finalization](transfer/function_path_after_rollback_custody-4.md)
- [steward-5: an imported policy read a changed column through a function](transfer/function_reads_changed_column_steward-5.md)
- [probe-2: after a rollback, `restore --table` refused an unchanged function](transfer/function_refused_after_rollback_probe-2.md)
- [steward-6: an imported function took a built-in operator for the user's](transfer/function_uses_omitted_operator_steward-6.md)
- [runbook-4: `restore --table` did not recognize an equal function](transfer/function_with_another_type_id_runbook-4.md)
- [assumptions-2: a key with a generated column matched another row](transfer/generated_key_changes_wrong_row_assumptions-2.md)
- [upgrades-1: a backup with grants to 400 roles on 40 tables could not be restored](transfer/grants_to_many_roles_upgrades-1.md)
- [backups-4: an identity whose sequence had another type failed each restore](transfer/identity_sequence_type_backups-4.md)
- [user-3: `import` dropped a default that reads a custom setting](transfer/import_drops_setting_default_user-3.md)
- [`import` made a text column of accountants' numbers](transfer/import_formatted_numbers.md)
- [upgrades-5: `import` of a pipe dropped its first rows](transfer/import_from_pipe_upgrades-5.md)
- [operator-6: `import` exited with 0 after a failed `setval`](transfer/import_ignores_failed_setval_operator-6.md)
- [user-1: import changed the values of domain columns](transfer/import_into_domains_user-1.md)
- [user-4: import dropped parts of a `time` value](transfer/import_of_times_user-4.md)
- [user-10: `import` left out a function that returns `SETOF` a table](transfer/import_omits_setof_function_user-10.md)
- [`import` refused a CSV file whose first line is `""`](transfer/import_quoted_empty_first_line.md)
- [user-2: after `import` left out a function, its calls used another overload](transfer/import_rebinds_overload_user-2.md)
- [operator-5: an import set a live sequence back](transfer/import_rewinds_a_sequence_operator-5.md)
- [laggard-3: a data-only dump made an unknown sequence position certain](transfer/import_sets_unknown_position_laggard-3.md)
- [leads-4: import trimmed `bytea` and `json` values](transfer/import_trimmed_bytes_leads-4.md)
- [`import` trimmed the labels of an enum](transfer/import_trims_enum_labels.md)
- [runbook-6: an imported view changed its meaning beside a user's cast or overload](transfer/imported_casts_and_built_in_calls_runbook-6.md)
- [access-6: imported views showed the rows that policies had hidden](transfer/imported_view_bypasses_policies_access-6.md)
- [Two kinds of imported view gave other answers](transfer/imported_views_with_other_answers.md)
- [assumptions-4: an incomplete listing restored an older backup](transfer/incomplete_listing_assumptions-4.md)
- [N10: a parent by INHERITS lacked its children's rows](transfer/inherits_parent_N10.md)
- [subscriptions-17: a NOT NULL constraint that is NOT VALID failed the copy](transfer/invalid_not_null_subscriptions-17.md)
- [assumptions-5: a deleted duplicate replaced a live row](transfer/key_dropped_and_added_assumptions-5.md)
- [backups-4: the name of a primary key failed a restore](transfer/key_name_in_use_backups-4.md)
- [K59: a backup with a catalog above 16 MiB could not be restored](transfer/large_catalog_restore_K59.md)
- [upgrades-9: `import` failed on a large table of a `pg_dump --inserts` file](transfer/large_dump_of_inserts_upgrades-9.md)
- [stream-6: dropping the last partition failed a subscription](transfer/last_partition_dropped_stream-6.md)
- [backups-8: a table's owner read hidden rows during a restore](transfer/late_forced_row_security_backups-8.md)
- [answers-3: `import` removed a leading space](transfer/leading_space_answers-3.md)
- [transit-7: the text of a `SQL_ASCII` database got the collation `C.utf8`](transfer/letters_of_sql_ascii_transit-7.md)
- [assumptions-10: an incomplete listing was not requested again](transfer/listing_not_retried_assumptions-10.md)
- [assumptions-12: a locale with other digits made backups unrestorable](transfer/locale_digits_assumptions-12.md)
- [stream-2: the lock of an ignored table stopped a subscription](transfer/lock_of_ignored_table_stream-2.md)
- [assumptions-16: each retry left a backend waiting for a lock](transfer/lock_wait_leaks_backends_assumptions-16.md)
- [operator-8: the first row became the header](transfer/lost_first_row_operator-8.md)
- [runbook-2: `restore --table` gave the star of a materialized view other columns](transfer/materialized_view_with_star_runbook-2.md)
- [operator-12, leads-11: dumps were misread](transfer/misread_dumps_operator-12.md)
- [probe-1: `restore --table` copied a moved sequence that a function still called](transfer/moved_sequence_taken_for_a_tenants_probe-1.md)
- [subscriptions-16: a table could not take the schema and name of another](transfer/moved_table_key_name_subscriptions-16.md)
- [conduit-8: a narrowed column and a renamed enum kept their local definitions](transfer/narrowed_column_keeps_type_conduit-8.md)
- [subscriptions-10: a partition that was created, filled and truncated kept its rows](transfer/new_partition_truncated_subscriptions-10.md)
- [wire-8: a slot that was created again after a failover was accepted](transfer/new_slot_after_failover_wire-8.md)
- [subscriptions-14: a new table of a publication was not listed as ignored](transfer/new_table_not_listed_subscriptions-14.md)
- [manifest-4: a role stored NULL in another role's NOT NULL domain](transfer/null_in_another_roles_domain_manifest-4.md)
- [steward-4: `restore --table` failed because another tenant's function or sequence had changed](transfer/objects_of_another_tenant_steward-4.md)
- [backups-6: a repository restore kept the OIDs in `regclass` columns](transfer/oids_in_a_repository_backups-6.md)
- [N19: a restore granted the default privileges of an old backup in all schemas](transfer/old_default_privileges_N19.md)
- [runbook-17: an older backup of an ordinary role has no owners of views](transfer/older_backup_without_owners_runbook-17.md)
- [transit-3: `import` left out definitions that pass text with `C` to a function](transfer/omitted_calls_with_c_arguments_transit-3.md)
- [backups-5: a materialized view that was left out failed the restore](transfer/omitted_materialized_view_backups-5.md)
- [tools-6: `import` omitted rows that were not empty](transfer/omitted_rows_tools-6.md)
- [transit-4: one operator on an enum cost most functions of a dump](transfer/operator_omits_unrelated_functions_transit-4.md)
- [bounds-7: a backup with an overflowing index predicate could not be restored](transfer/overflowing_index_predicate_bounds-7.md)
- [wire-6: a transaction that overlapped CREATE SUBSCRIPTION changed the subscribed table](transfer/overlapping_transaction_changes_table_wire-6.md)
- [transit-1: an overload took the calls of an omitted function](transfer/overload_takes_omitted_calls_transit-1.md)
- [connector-6: A subscription retried a row that cannot fit in the heap](transfer/oversized_source_row_connector-6.md)
- [`restore` turned a role's own settings into its limits](transfer/own_settings_in_backups.md)
- [repairs-2: a role's own setting lifted its limit when an old backup was restored](transfer/own_settings_in_old_backups_repairs-2.md)
- [runbook-5: imported views bypassed row security if the dump had `SET SESSION AUTHORIZATION`](transfer/owners_by_session_authorization_runbook-5.md)
- [leads-13: `restore` accepted a part of another backup](transfer/part_of_another_backup_leads-13.md)
- [operator-1: a prefix of a Parquet file was committed](transfer/partial_parquet_commit_operator-1.md)
- [N12: snapshots lacked a partition that was attached and detached again](transfer/partition_attached_and_detached_N12.md)
- [wire-11: SET EXPRESSION on a partition left the old generated values](transfer/partition_expression_ignored_wire-11.md)
- [assumptions-1: updates and deletes hit rows of another partition](transfer/partition_keys_change_wrong_row_assumptions-1.md)
- [adapter-3: The rename of a partition during a copy failed the subscription](transfer/partition_renamed_during_copy_adapter-3.md)
- [subscriptions-9: a changed row filter of a partition caused no copy](transfer/partition_row_filter_ignored_subscriptions-9.md)
- [leads-12, K69: tables of a dump were loaded in part](transfer/partly_loaded_dump_tables_leads-12.md)
- [access-10: a password appeared in last_error and the log](transfer/password_in_last_error_access-10.md)
- [runbook-7: an imported policy or function with `ONLY` saw the rows of all partitions](transfer/policy_reads_only_a_parent_runbook-7.md)
- [A dumped primary key was cut at a parenthesis in a column name](transfer/primary_key_with_parenthesis_upgrades-4.md)
- [manifest-3: `restore --table` took a product for a `*` target](transfer/product_taken_for_star_manifest-3.md)
- [probe-6: `restore --table` refuses a function that was created again](transfer/recreated_function_is_incompatible_probe-6.md)
- [custody-1: a recursive query failed over the columns of a `C.utf8` dump](transfer/recursion_over_collated_columns_custody-1.md)
- [interval-1: A refresh fails after the source has dropped one table and swapped two](transfer/refresh_after_drop_and_swap_interval-1.md)
- [connector-7: A refresh failed directly after the source had swapped two tables](transfer/refresh_after_swapped_tables_connector-7.md)
- [mirror-4: A refresh directly after the source's DROP TABLE raises 40001](transfer/refresh_conflicts_with_failure_mirror-4.md)
- [refresh-1: A refresh stores a renamed enum and the new enum of its name as one](transfer/refresh_merges_enums_of_one_name_refresh-1.md)
- [mirror-3: A refresh after the rotation of a table and its enum stored two enums as one](transfer/refresh_merges_rotated_enums_mirror-3.md)
- [answers-5: a definition that is now refused failed a restore, or an upgraded table](transfer/refused_literals_answers-5.md)
- [steward-8: an imported function read the relation that an omitted one had hidden](transfer/relation_behind_an_omitted_one_steward-8.md)
- [subscriptions-3: a rename was applied before the commits that preceded it](transfer/rename_before_backlog_subscriptions-3.md)
- [subscriptions-2: a replaced and renamed column was NULL for good](transfer/replaced_column_is_null_subscriptions-2.md)
- [subscriptions-15: a replaced enum kept its removed labels](transfer/replaced_enum_keeps_labels_subscriptions-15.md)
- [adapter-2: The replacement of an enum by a longer one failed a subscription with a local view](transfer/replaced_enum_under_view_adapter-2.md)
- [steward-10: after an accepted loss, a restore failed because of an unrelated sequence](transfer/restore_beside_uncertain_sequence_steward-10.md)
- [operator-10: a restore gave the administrator's objects to the restoring superuser](transfer/restore_changes_owner_operator-10.md)
- [archive-7: a restore by a user with a default role changed a table's owner](transfer/restore_ignores_default_role_archive-7.md)
- [K59, K61: what `restore` still refuses](transfer/restore_limits_K59.md)
- [manifest-6: an unfinalized cluster got restore marks that 0.3.0 cannot pass](transfer/restore_marks_before_finalization_manifest-6.md)
- [operator-4, operator-18: default settings stopped `restore` and `backup`](transfer/restore_obeys_settings_operator-4.md)
- [wire-9: a restore of the source that undid only DDL went unnoticed](transfer/restore_undoes_column_wire-9.md)
- [operator-5: `restore` gave a revoked table back to a role](transfer/restore_widens_privileges_operator-5.md)
- [access-19: a restored table got the default privileges of its schema](transfer/restore_with_schema_defaults_access-19.md)
- [operator-13: a cluster without the schema `public` could not restore a table](transfer/restore_without_public_operator-13.md)
- [backups-2: a restored function read the tables of its definer's schema](transfer/restored_function_path_backups-2.md)
- [N8: backups reused a corrupt pack](transfer/reused_corrupt_pack_N8.md)
- [A rolled-back DROP hid the rows of an attached partition](transfer/rolled_back_drop_hides_attach.md)
- [assumptions-7: an update through a root without an identity failed](transfer/root_without_identity_assumptions-7.md)
- [operator-2, operator-17, K25: types that did not hold the values](transfer/rounded_later_files_operator-2.md)
- [operator-11: a logical `restore --table` rounded the rows of a materialized view](transfer/rounded_view_rows_operator-11.md)
- [backups-1: restored rows had the ids of new ones](transfer/row_ids_after_file_restore_backups-1.md)
- [archive-8: `--every off` with an endpoint left the schedule of a node of release 0.3.0 running](transfer/schedule_on_an_earlier_node_archive-8.md)
- [assumptions-11: a schedule replaced that of the same bucket on another server](transfer/schedules_of_two_servers_assumptions-11.md)
- [subscriptions-5: ALTER SCHEMA ... RENAME went unnoticed](transfer/schema_rename_unnoticed_subscriptions-5.md)
- [steward-3: `restore --table` omitted a sequence that a text value names](transfer/sequence_in_a_text_value_steward-3.md)
- [backups-3: a backup stored the start value for the sequence of a table that was dropped after its snapshot](transfer/sequence_of_a_dropped_table_backups-3.md)
- [freight-5: `restore --table` omits a sequence that a later, named or computed argument names](transfer/sequence_of_a_later_or_computed_argument_freight-5.md)
- [custody-3: `restore --table` took the sequence of another schema for a moved one](transfer/sequence_of_another_tenant_custody-3.md)
- [runbook-8: a backup stored a position that `setval` had lowered after its snapshot](transfer/sequence_set_after_the_snapshot_runbook-8.md)
- [transit-6: `restore --table` selected other tenants' sequences](transfer/sequence_with_the_name_of_an_argument_transit-6.md)
- [manifest-2: steady calls of `setval` failed every backup](transfer/setval_fails_backups_manifest-2.md)
- [upkeep-leads: a restored view called `setval` on another sequence](transfer/setval_in_a_restored_view_upkeep-leads.md)
- [backups-9: a user's `setval` took the calls of a restore](transfer/setval_overload_backups-9.md)
- [subscriptions-6: a source renamed the labels of other tables](transfer/shared_enum_label_renamed_subscriptions-6.md)
- [runbook-16: a restored table and its former partner returned the same ids](transfer/shared_sequence_after_undo_runbook-16.md)
- [replay-5: a restore stored a function body that no node could run](transfer/signature_before_finalization_replay-5.md)
- [stream-3: with many partitions, unrelated DDL raised the lag to 6 s](transfer/slow_read_of_many_partitions_stream-3.md)
- [`import` dropped a row of empty strings and a trailing comma, and rounded intervals](transfer/small_import_changes_upgrades-12.md)
- [connector-1: many small tables failed a subscription with 54000](transfer/small_writes_fail_subscription_connector-1.md)
- [stream-4: after a burst of DDL, a subscription waited for any open transaction](transfer/snapshot_after_burst_of_ddl_stream-4.md)
- [decoder-2: a subscription stayed `streaming` although its source could not decode a transaction](transfer/source_cannot_decode_transaction_decoder-2.md)
- [wire-12: a source in WIN1252 sorted differently](transfer/source_encoding_order_wire-12.md)
- [closure-1: two parameters of an imported function had different collations](transfer/split_collation_of_parameters_closure-1.md)
- [assumptions-14: sslrootcert was ignored with sslmode=require](transfer/sslrootcert_ignored_assumptions-14.md)
- [leads-3: a large dump lost the rows with a known foreign key value](transfer/staged_import_and_foreign_keys_leads-3.md)
- [nonces-1, nonces-4: a staged import differed from a direct one](transfer/staged_import_nonces-1.md)
- [assumptions-15: a stalled upload over HTTPS never ended](transfer/stalled_tls_upload_assumptions-15.md)
- [A starting subscriber terminated `DROP SUBSCRIPTION`](transfer/subscriber_terminated_drop.md)
- [access-1: a subscription called another role's function as the superuser](transfer/subscription_calls_overload_access-1.md)
- [wire-13: a subscription missed two renames](transfer/subscription_misses_renames_wire-13.md)
- [A message that failed had dropped a subscription](transfer/subscription_statement_in_failed_message.md)
- [operator-3: day and month were swapped](transfer/swapped_day_and_month_operator-3.md)
- [backups-10: `restore --table` added a check to the cluster's domain](transfer/table_restore_changes_domain_backups-10.md)
- [runbook-3: `restore --table` dropped the grants on an identity's sequence and on a new schema](transfer/table_restore_drops_grants_runbook-3.md)
- [final-3: `restore --table` missed a type in some spellings of a quoted body](transfer/table_restore_misses_type_final-3.md)
- [backups-11: `restore --table` omitted what a function needs](transfer/table_restore_omits_sequence_backups-11.md)
- [archive-3: `restore --table` was refused for a type that the table does not use](transfer/table_restore_selects_unused_type_archive-3.md)
- [backups-16: `restore --table` failed for an owned sequence that no default uses](transfer/table_restore_unused_sequence_backups-16.md)
- [conduit-4: a reader's temporary table made a subscription fail](transfer/temporary_table_replaces_enum_conduit-4.md)
- [assumptions-8: transaction_timeout repeated a copy without end](transfer/transaction_timeout_repeats_copy_assumptions-8.md)
- [subscriptions-1: the subscriber truncated another local table after a client's rename](transfer/truncate_of_other_local_table_subscriptions-1.md)
- [connector-3: a copy never ended if the source reloaded a small table](transfer/truncate_repeats_copy_connector-3.md)
- [freight-4: `import` truncates a domain over `name` of a LATIN1 database](transfer/truncated_domain_over_name_freight-4.md)
- [transit-8: `import` truncated a `name` of a LATIN1 database](transfer/truncated_name_of_a_latin1_dump_transit-8.md)
- [steward-9: `import` truncated a value of type `name` or `"char"`](transfer/truncated_name_value_steward-9.md)
- [assumptions-3: the copy had rows that the stream never changed](transfer/two_publications_stale_rows_assumptions-3.md)
- [operator-7: unannotated Parquet strings were stored as hexadecimal text](transfer/unannotated_parquet_strings_operator-7.md)
- [answers-2, answers-4, answers-7: three kinds of value were still rounded](transfer/unchecked_values_answers-2.md)
- [manifest-1: backups beside the unfinished restore of an ordinary role](transfer/unfinished_restore_fails_backups_manifest-1.md)
- [leads-5: a schema change that the source had not flushed was adopted](transfer/unflushed_column_adopted_leads-5.md)
- [archive-1: a dump with the default collation `C.utf8` gave wrong answers](transfer/unicode_default_of_a_dump_archive-1.md)
- [subscriptions-18: CREATE UNIQUE INDEX on a subscribed table raised 55000](transfer/unique_index_refused_subscriptions-18.md)
- [leads-16: a backup succeeded, but was not listed](transfer/unlisted_backup_leads-16.md)
- [operator-6 (a, c): definitions that `restore` could not parse](transfer/unparsable_definitions_operator-6.md)
- [operator-14 (a, b), K61: values that a backup could not restore](transfer/unrestorable_values_operator-14.md)
- [steward-1: `restore --table` created dropped functions that the table does not use](transfer/unused_functions_of_a_restored_table_steward-1.md)
- [archive-2: an omitted overload of a built-in function cost SQL functions and their checks](transfer/unused_omitted_overload_archive-2.md)
- [archive-5: a `NOT VALID` check of a shared domain failed a logical `restore --table`](transfer/unvalidated_domain_check_archive-5.md)
- [backups-13: a repository restore left out the definitions that an upgrade had kept](transfer/upgraded_definitions_in_a_repository_backups-13.md)
- [upkeep-2: `import --upsert` checked a row that it would never store](transfer/upsert_checked_unstored_row_upkeep-2.md)
- [leads-9: `--upsert` kept the older value](transfer/upsert_order_leads-9.md)
- [answers-1: `--upsert` refused a file without a `NOT NULL` column](transfer/upsert_required_column_answers-1.md)
- [user-5: `import --upsert` failed for tables with further keys](transfer/upsert_with_other_keys_user-5.md)
- [decoder-3: a view made a subscription fail when `text` became `varchar`](transfer/view_prevents_narrower_string_decoder-3.md)
- [dialect-6: `restore` left out views of a 0.1.0 backup](transfer/views_of_first_format_backups_dialect-6.md)
- [subscriptions-4: WAIT returned before a schema change below its LSN](transfer/wait_before_schema_change_subscriptions-4.md)
- [wire-10: WAIT succeeded on a failed subscription for a commit that it lacked](transfer/wait_on_failed_subscription_wire-10.md)
- [subscriptions-12: rows of 16 MB in the stream exhausted the heap](transfer/wide_rows_exhaust_heap_subscriptions-12.md)
- [operator-16: `import` filled the wrong column](transfer/wrong_column_operator-16.md)
- [leads-6: values lacked their XML declarations after a change to text](transfer/xml_changed_to_text_leads-6.md)

## Testing

- [K9: raising terms at a barrier had no test](testing/barrier_test_K9.md)
- [The manual of 0.3.0 contradicted itself, and made exceptions to the brief](testing/contradictions_and_exceptions_of_0_3_0.md)
- [N69: The test of an open bug was deleted](testing/deleted_known_issue_test_N69.md)
- [N63: History tests discarded availability violations](testing/discarded_availability_N63.md)
- [relapse-2: the tests of a discarded disk failed intermittently](testing/election_of_a_discarded_shard_relapse-2.md)
- [K10: five answers at 2 TB were too high](testing/higher_counts_at_scale_K10.md)
- [The history check's clients moved to other nodes](testing/history_check_client_failover.md)
- [SubscriptionFaultTest killed the node after its copy had committed](testing/kill_after_subscription_copy.md)
- [The crashes and hangs of 0.3.0 at ten times their size](testing/limits_at_ten_times.md)
- [N59: History tests omitted faults without a report](testing/omitted_faults_N59.md)
- [Statements of the documents that contradicted each other](testing/promise_contradictions.md)
- [RandomSubscriptionTest stalled once on an error of the source's decoder](testing/source_decoding_error_in_random_test.md)
- [dialect-leads: sentences of the manual that were not true](testing/statements_of_the_manual_dialect-leads.md)
- [A node shut down during a history check](testing/unexplained_shutdown.md)
- [Twelve regression tests did not run](testing/unlisted_logic_tests.md)
