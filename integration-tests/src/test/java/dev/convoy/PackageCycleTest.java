package dev.convoy;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.gateway.RetainedSnapshots;
import org.junit.jupiter.api.Test;

class PackageCycleTest {
  @Test
  void findsNoCycleAmongPackages() {
    slices()
        .matching("dev.convoy.(**)")
        .should()
        .beFreeOfCycles()
        // The only exception: the cluster's interface returns this class of its implementation.
        .ignoreDependency(Cluster.class, RetainedSnapshots.class)
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("dev.convoy"));
  }
}
