package dev.convoy.cli.migration;

import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Separates a role's own settings from those that a superuser has assigned, which are its limits.
 * Build 1ab9eb4e wrote both alike: first the own, then the assigned, each sorted by name. Version
 * 0.1.0 had no limits, so all its settings are a role's own.
 */
final class RoleSettingsUpgrade {
  private static final Pattern ASSIGNMENT =
      Pattern.compile("(ALTER ROLE (?:ALL|(?:\"[^\"]*+\")++)) SET (\\S+) = '(.*)'", Pattern.DOTALL);
  private static final Pattern CREATE_SUPERUSER =
      Pattern.compile("CREATE ROLE (?:\"[^\"]*+\")++ INHERIT(?: LOGIN)? SUPERUSER");

  private static final String SET_RESTORE_MODE =
      "SET " + Setting.RESTORE_OWN_SETTINGS.getParameterName() + " = ";

  /** {@code alterRole} is the part of {@code sql} before SET. */
  private record Assignment(String sql, String alterRole, String name, String value) {}

  private RoleSettingsUpgrade() {}

  /**
   * Returns {@code definitions} with rewritten roles, and an omission for each limit that is
   * uncertain.
   */
  static List<Definition> separateOwnSettings(List<Definition> definitions, boolean hasLimits) {
    Settings defaults =
        Settings.createAssigned(
            definitions.stream()
                .filter(Definition::isDefaultSettings)
                .flatMap(definition -> listAssignments(definition).stream())
                .filter(assignment -> Settings.canHaveLimit(assignment.name()))
                .collect(Collectors.toMap(Assignment::name, Assignment::value)));
    List<Definition> upgraded = new ArrayList<>();
    for (Definition definition : definitions) {
      boolean isLimitedRole =
          definition.kind().equals("role")
              && !CREATE_SUPERUSER.matcher(definition.sql()).lookingAt();
      upgraded.addAll(
          isLimitedRole ? upgradeRole(definition, defaults, hasLimits) : List.of(definition));
    }
    return upgraded;
  }

  private static List<Definition> upgradeRole(
      Definition role, Settings defaults, boolean hasLimits) {
    List<Assignment> assignments = listAssignments(role);
    OptionalInt firstAssignedIndex =
        IntStream.range(1, assignments.size())
            .filter(
                index ->
                    assignments.get(index).name().compareTo(assignments.get(index - 1).name()) <= 0)
            .findFirst();
    List<String> statements = new ArrayList<>(SqlText.splitStatements(role.sql()));
    statements.removeIf(ASSIGNMENT.asMatchPredicate());
    List<String> ownStatements = new ArrayList<>();
    List<Definition> upgraded = new ArrayList<>();
    for (int index = 0; index < assignments.size(); index++) {
      Assignment assignment = assignments.get(index);
      boolean isAmbiguous =
          firstAssignedIndex.isEmpty() && Settings.canHaveLimit(assignment.name());
      boolean isLostExemption =
          isAmbiguous
              && !defaults.isWithinLimit(Setting.getByName(assignment.name()), assignment.value());
      // An assigned 0 would exempt the role from any later limit for all roles.
      boolean isOwn =
          !hasLimits
              || index < firstAssignedIndex.orElse(0)
              || isLostExemption
              || (isAmbiguous && assignment.value().equals("0"));
      (isOwn ? ownStatements : statements).add(assignment.sql());
      if (isLostExemption) {
        upgraded.add(
            new Definition(
                Definition.OMISSION_KIND,
                "",
                assignment.sql()
                    + " (it exceeds the limit for all roles, and the role may have set it itself; run this statement to exempt the role)"));
      } else if (isAmbiguous && hasLimits) {
        upgraded.add(
            new Definition(Definition.OMISSION_KIND, "", describeAmbiguity(assignment, isOwn)));
      }
    }
    if (!ownStatements.isEmpty()) {
      statements.add(formatAsOwn(String.join("; ", ownStatements)));
    }
    upgraded.addFirst(new Definition(role.kind(), role.table(), String.join("; ", statements)));
    return upgraded;
  }

  private static String describeAmbiguity(Assignment assignment, boolean isOwn) {
    return "whether the role or a superuser ran %s (the backup does not say; %s)"
        .formatted(
            assignment.sql(),
            isOwn
                ? "it is restored as the role's own value, and running it exempts the role from a later limit for all roles"
                : "it is restored as the role's limit, and this makes it the role's own value: %s RESET %s; %s"
                    .formatted(
                        assignment.alterRole(), assignment.name(), formatAsOwn(assignment.sql())));
  }

  private static String formatAsOwn(String sql) {
    return "%1$son; %2$s; %1$soff".formatted(SET_RESTORE_MODE, sql);
  }

  private static List<Assignment> listAssignments(Definition definition) {
    return SqlText.splitStatements(definition.sql()).stream()
        .map(ASSIGNMENT::matcher)
        .filter(Matcher::matches)
        .map(match -> new Assignment(match.group(), match.group(1), match.group(2), match.group(3)))
        .toList();
  }
}
