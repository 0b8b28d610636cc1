package dev.convoy.cluster.backup;

import com.google.common.collect.Maps;
import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.BackupSchedule;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.repository.BackupDescriptor;
import dev.convoy.repository.Repository;
import dev.convoy.repository.RepositoryPruner;
import dev.convoy.repository.store.StoreLocation;
import dev.convoy.runtime.NodeResources;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in backups and restores. Thread-safe. */
public final class BackupService implements AutoCloseable {
  public static final Duration TICK = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(BackupService.class);
  private static final int TICKS_PER_BROADCAST = 20;

  private final Gateway gateway;
  private final MetadataClient metadata;
  private final PolledJobs jobs = new PolledJobs();
  private final RepositoryStatuses statuses;
  private final BackupScheduler scheduler;
  private final BackupCoordinator backups;
  private final RestoreCoordinator restores;
  private final CompletableFuture<CatalogReader> catalogReader = new CompletableFuture<>();
  private long tickCount;

  /** Deletes {@code temporaryDirectory}, which must be on the file system of the replicas. */
  public BackupService(
      Cluster cluster,
      Gateway gateway,
      MetadataClient metadata,
      Transport transport,
      NodeResources nodeResources,
      Path temporaryDirectory)
      throws IOException {
    this.gateway = gateway;
    this.metadata = metadata;
    TransferResources resources = new TransferResources(nodeResources, temporaryDirectory);
    TaskRunner tasks =
        new TaskRunner(
            transport,
            jobs,
            task ->
                switch (task) {
                  case ShardTask.Upload upload ->
                      new ShardUpload(
                          upload, Futures.await(cluster.openShard(upload.readToken())), resources);
                  case ShardTask.Load load -> new ShardLoad(load, gateway, resources);
                });
    statuses = new RepositoryStatuses(transport, () -> cluster.getKnownMembers().listNodeIds());
    scheduler =
        new BackupScheduler(
            jobs,
            statuses,
            (name, schedule) -> byteCount -> runSchedule(name, schedule, byteCount));
    backups = new BackupCoordinator(gateway, metadata, tasks, () -> Futures.await(catalogReader));
    restores =
        new RestoreCoordinator(
            cluster, gateway, metadata, tasks, () -> Futures.await(catalogReader));
  }

  /** Backups and restores wait for this call. */
  public void setCatalogReader(CatalogReader reader) {
    catalogReader.complete(reader);
  }

  /** Returns within a second, and throws the failure of the request's job. */
  public RepositoryRequest.Reply handleRequest(RepositoryRequest request) {
    long jobId =
        switch (request) {
          case RepositoryRequest.Poll poll -> poll.jobId();
          case RepositoryRequest.Backup backup ->
              jobs.startJob(byteCount -> runCommand(backup, byteCount));
          case RepositoryRequest.EndSchedule(String uri) -> jobs.startJob(_ -> endSchedule(uri));
          case RepositoryRequest.Restore restore ->
              jobs.startJob(
                  byteCount -> new JobStatus.Report(restores.restoreRows(restore, byteCount)));
        };
    return new RepositoryRequest.Reply(jobId, Futures.await(jobs.pollJob(jobId)));
  }

  /**
   * Returns the repositories that have a schedule, or have had a backup while this node ran. Does
   * not block.
   */
  public List<RepositoryStatus> listStatuses() {
    return statuses.listStatuses();
  }

  /**
   * Call every {@link #TICK}, from one thread. {@code leaderContents} is present on the metadata
   * leader.
   */
  public void runPeriodicTasks(Optional<CatalogContents> leaderContents) {
    Map<String, BackupSchedule> schedules =
        leaderContents.orElse(CatalogContents.EMPTY).getMap(CatalogMap.BACKUP_SCHEDULES);
    scheduler.startDueBackups(schedules);
    jobs.cancelExpiredJobs();
    if (leaderContents.isPresent() && tickCount++ % TICKS_PER_BROADCAST == 0) {
      statuses.broadcastSchedules(schedules);
      RestoredTables.removeUnusedEntries(gateway, leaderContents.get());
    }
  }

  private Map<String, BackupSchedule> readSchedules() {
    return gateway.readSchema().getMap(CatalogMap.BACKUP_SCHEDULES);
  }

  /**
   * Returns the key of a repository's schedule and status. It is the URI, unless a repository on
   * another server has that.
   */
  private String findName(StoreLocation location) {
    Map<String, BackupSchedule> schedules = readSchedules();
    String address = location.formatAddress();
    return findScheduleName(schedules, address)
        .orElse(
            !schedules.containsKey(location.uri())
                ? location.uri()
                : location.endpoint() == null ? address + " at Amazon S3" : address);
  }

  private static Optional<String> findScheduleName(
      Map<String, BackupSchedule> schedules, String address) {
    return Maps.filterValues(
            schedules, schedule -> schedule.location().formatAddress().equals(address))
        .keySet()
        .stream()
        .findFirst();
  }

  private JobStatus.Report runCommand(RepositoryRequest.Backup request, AtomicLong byteCount) {
    StoreLocation location = request.location();
    String name = findName(location);
    Repository.initialize(location);
    JobStatus.Report report =
        callRecordingFailure(
            name, () -> backUpAndPrune(name, location, request.retentionMillis(), byteCount));
    if (request.intervalMillis() != null) {
      storeSchedule(
          findName(location),
          new BackupSchedule(location, request.intervalMillis(), request.retentionMillis()));
    }
    return report;
  }

  private JobStatus.Report endSchedule(String address) {
    Map<String, BackupSchedule> schedules = readSchedules();
    String name = findScheduleName(schedules, address).orElse(address);
    if (!schedules.containsKey(name)) {
      return new JobStatus.Report(
          List.of(
              "%s has no schedule. The schedules are for: %s"
                  .formatted(
                      address,
                      schedules.values().stream()
                          .map(schedule -> schedule.location().formatAddress())
                          .toList())));
    }
    storeSchedule(name, null);
    return new JobStatus.Report(
        List.of("The schedule of " + name + " has ended. Its backups stay."));
  }

  private void storeSchedule(String name, @Nullable BackupSchedule schedule) {
    gateway.changeSchema(
        new SchemaChange.Put(CatalogMap.BACKUP_SCHEDULES.createEntry(name, schedule)));
    statuses.broadcastSchedules(readSchedules());
  }

  private JobStatus.Report runSchedule(String name, BackupSchedule schedule, AtomicLong byteCount) {
    return callRecordingFailure(
        name,
        () -> {
          if (statuses.getStatus(name).lastBackupMillis() == 0) {
            loadStatus(name, schedule.location());
          }
          return BackupScheduler.isDue(schedule, statuses.getStatus(name))
              ? backUpAndPrune(name, schedule.location(), schedule.retentionMillis(), byteCount)
              : new JobStatus.Report(List.of());
        });
  }

  /** A cancellation is no failure. */
  private JobStatus.Report callRecordingFailure(String uri, Supplier<JobStatus.Report> backup) {
    try {
      return backup.get();
    } catch (RuntimeException | OutOfMemoryError cause) {
      SqlException failure = SqlException.from(cause);
      if (!Thread.currentThread().isInterrupted()) {
        LOG.warn("The backup to {} has failed: {}", uri, failure.getMessage());
        statuses.changeStatus(uri, status -> status.withFailure(failure.getMessage()));
      }
      throw failure;
    }
  }

  private void loadStatus(String name, StoreLocation location) {
    try (Repository repository = Repository.open(location)) {
      Repository.readIfIntact(() -> repository.readBackup(repository.listBackups().lastNumber()))
          .filter(backup -> backup.clusterId() == metadata.getClusterId())
          .ifPresent(backup -> statuses.changeStatus(name, status -> status.withBackup(backup)));
    }
  }

  private JobStatus.Report backUpAndPrune(
      String name, StoreLocation location, @Nullable Long retentionMillis, AtomicLong byteCount) {
    BackupCoordinator.Result result = backups.takeBackup(location, byteCount);
    BackupDescriptor backup = result.backup();
    statuses.changeStatus(name, status -> status.withBackup(backup));
    List<String> lines = new ArrayList<>();
    lines.add(
        "Backup %d of version %d at %s is in %s. It holds %d bytes, and has added %d."
            .formatted(
                backup.number(),
                backup.version(),
                backup.getTime(),
                location,
                backup.getSegmentBytes(),
                backup.addedBytes()));
    result.omissions().forEach(omission -> lines.add("warning: the backup lacks " + omission));
    if (retentionMillis != null) {
      try (Repository repository = Repository.open(location)) {
        lines.add(
            new RepositoryPruner(repository)
                .pruneBackups(Instant.now(), Duration.ofMillis(retentionMillis), false)
                .formatText());
      }
    }
    statuses.changeStatus(name, RepositoryStatus::withoutFailure);
    LOG.info(String.join(" ", lines));
    return new JobStatus.Report(lines);
  }

  @Override
  public void close() {
    jobs.close();
  }
}
