package dev.convoy.cluster.backup;

import dev.convoy.cluster.schema.BackupSchedule;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Shares each {@link RepositoryStatus} among the nodes. In the catalog, every backup would
 * invalidate the cached plans. Thread-safe.
 */
final class RepositoryStatuses {
  private static final Endpoint<Update, Void> UPDATE =
      Endpoint.createOneWay("backup.updateStatus", TrafficClass.INTERACTIVE, Update.class);

  private final Transport transport;
  private final Supplier<List<Integer>> nodeIds;
  private final Map<String, RepositoryStatus> statuses = new ConcurrentSkipListMap<>();

  /** {@code hasAllSchedules} means that any other schedule has ended. */
  @Tag("Update")
  record Update(List<RepositoryStatus> statuses, boolean hasAllSchedules) {}

  RepositoryStatuses(Transport transport, Supplier<List<Integer>> nodeIds) {
    this.transport = transport;
    this.nodeIds = nodeIds;
    transport.registerReceiver(UPDATE, (_, update) -> applyUpdate(update));
  }

  private synchronized void applyUpdate(Update update) {
    update.statuses().forEach(status -> statuses.put(status.uri(), status));
    statuses
        .values()
        .removeIf(
            status ->
                update.hasAllSchedules()
                    && status.intervalMillis() > 0
                    && !update.statuses().contains(status));
  }

  List<RepositoryStatus> listStatuses() {
    return List.copyOf(statuses.values());
  }

  RepositoryStatus getStatus(String uri) {
    return statuses.getOrDefault(uri, RepositoryStatus.createUnknown(uri));
  }

  synchronized void changeStatus(String uri, UnaryOperator<RepositoryStatus> change) {
    broadcastUpdate(new Update(List.of(change.apply(getStatus(uri))), false));
  }

  synchronized void broadcastSchedules(Map<String, BackupSchedule> schedules) {
    broadcastUpdate(
        new Update(
            schedules.entrySet().stream()
                .map(
                    entry ->
                        getStatus(entry.getKey()).withInterval(entry.getValue().intervalMillis()))
                .toList(),
            true));
  }

  private void broadcastUpdate(Update update) {
    nodeIds.get().forEach(nodeId -> transport.send(nodeId, UPDATE, update));
  }
}
