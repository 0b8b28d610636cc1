# Design decisions

## Optimizer

- [Questions that the engine was not tuned for](optimizer/analyst_questions.md)
- [How a plan keeps a reader's expressions from hidden rows](optimizer/checking_barriers.md)
- [Checking a plan from another node](optimizer/checking_remote_plans.md)
- [Errors as values](optimizer/errors_as_values.md)
- [Errors of rows that a query does not read](optimizer/errors_of_unread_rows.md)
- [Estimates for rows that no analysis has seen](optimizer/new_rows.md)
- [Plans on an index](optimizer/index_plans.md)
- [Inequality correlation without pairs](optimizer/inequality_correlation.md)
- [Lookups without pairs](optimizer/lookups.md)
- [Other phrasings of a query](optimizer/phrasings.md)
- [Caching plans by shape](optimizer/plan_cache.md)
- [One prepared plan](optimizer/prepared_plans.md)
- [Plan search: a memo by node identity, with a set of winners per group](optimizer/plan_search.md)
- [Planning on nodes without shards](optimizer/remote_planning.md)
- [Wrong estimates and frequent keys at run time](optimizer/replanning.md)
- [Plan cliffs of plain subqueries](optimizer/subquery_cliffs.md)
- [Unnesting: from Apply to a choice of forms](optimizer/unnesting.md)

## Execution

- [The cache](execution/aggregate_cache.md)
- [The cache at 12,000 queries a minute](execution/cache_at_peak_load.md)
- [The cache under a stream of changes](execution/cache_under_changes.md)
- [Keeping a carrier thread free while the disk is slow](execution/blocked_carriers.md)
- [Careless statements beside dashboards](execution/careless_use.md)
- [Why careless statements delayed dashboards](execution/dashboard_stalls.md)
- [Execution model: pull on virtual threads, one plan on every worker](execution/execution_model.md)
- [Expression evaluation](execution/expression_evaluation.md)
- [Queries about a few keys](execution/fetch_plans.md)
- [Fewer messages: forwarded exchanges, trees and shared packets](execution/forwarded_exchanges.md)
- [Hash aggregation and hash joins](execution/hash_operators.md)
- [Returning millions of ordered rows](execution/large_results.md)
- [Numeric, interval and text kernels](execution/numeric_and_interval_kernels.md)
- [Percentiles and ordered aggregates](execution/ordered_aggregates.md)
- [Overload and interference](execution/overload.md)
- [Range joins on 64 workers](execution/range_joins_at_scale.md)
- [Choosing replicas in a large cluster](execution/replica_choice.md)
- [Ordering and admitting queries by measured cost](execution/scheduling.md)
- [The slowest worker of a query](execution/slowest_worker.md)
- [The cost of a small query under changes](execution/small_query_costs.md)
- [Operator time of the templates on an index](execution/template_kernels.md)
- [Several workers per shard](execution/workers_per_shard.md)

## Storage

- [Audit of apply, flush, merge and checkpoint](storage/apply_audit.md)
- [Cached blocks, delete marks and dense keys](storage/cached_blocks_and_dense_keys.md)
- [Patches to single columns, against deletes and inserts](storage/column_patches.md)
- [Searching a composite key as a whole](storage/composite_keys.md)
- [Delete marks and compaction under a stream of updates](storage/compaction_under_updates.md)
- [Summaries under a stream of deletes](storage/corrected_summaries.md)
- [An old snapshot costs disk, and is ended before the disk is full](storage/delete_marks_on_disk.md)
- [Freeze the old shard formats, and log the cluster version on each shard](storage/frozen_shard_formats.md)
- [Writing and building indexes](storage/index_maintenance.md)
- [Position indexes: a change by key costs a lookup](storage/position_indexes.md)
- [What an update costs a replica](storage/replica_cost_of_updates.md)
- [One extensible segment format](storage/segment_sections.md)
- [Storage: layout, decoding and compaction](storage/storage.md)
- [Bounding a replica's heap and mappings](storage/storage_memory.md)
- [Summaries in segments](storage/stored_summaries.md)

## Transactions

- [Batches that share frequent keys](transactions/batch_conflicts.md)
- [The order of a batch](transactions/batch_order.md)
- [The commit protocol and its cost](transactions/commit_protocol.md)
- [A commit verifies its writes](transactions/commit_verification.md)
- [Deferred index writes, and the rounds of a small transaction](transactions/deferred_index_writes.md)
- [Large updates beside small ones](transactions/large_updates.md)
- [One log entry for each shard and transaction](transactions/lazy_prepares.md)
- [A queue for row locks on each shard's leader](transactions/lock_queue.md)
- [A conflict repeats only the rejected rows](transactions/partial_retries.md)
- [Pipelined prepares, deferred index writes and entry groups](transactions/pipelined_prepares.md)
- [Table locks in place of guesses about copies](transactions/table_locks.md)
- [One write buffer for each transaction](transactions/write_buffer.md)

## Recovery

- [An explicit cluster id for directories that have none](recovery/cluster_id_assignment.md)
- [Two histories never mix](recovery/two_histories.md)
- [The last commit in shared memory](recovery/commits_in_shared_memory.md)
- [A surviving log whose other voters have left](recovery/departed_voters_after_a_loss.md)
- [Disk errors](recovery/disk_errors.md)
- [A copy of the evidence in shared memory](recovery/evidence_in_shared_memory.md)
- [What proves that another copy exists](recovery/last_copies.md)
- [A memory limit that cannot block a new leader](recovery/log_memory_limit_and_new_leaders.md)
- [Repairing a log entry by entry](recovery/log_repair_by_term_and_index.md)
- [Copying a snapshot from all peers](recovery/parallel_snapshot_copy.md)
- [Preserve unattributed rows, and mark damaged tables](recovery/preserved_rows_and_damaged_tables.md)
- [Raft under overload, and the cost of writes](recovery/raft_overload.md)
- [Raft storage and the recovery gate](recovery/raft_storage_and_recovery.md)
- [One protocol for recovery and membership](recovery/recovery_protocol.md)
- [Checkpoints of the shared log](recovery/shared_log_checkpoints.md)
- [The last sync in shared memory](recovery/sync_record.md)
- [Telling a damaged last commit from a torn write](recovery/torn_writes_and_damaged_commits.md)

## Cluster

- [Threads, packets and syncs that all shards share](cluster/cheap_shards.md)
- [The first minute, and pauses on one-core machines](cluster/cold_start.md)
- [Comparing the shard logs of 0.1.0 directories](cluster/comparing_shard_logs_of_first_release.md)
- [Restarts and failover under the live load](cluster/failover_under_live_load.md)
- [Fitting the memory budgets into the heap](cluster/heap_shares.md)
- [The metadata leader at 200 nodes](cluster/metadata_leader.md)
- [Operating a cluster under the dashboard load](cluster/operation_under_load.md)
- [Resharding copies the differences between row versions](cluster/resharding_from_row_versions.md)
- [Rolling restarts and upgrades](cluster/rolling_upgrades.md)
- [The upgrade to 0.4.0 takes one full stop](cluster/full_stop_upgrade.md)
- [Paused and slow nodes](cluster/stalled_nodes.md)
- [A versioned shard map](cluster/versioned_shard_map.md)
- [Warm-up and JVM options](cluster/warm_up.md)
- [One zone rule for founding, repair, balancing and removal](cluster/zone_rule.md)

## Catalog

- [Which order of sequence calls is promised](catalog/order_of_sequence_reads.md)
- [Bounding the requests for a sequence](catalog/bounded_sequence_requests.md)
- [The size of the catalog](catalog/catalog_size.md)
- [The catalog types across an upgrade](catalog/catalog_types_across_an_upgrade.md)
- [Column types, checks, sequences and unique keys](catalog/constraints_and_sequences.md)
- [One copy of an enum's labels](catalog/enum_references.md)
- [Real OID types, and where their names come from](catalog/oid_types_and_object_names.md)
- [An OID is not reused](catalog/oids_are_not_reused.md)
- [One catalog for a statement under REPEATABLE READ](catalog/one_catalog_for_a_statement.md)
- [Where a statement may call `setval`](catalog/positions_of_setval.md)
- [Table privileges and role limits](catalog/privileges.md)
- [Where a call of a sequence function is checked](catalog/privileges_of_sequence_calls.md)
- [References of stored definitions by id](catalog/references_by_id.md)
- [The columns of a function that returns a table's rows](catalog/result_tables.md)
- [Row policies, custom settings and column privileges](catalog/row_policies_and_column_privileges.md)
- [Schemas, and views that are bound by id](catalog/schemas_and_views_by_id.md)
- [The complete effect of a statement](catalog/statement_effects.md)
- [Stored texts across renames](catalog/stored_texts_across_renames.md)
- [A typed catalog, keyed by relation id](catalog/typed_catalog_with_relation_ids.md)
- [Enums, domains, collations and SQL functions](catalog/user_types_and_functions.md)

## SQL

- [A default collation, and one derivation in the binder](sql/default_collation_in_the_binder.md)
- [The ends of the calendar](sql/ends_of_the_calendar.md)
- [Grouping keys are matched as bound expressions](sql/grouping_keys_as_bound_expressions.md)
- [Identifiers are cut in the statement's text](sql/identifier_length.md)
- [json, jsonb, time and bytea](sql/json_time_and_bytea_types.md)
- [Correcting the meaning of new definitions only](sql/meaning_of_stored_definitions.md)
- [Parser and binder](sql/parser_and_binder.md)
- [Corrected results of functions, and the definitions that store them](sql/predicate_version_3.md)
- [Recursive queries](sql/recursive_queries.md)
- [Regular expressions](sql/regular_expressions.md)
- [Resolving names in search_path](sql/search_path.md)
- [One rule for functions with a side effect](sql/side_effects_in_plans.md)
- [Refusing unimplemented features](sql/unimplemented_features.md)

## Clients

- [Writes by key run as local plans](clients/local_plans.md)
- [Passwords while the roles cannot be read](clients/passwords_during_an_outage.md)
- [Small temporary tables stay in the session](clients/resident_temporary_tables.md)
- [The server: connections, statements and catalogs](clients/server.md)
- [What a session may hold, and how it ends](clients/session_limits.md)
- [Pipelined writes run as write sets](clients/write_sets.md)

## Transfer

- [Backup repositories](transfer/backup_repositories.md)
- [Dependencies in backups, and stubs in imports](transfer/dependencies_and_stubs.md)
- [How a backup names the function of a call](transfer/calls_by_signature.md)
- [CSV import: delimiters and types](transfer/csv_import.md)
- [An import keeps PostgreSQL's answers, or is refused](transfer/import_keeps_answers.md)
- [Parallel backup](transfer/parallel_backup.md)
- [Restoring old backups whole](transfer/restoring_old_backups_whole.md)
- [Where a subscription with partitions commits](transfer/subscription_commit_points.md)
- [The source's definitions at a subscription's LSN](transfer/subscription_definitions_at_an_lsn.md)
- [Gaps in a subscription's stream](transfer/subscription_gaps.md)
- [The identity of a subscribed row](transfer/subscription_row_identity.md)
- [Subscriptions](transfer/subscriptions.md)
- [Backups and restores verify what they rely on](transfer/verified_backups.md)

## Testing

- [Running all test classes side by side](testing/parallel_test_classes.md)
- [Differential testing against PostgreSQL](testing/differential_testing.md)
- [The history check](testing/history_check.md)
- [A seeded simulation of the write path](testing/simulation.md)
- [Ports in tests](testing/test_ports.md)
- [Verifying reused and remote plans](testing/verifying_reused_plans.md)

## Benchmark

- [The 2 TB acceptance run with indexes](benchmark/acceptance_with_indexes.md)
- [The baseline](benchmark/baseline.md)
- [Checking the answers of a live run](benchmark/checking_a_live_run.md)
- [Comparison with release 0.1.0 on one machine](benchmark/comparison_with_0_1_0.md)
- [What the fixes of 0.2.0 cost](benchmark/cost_of_fixes.md)
- [The live load on many machines](benchmark/live_load_on_many_machines.md)
- [Running 2 TB on 197 one-core nodes](benchmark/many_machines.md)
- [Projection to 40 TB with indexes](benchmark/projection.md)
- [A benchmark that finds limits](benchmark/finding_limits.md)
- [Figures of release 0.1.0](benchmark/release_0_1_0_figures.md)
- [The write rate before and after the lock queue and the write buffer](benchmark/scale_out_record.md)
- [The second 2 TB acceptance with indexes](benchmark/second_acceptance.md)
- [The live load on a second schema](benchmark/second_schema.md)
- [The live load on three and on twelve nodes](benchmark/three_and_twelve_nodes.md)
- [Where the time goes at full size](benchmark/where_the_time_goes.md)
