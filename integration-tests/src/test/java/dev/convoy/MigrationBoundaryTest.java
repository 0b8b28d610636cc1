package dev.convoy;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class MigrationBoundaryTest {
  /**
   * The classes that open stored data, or whose stored layouts have a part of an earlier format.
   */
  private static final List<String> ENTRY_POINT_NAMES =
      List.of(
          "BackupCommand",
          "DefinitionRestorer",
          "LogicalRestore",
          "RepositoryRestore",
          "CatalogState",
          "LegacyReplay",
          "MetadataCheckpoint",
          "MetadataCommand",
          "MetadataState",
          "StoredSnapshot",
          "TableStates",
          "ClusterNode",
          "NodeDirectory",
          "ReplicaReconciler",
          "ShardState",
          "IndexMatcher",
          "OutdatedDefinitionTable",
          "ReplicaStore");

  @Test
  void findsEarlierFormatsOnlyBehindTheirEntryPoints() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..migration..")
        .and()
        .haveNameNotMatching(".*\\.(" + String.join("|", ENTRY_POINT_NAMES) + ")(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.convoy..migration..")
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("dev.convoy"));
  }
}
