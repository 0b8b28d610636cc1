package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.cli.transfer.manifest.ViewOwners;
import dev.convoy.plan.catalog.ObjectReferences;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Orders the definitions of a backup so that no cycle through a domain or a role fails one. */
final class RestoreSteps {
  static final String CHECK_KIND = "check";
  static final String DOMAIN_CHECK_KIND = "domain check";
  static final String DEFAULT_KIND = "default";
  static final String FORCED_SECURITY_KIND = "forced row security";

  private static final String NAME = "(?:\"[^\"]*+\"|[^ \"])++";
  private static final Pattern DOMAIN_CREATION =
      Pattern.compile("CREATE DOMAIN %1$s AS (%1$s)".formatted(NAME));
  private static final Pattern DOMAIN_DEFAULT =
      Pattern.compile("(?s)ALTER DOMAIN " + NAME + " SET DEFAULT (.*)");

  private static final Pattern SCHEMA_STATEMENT =
      Pattern.compile(
          "(?:ALTER|(?:COMMENT|GRANT [A-Z, ]+|REVOKE [A-Z, ]+) ON) SCHEMA (public|%s) "
              .formatted(SqlText.QUOTED_NAME));

  /** A step needs only those of its own and of earlier phases. */
  enum Phase {
    ROLES,
    SCHEMAS,
    TYPES,
    OBJECTS,
    DOMAIN_DEFAULTS,
    /** The privileges, constraints and policies. No other step needs them. */
    RULES
  }

  private RestoreSteps() {}

  static List<Definition> listSteps(List<Definition> definitions) {
    List<Definition> steps = new ArrayList<>();
    Map<String, String> defaultsByDomain = new HashMap<>();
    for (Definition definition : definitions) {
      steps.addAll(
          definition.kind().equals("domain")
              ? splitDomain(definition, defaultsByDomain)
              : List.of(definition));
    }
    steps.sort(Comparator.comparing(RestoreSteps::getPhase));
    return steps;
  }

  static Phase getPhase(Definition step) {
    return switch (step.kind()) {
      case "role" -> Phase.ROLES;
      case "schema" -> Phase.SCHEMAS;
      case "type", "domain" -> Phase.TYPES;
      case DEFAULT_KIND -> Phase.DOMAIN_DEFAULTS;
      case "privileges",
          "configuration",
          Definition.REFRESH_KIND,
          CHECK_KIND,
          "row security",
          "policy",
          ViewOwners.KIND,
          FORCED_SECURITY_KIND ->
          Phase.RULES;
      default -> Phase.OBJECTS;
    };
  }

  /** Returns the schema whose owner, privileges or comment {@code step} sets. */
  static Optional<String> findConfiguredSchema(Definition step) {
    Matcher name = SCHEMA_STATEMENT.matcher(step.sql());
    return name.lookingAt() ? Optional.of(SqlText.unquoteName(name.group(1))) : Optional.empty();
  }

  /**
   * The default and the checks of a domain may call a function that uses it. Up to release 0.3.0, a
   * domain without a default had that of its base, which {@code defaultsByDomain} collects.
   */
  private static List<Definition> splitDomain(
      Definition domain, Map<String, String> defaultsByDomain) {
    List<Definition> steps = new ArrayList<>();
    String defaultSql = null;
    for (String sql : SqlText.splitStatements(domain.sql())) {
      Matcher match = DOMAIN_DEFAULT.matcher(sql);
      if (match.matches()) {
        defaultSql = match.group(1);
      } else if (match.usePattern(DOMAIN_CREATION).lookingAt()) {
        defaultSql = defaultsByDomain.get(match.group(1));
        steps.add(domain.withSql(sql));
      } else {
        steps.add(new Definition(DOMAIN_CHECK_KIND, domain.table(), sql));
      }
    }
    if (defaultSql != null) {
      TableLabel label = TableLabel.parse(domain.table());
      defaultsByDomain.put(
          new ObjectReferences.Name(false, label.schema(), label.name()).toSql(), defaultSql);
      steps.add(
          new Definition(
              DEFAULT_KIND,
              domain.table(),
              "ALTER DOMAIN %s SET DEFAULT %s"
                  .formatted(TableLabel.qualifyName(domain.table()), defaultSql)));
    }
    return steps;
  }
}
