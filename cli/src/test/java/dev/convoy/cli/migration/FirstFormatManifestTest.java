package dev.convoy.cli.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.transfer.manifest.BackupManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstFormatManifestTest {
  @Test
  void upgradesViewDefinitions(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve(BackupManifest.FILE_NAME),
            """
            format=1
            snapshot_version=1
            table_count=0
            statement_count=4
            statement.0=CREATE VIEW "v1" ("x") AS select 1x
            statement.1=CREATE VIEW "v2" ("x") AS select public.upper('a')
            statement.2=CREATE VIEW "v3" ("x") AS select 'public.upper(1x);'
            statement.3=CREATE VIEW "v4" ("x") AS select '{1}'::int[][1]
            """);
    assertThat(BackupMigration.loadManifest(file).definitions())
        .extracting(BackupManifest.Definition::sql)
        .containsExactly(
            "CREATE VIEW \"v1\" (\"x\") WITH (names_as_text) AS select 1 x",
            "CREATE VIEW \"v2\" (\"x\") WITH (names_as_text) AS select pg_catalog.upper('a')",
            "CREATE VIEW \"v3\" (\"x\") WITH (names_as_text) AS select 'public.upper(1x);'",
            "CREATE VIEW \"v4\" (\"x\") WITH (names_as_text) AS select ('{1}'::int[])[1]");
  }
}
