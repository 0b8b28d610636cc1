package dev.convoy.simulation;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.convoy.runtime.CarrierMonitor;
import dev.convoy.runtime.Limits;
import dev.convoy.simulation.environment.ProcessLocalFields;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** A node's code may use only those clocks, threads and static fields that the agent controls. */
class EnvironmentRulesTest {
  private static final JavaClasses NODE_CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(
              "dev.convoy.cluster",
              "dev.convoy.distributed",
              "dev.convoy.execution",
              "dev.convoy.runtime",
              "dev.convoy.server",
              "dev.convoy.storage",
              "dev.convoy.transport");

  /** Their types can hold state, but their use by one process changes nothing for another. */
  private static final Set<String> SHARED_FIELDS =
      Set.of(
          "Connection.WRITABLE",
          "NodeAttempt.STOP_REASON",
          "SegmentIndex.EMPTY",
          "WriteStamp.MERGED");

  @Test
  void usesNoThreadOutsideTheScheduler() {
    noClasses()
        // The command starts it for the JVM's own carriers, so no simulated node does.
        .that()
        .doNotBelongToAnyOf(CarrierMonitor.class)
        .should()
        .beAssignableTo(Thread.class)
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.util\\.Timer|java\\.lang\\.ref\\.Cleaner|java\\.nio\\.channels\\.Asynchronous.*")
        .orShould()
        .accessTargetWhere(describe("a call that uses a ForkJoinPool", this::usesForkJoinPool))
        .check(NODE_CLASSES);
  }

  private boolean usesForkJoinPool(JavaAccess<?> access) {
    JavaClass owner = access.getTargetOwner();
    String name = access.getName();
    if (owner.isEquivalentTo(CompletableFuture.class)
        || owner.isEquivalentTo(CompletionStage.class)) {
      return name.endsWith("Async")
          && !access.getTarget().getFullName().contains(Executor.class.getName());
    }
    return (owner.getName().startsWith("java.util.") && name.startsWith("parallel"))
        || name.equals("newWorkStealingPool")
        || (owner.getName().startsWith("java.util.concurrent.ForkJoin")
            && !Set.of("commonPool", "schedule").contains(name));
  }

  @Test
  void readsLimitsAndRandomSourcesForEachSeed() {
    noClasses()
        .should()
        .accessTargetWhere(
            describe(
                "a limit in a static initializer, or a SplittableRandom without a seed",
                access ->
                    (access.getTargetOwner().isEquivalentTo(Limits.class)
                            && access.getOrigin().getName().equals("<clinit>"))
                        || access
                            .getTarget()
                            .getFullName()
                            .equals("java.util.SplittableRandom.<init>()")))
        .check(NODE_CLASSES);
  }

  @Test
  void keepsTheRaftLibraryInsideItsPackage() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.convoy.cluster.raft")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("com.alipay..", "com.lmax..")
        .check(NODE_CLASSES);
  }

  @Test
  void sharesNoMutableStaticFieldBetweenProcesses() {
    assertThat(
            NODE_CLASSES.stream()
                .flatMap(type -> type.getFields().stream())
                .filter(field -> field.getModifiers().contains(JavaModifier.STATIC))
                .filter(field -> isMutable(field) && !isProcessLocal(field))
                .map(field -> field.getOwner().getSimpleName() + "." + field.getName()))
        .as("the static fields to add to ProcessLocalFields or to SHARED_FIELDS")
        .isSubsetOf(SHARED_FIELDS);
  }

  private static boolean isMutable(JavaField field) {
    JavaClass type = field.getRawType();
    return !field.getModifiers().contains(JavaModifier.FINAL)
        || type.getPackageName().startsWith("java.util.concurrent")
        || (type.getPackageName().startsWith("dev.convoy")
            && !type.isRecord()
            && type.getFields().stream()
                .filter(member -> !member.getModifiers().contains(JavaModifier.STATIC))
                .anyMatch(
                    member ->
                        !member.getModifiers().contains(JavaModifier.FINAL)
                            || member
                                .getRawType()
                                .getPackageName()
                                .startsWith("java.util.concurrent")));
  }

  private static boolean isProcessLocal(JavaField field) {
    return ProcessLocalFields.isProcessLocal(
        field.getOwner().getName().replace('.', '/'),
        field.getName(),
        "L" + field.getRawType().getName().replace('.', '/') + ";");
  }
}
