package dev.convoy.cli.transfer.backup;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import dev.convoy.cli.transfer.client.CallQualifier;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.cli.transfer.manifest.ViewOwners;
import dev.convoy.cluster.access.Role;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.repository.ObjectGraph;
import dev.convoy.repository.ObjectGraph.Node;
import dev.convoy.runtime.NodeResources;
import dev.convoy.server.protocol.SqlListener;
import dev.convoy.server.security.AccessPolicy;
import dev.convoy.server.session.InternalSession;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.server.warmup.ScratchCluster;
import dev.convoy.types.ImmutableLists;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * Derives the {@link ObjectGraph} that a backup from below cluster version 6 lacks, by restoring
 * its definitions into an empty cluster within this process. The target cluster could not bind
 * them, since it has other objects of the same names.
 */
final class ScratchCatalog {
  private static final String LOG_LEVEL_PROPERTY = "org.slf4j.simpleLogger.defaultLogLevel";
  private static final int MAX_CONNECTION_COUNT = 10;

  /** The errors for the name of a predefined role, or of PUBLIC. */
  private static final Pattern EXISTING_ROLE = Pattern.compile("42710|42939");

  /** These kinds of definition bind no type, function or sequence. */
  private static final Set<String> SKIPPED_KINDS =
      Set.of("privileges", "configuration", "comment", Definition.REFRESH_KIND, ViewOwners.KIND);

  private ScratchCatalog() {}

  static ObjectGraph deriveGraph(List<Definition> definitions)
      throws IOException, SQLException, InterruptedException {
    if (definitions.stream()
        .map(Definition::kind)
        .noneMatch(kind -> ObjectIndex.isSharedKind(kind) || kind.equals(Node.IDENTITY_KIND))) {
      return ObjectGraph.EMPTY;
    }
    System.getProperties().putIfAbsent(LOG_LEVEL_PROPERTY, "error");
    Path directory = Files.createTempDirectory("convoy-restore");
    NodeResources resources = new NodeResources(2, Runtime.getRuntime().maxMemory(), directory, 0);
    try (Closeable _ = () -> FileUtils.deleteDirectory(directory.toFile());
        ScratchCluster cluster = new ScratchCluster(directory, null, resources);
        Client client = openClient(cluster.startNodes())) {
      List<Node> nodes = restoreLabels(bindDefinitions(client, definitions), definitions);
      return new ObjectGraph(ObjectGraph.UNKNOWN_CLUSTER_ID, addRefusedObjects(nodes, definitions));
    }
  }

  /** Other users of this machine cannot log in: the port needs a password, and closes at once. */
  private static Client openClient(NodeServices node) throws IOException, SQLException {
    String password = UUID.randomUUID().toString();
    try (InternalSession session = new InternalSession(node, Role.ADMINISTRATOR, "restore")) {
      var _ = session.executeSql("ALTER ROLE CURRENT_USER PASSWORD '" + password + "'");
      session.commit();
    }
    try (SqlListener listener =
        new SqlListener(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))) {
      listener.startAccepting(
          node,
          new AccessPolicy(node.cluster(), null, node.administratorPassword()),
          MAX_CONNECTION_COUNT);
      Client client =
          new Client(
              DriverManager.getConnection(
                  "jdbc:postgresql://127.0.0.1:%s/convoy?preferQueryMode=simple&sslmode=disable"
                      .formatted(listener.getLocalPort()),
                  Role.ADMINISTRATOR.name(),
                  password));
      client.applyFixedSettings();
      return RestoreCommand.configureSession(client);
    }
  }

  private static List<Node> bindDefinitions(Client client, List<Definition> definitions)
      throws IOException, SQLException {
    RestoreProgress progress = new RestoreProgress("convoy_restore_scratch");
    RestoreSource source =
        new RestoreSource(
            0,
            "",
            /* isLogical= */ false,
            definitions.stream()
                .filter(step -> !SKIPPED_KINDS.contains(step.kind()))
                .map(ScratchCatalog::removePosition)
                .toList(),
            null,
            List.of(),
            progress,
            /* isResumed= */ false,
            _ -> List.of());
    DefinitionRestorer restorer =
        new DefinitionRestorer(
            source,
            DefinitionSelector.selectAll(),
            /* isSuperuser= */ true,
            CallQualifier.readFrom(client));
    client.execute("BEGIN");
    progress.createTable(client, source.identity());
    createPolicyRoles(client, definitions);
    var _ = restorer.createObjects(client);
    progress.dropTable(client);
    var _ = restorer.completeObjects(client);
    List<Node> nodes = ObjectIndex.readGraph(client).nodes();
    client.execute("ROLLBACK");
    return nodes;
  }

  /** Only the process of a node can evaluate setval. */
  private static Definition removePosition(Definition step) {
    return step.kind().equals(Node.SEQUENCE_KIND) || step.kind().equals(Node.IDENTITY_KIND)
        ? step.withSql(
            SqlText.splitStatements(step.sql()).stream()
                .map(sql -> sql.startsWith("SELECT ") ? "SELECT 1" : sql)
                .collect(Collectors.joining("; ")))
        : step;
  }

  /** Only a superuser's backup has the roles, without which a policy would not be bound. */
  private static void createPolicyRoles(Client client, List<Definition> definitions)
      throws SQLException {
    if (definitions.stream().anyMatch(definition -> definition.kind().equals("role"))) {
      return;
    }
    Set<String> roleNames =
        definitions.stream()
            .filter(definition -> definition.kind().equals("policy"))
            .flatMap(
                policies ->
                    StoredViews.tryBinding(() -> SqlParser.parseStatements(policies.sql()))
                        .stream())
            .flatMap(List::stream)
            .flatMap(parsed -> ((Statement.AlterTable) parsed.statement()).changes().stream())
            .map(change -> ((TableChange.CreatePolicy) change).clauses().roleNames())
            .flatMap(names -> names == null ? Stream.empty() : names.stream())
            .collect(Collectors.toSet());
    for (String name : roleNames) {
      var _ =
          StatementRunner.findFailure(
              client, "CREATE ROLE " + SchemaFormatter.quoteName(name), EXISTING_ROLE);
    }
  }

  /**
   * The label of a function has the ids of its parameter types in the backed-up cluster. Overloads
   * that differ only in those are paired in the order of their creation.
   */
  private static List<Node> restoreLabels(List<Node> nodes, List<Definition> definitions) {
    ListMultimap<String, String> labelsByPattern =
        Multimaps.index(
            definitions.stream()
                .filter(definition -> definition.kind().equals("function"))
                .map(Definition::table)
                .toList(),
            DefinitionRestorer::removeTypeIds);
    List<Node> renamed = new ArrayList<>();
    nodes.stream().filter(node -> !node.kind().equals("function")).forEach(renamed::add);
    Multimaps.index(
            nodes.stream().filter(node -> node.kind().equals("function")).toList(),
            node -> DefinitionRestorer.removeTypeIds(ObjectIndex.getLabel(node)))
        .asMap()
        .forEach(
            (pattern, overloads) -> {
              if (overloads.size() == labelsByPattern.get(pattern).size()) {
                Streams.forEachPair(
                    overloads.stream(),
                    labelsByPattern.get(pattern).stream(),
                    (node, label) ->
                        renamed.add(
                            copyNode(node, TableLabel.parse(label).name(), node.dependencyIds())));
              }
            });
    return renamed;
  }

  /**
   * A type or function that this release refuses has no users in the scratch catalog. It must still
   * be selected, so that the restore leaves out its users instead of binding them to another
   * object.
   */
  private static List<Node> addRefusedObjects(List<Node> nodes, List<Definition> definitions) {
    Set<String> labels = nodes.stream().map(ObjectIndex::getLabel).collect(Collectors.toSet());
    List<Node> result = new ArrayList<>(nodes);
    for (Definition refused : definitions) {
      if (refused.isTypeOrFunction() && labels.add(refused.table())) {
        long id = -result.size() - 1L;
        Set<String> userLabels =
            definitions.stream()
                .filter(user -> user.namesObject(refused))
                .map(Definition::table)
                .collect(Collectors.toSet());
        result.replaceAll(
            node ->
                userLabels.contains(ObjectIndex.getLabel(node))
                    ? copyNode(
                        node,
                        node.name(),
                        ImmutableLists.concatenate(node.dependencyIds(), List.of(id)))
                    : node);
        TableLabel label = TableLabel.parse(refused.table());
        result.add(
            new Node(id, refused.kind(), label.schema(), label.name(), "", List.of(), null, true));
      }
    }
    return result;
  }

  private static Node copyNode(Node node, String name, List<Long> dependencyIds) {
    return new Node(
        node.id(),
        node.kind(),
        node.schema(),
        name,
        node.identity(),
        dependencyIds,
        node.owningTableId(),
        node.hasUntrackedReferences());
  }
}
