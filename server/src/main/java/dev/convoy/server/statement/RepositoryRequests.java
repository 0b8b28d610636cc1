package dev.convoy.server.statement;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.backup.RepositoryRequest;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.system.SystemContext;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.util.Base64;
import java.util.List;

/**
 * The statement by which the backup commands reach a node. Its data is one {@link
 * RepositoryRequest}, so the keys of a repository are in no statement text. The reply is a notice,
 * in Base64.
 */
public final class RepositoryRequests {
  public static final String SQL = "COPY convoy.repository_requests FROM STDIN";

  private static final int MAX_REQUEST_BYTES = 16 << 20;

  private RepositoryRequests() {}

  public static StatementResult runRequest(
      NodeServices node, Role currentRole, ClientChannel client) {
    if (!currentRole.isSuperuser()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: only a superuser may use a backup repository");
    }
    RepositoryRequest.Reply reply = node.backups().handleRequest(readRequest(client));
    client.sendNotice(
        SqlState.SUCCESSFUL_COMPLETION,
        Base64.getEncoder().encodeToString(RecordCodec.encode(reply)));
    return new StatementResult.Command("COPY 1");
  }

  private static RepositoryRequest readRequest(ClientChannel client) {
    try {
      return RecordCodec.decode(
          client.openCopyInput(1, true).readNBytes(MAX_REQUEST_BYTES), RepositoryRequest.class);
    } catch (IOException | RuntimeException failure) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the data of convoy.repository_requests is not a request of this release",
          failure);
    }
  }

  /** Returns {@code convoy.definitions} as the administrator sees it in {@code snapshot}. */
  static List<BackupCatalog.Definition> listDefinitions(NodeServices node, Snapshot snapshot) {
    SessionActivity session = SessionActivity.createForWarmUp(node.nodeId());
    return new SystemContext(
            node.nodeId(),
            node.cluster(),
            Authorizer.createForSnapshot(snapshot, Role.ADMINISTRATOR, Settings.DEFAULTS),
            snapshot,
            node.queryLog(),
            node.sessions(),
            session,
            session.startTrace(SQL),
            Settings.DEFAULTS,
            node.workload(),
            node.subscriptions(),
            () -> PlanningBasis.of(snapshot, node).createEnvironment(Settings.DEFAULTS).settings())
        .listDefinitions();
  }
}
