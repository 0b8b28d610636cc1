package dev.convoy.cli.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The definitions of earlier releases keep their meaning. */
final class OldBackupUpgradeTest {
  @Test
  void limitsTheDefaultPrivilegesOfAnOldBuildToPublic(@TempDir Path directory) throws IOException {
    Path file = directory.resolve(BackupManifest.FILE_NAME);
    String grant = "ALTER DEFAULT PRIVILEGES FOR ROLE \"ann\" %sGRANT SELECT ON TABLES TO \"bob\"";
    String grants = grant + "; " + grant;
    new BackupManifest(
            0,
            1,
            List.of(new Definition("configuration", "", grants.formatted("", ""))),
            null,
            List.of())
        .store(file);
    Files.writeString(
        file,
        Files.readString(file).replace("format=" + BackupManifest.FORMAT_VERSION, "format=2"));
    assertThat(BackupMigration.loadManifest(file).definitions())
        .extracting(Definition::sql)
        .containsExactly(grants.formatted("IN SCHEMA public ", "IN SCHEMA public "));
    // Release 0.2.0 wrote this key, and the scope.
    Files.writeString(file, "separates_own_settings=true\n", StandardOpenOption.APPEND);
    assertThat(BackupMigration.loadManifest(file).definitions().getFirst().sql())
        .doesNotContain("IN SCHEMA");
  }

  @Test
  void convertsTheDefinitionsThatAnUpgradeHasKept() {
    Definition view =
        new Definition(
            "view", "names", "CREATE VIEW \"names\" (\"name\") AS SELECT public.upper('a')");
    assertThat(BackupMigration.upgradeDefinitions(List.of(view)).getFirst().sql())
        .doesNotContain("public.upper");
  }
}
