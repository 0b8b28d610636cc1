package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a data directory that format version 1 wrote. If this test fails, a change has broken
 * stored data; do not replace the fixture. {@link #main} writes the fixture of a new format
 * version.
 */
final class StoredFormatTest {
  private static final long ROW_COUNT = 3000;

  @Test
  void readsAndExtendsDataDirectoryOfFormatVersion1(@TempDir Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(StoredFormatTest.class.getResourceAsStream("data-directory-1.zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
    try (TestCluster cluster = new TestCluster(directory, 1, 2, 1);
        Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      Accounts accounts =
          new Accounts(
              cluster, snapshot.getCatalog().findTable("public", "accounts").orElseThrow());
      assertThat(snapshot.getCatalog().findView("public", "balances")).isPresent();
      assertThat(snapshot.findProperty("role/ann")).contains("secret");
      assertThat(accounts.read(snapshot))
          .hasSize((int) ROW_COUNT)
          .containsEntry(0L, 5L)
          .containsEntry(1L, 7L);
      accounts.commitInsert(1, ROW_COUNT, ROW_COUNT + 10);
    }
  }

  /** Writes an archive to the path {@code arguments[0]}: snapshots, log entries and an orphan. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("fixture");
    TestCluster cluster = new TestCluster(directory, 1, 2, 1);
    Accounts accounts = Accounts.create(cluster, "accounts");
    LongStream.range(0, ROW_COUNT / 10).forEach(i -> accounts.commitInsert(1, 10 * i, 10 * i + 10));
    cluster.getNode(1).analyzeTables(List.of(accounts.table()));
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(3));
    try (Transaction transaction = accounts.begin(1)) {
      accounts.addToBalance(transaction, 0, 5);
      int savepoint = transaction.createSavepoint();
      accounts.delete(transaction, 1);
      transaction.flush();
      transaction.rollbackToSavepoint(savepoint);
      accounts.addToBalance(transaction, 1, 7);
      transaction.createView(
          new ViewDescriptor(
              "public",
              "balances",
              List.of("balance"),
              "SELECT balance FROM accounts",
              List.of("accounts")),
          false);
      transaction.setProperty("role/ann", "secret");
      transaction.dropTable(
          transaction.createTable(Accounts.describeTable("dropped", TableDistribution.REPLICATED)));
      transaction.commit();
    }
    Transaction orphan = accounts.begin(1);
    accounts.insert(orphan, ROW_COUNT, ROW_COUNT + 10, _ -> 1);
    orphan.flush();
    cluster.close();
    try (ZipOutputStream archive =
        new ZipOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
      for (Path file : cluster.listFiles(1, "(?!.*/work/).*")) {
        archive.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
        Files.copy(file, archive);
      }
    }
  }
}
