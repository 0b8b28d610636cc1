package dev.convoy.server.statement;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.backup.BackupService;
import dev.convoy.cluster.node.ClusterNode;
import dev.convoy.distributed.coordinator.QueryCoordinator;
import dev.convoy.optimizer.binder.IndexBinder;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.SessionScheduler;
import dev.convoy.server.activity.ClusterQueryLog;
import dev.convoy.server.activity.PausedResults;
import dev.convoy.server.activity.QueryLog;
import dev.convoy.server.activity.SessionMemoryPool;
import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.activity.SubscriptionMonitor;
import dev.convoy.server.activity.TemporaryTableCleaner;
import dev.convoy.server.activity.Workload;
import dev.convoy.server.security.AdministratorPassword;
import dev.convoy.server.system.BackupCatalogReader;
import dev.convoy.transport.Transport;
import dev.convoy.types.HeapShare;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;

/** What all sessions of a node share. */
public record NodeServices(
    int nodeId,
    Cluster cluster,
    BackupService backups,
    NodeResources resources,
    QueryCoordinator coordinator,
    ClusterQueryLog queryLog,
    Workload workload,
    SubscriptionMonitor subscriptions,
    SessionRegistry sessions,
    TemporaryTableCleaner temporaryTables,
    PlanCache planCache,
    PlanningService planningService,
    RemotePlanning remotePlanning,
    SessionMemoryPool sessionMemory,
    SessionScheduler sessionScheduler,
    PausedResults pausedResults,
    AdministratorPassword administratorPassword)
    implements AutoCloseable {
  private static final int SESSION_POOL_DIVISOR = 6;
  private static final Duration REMOTE_PLANNING_TIMEOUT = Duration.ofMillis(250);

  /** Starts the node's replicas and its query service. The caller closes {@code transport} last. */
  public static NodeServices start(
      ClusterConfig config,
      Transport transport,
      NodeResources resources,
      PrometheusRegistry registry) {
    ClusterNode cluster =
        ClusterNode.start(config, transport, resources, IndexBinder::bindMaintainedPredicate);
    QueryLog queryLog = new QueryLog(transport.getLocalNodeId(), registry);
    QueryCoordinator coordinator =
        new QueryCoordinator(transport, resources, (_, readToken) -> cluster.openShard(readToken));
    cluster.addSuspectListener(coordinator::avoidNode);
    cluster.trackQueries(coordinator::getOldestAttemptAge);
    cluster.addLoadListener(coordinator::recordLoads);
    cluster.addZoneListener(zones -> coordinator.recordZones(zones.getNodeIdsByZone().values()));
    SessionRegistry sessions = new SessionRegistry(transport, queryLog);

    PlanCache planCache = new PlanCache(HeapShare.PLAN_CACHE.getBytes());
    NodeServices services =
        new NodeServices(
            transport.getLocalNodeId(),
            cluster,
            cluster.getBackups(),
            resources,
            coordinator,
            new ClusterQueryLog(transport, queryLog),
            new Workload(transport, queryLog),
            new SubscriptionMonitor(transport),
            sessions,
            new TemporaryTableCleaner(transport.getLocalNodeId(), cluster, sessions),
            planCache,
            new PlanningService(
                transport,
                () -> PlanningService.VersionedCatalog.read(cluster),
                planCache,
                REMOTE_PLANNING_TIMEOUT),
            new RemotePlanning(transport, cluster::listPlannerNodeIds, REMOTE_PLANNING_TIMEOUT),
            new SessionMemoryPool(
                resources.openQuery(HeapShare.POOL.getBytes() / SESSION_POOL_DIVISOR)),
            new SessionScheduler(resources),
            new PausedResults(Runtime.getRuntime().maxMemory()),
            new AdministratorPassword(cluster, transport, config.dataDirectory()));
    cluster
        .getBackups()
        .setCatalogReader(
            new BackupCatalogReader(
                snapshot -> RepositoryRequests.listDefinitions(services, snapshot)));
    return services;
  }

  @Override
  public void close() {
    administratorPassword.close();
    temporaryTables.close();
    sessions.terminateAll();
    planningService.close();
    coordinator.close();
    cluster.close();
  }
}
