package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownSubscriptionIssueTest {
  /** The local lock stops the copy between its snapshot and its first row. */
  @Test
  void copiesNameThatObjectHasInSnapshot() throws Exception {
    try (TestCluster cluster = new TestCluster(1, 2, "--replicas", "1");
        ReferenceServer server = SourceServer.start(15);
        SqlClient source = new SqlClient(server.connect());
        SqlClient convoy = new SqlClient(cluster.connect(1));
        SqlClient lockHolder = new SqlClient(cluster.connect(1))) {
      source.execute(
          "CREATE TABLE target (id int); CREATE TABLE links AS SELECT 'target'::regclass AS link; CREATE PUBLICATION links FOR TABLE links");
      convoy.execute(
          SourceServer.formatCreate("links", server)
              + " WITH (text_columns = 'link', enabled = false)");
      lockHolder.execute("BEGIN; LOCK TABLE links");
      convoy.execute("ALTER SUBSCRIPTION links ENABLE");
      SourceServer.waitForLockRequest(convoy);
      source.execute("ALTER TABLE target RENAME TO renamed");
      // This lock is granted when the transaction of that copy has ended.
      lockHolder.execute("COMMIT; BEGIN; LOCK TABLE links");
      List<String> actual = convoy.queryRows("TABLE links");
      KnownIssues.expectFailure("wire-13", () -> assertThat(actual).isSubsetOf("public.target"));
    }
  }
}
