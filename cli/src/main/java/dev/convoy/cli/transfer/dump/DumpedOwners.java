package dev.convoy.cli.transfer.dump;

import static dev.convoy.cli.transfer.client.SqlText.unquoteName;
import static dev.convoy.cli.transfer.dump.DumpSyntax.NAME;
import static dev.convoy.cli.transfer.dump.DumpSyntax.QUALIFIED_NAME;

import dev.convoy.cli.transfer.client.TableLabel;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The owners of a dump's relations. The importing role replaces them all. */
final class DumpedOwners {
  private static final Pattern ALTER_OWNER = DumpSyntax.compilePattern("ALTER .* OWNER TO .*");
  private static final Pattern ALTER_RELATION_OWNER =
      DumpSyntax.compilePattern(
          "ALTER (?:TABLE|(?:MATERIALIZED )?VIEW) %s OWNER TO (%s)"
              .formatted(QUALIFIED_NAME, NAME));

  private static final Pattern SET_AUTHORIZATION =
      DumpSyntax.compilePattern("SET SESSION AUTHORIZATION '(.*)'");

  private final Map<String, String> ownersByLabel = new HashMap<>();
  private boolean hasOwners;
  private @Nullable String sessionRoleName;

  /** With {@code pg_dump --use-set-session-authorization}, the creator of a relation owns it. */
  void recordCreation(String label) {
    if (sessionRoleName != null) {
      ownersByLabel.put(label, sessionRoleName);
    }
  }

  /** Returns false unless {@code sql} assigns an owner. */
  boolean collectStatement(String sql, DumpSession session) {
    Matcher authorization = SET_AUTHORIZATION.matcher(sql);
    if (authorization.matches()) {
      sessionRoleName = authorization.group(1).replace("''", "'");
      hasOwners = true;
      return true;
    }
    if (sql.equals("SET SESSION AUTHORIZATION DEFAULT")) {
      sessionRoleName = null;
      return true;
    }
    Matcher relation = ALTER_RELATION_OWNER.matcher(sql);
    if (relation.matches()) {
      String schema = session.getNamespace(relation.group(1)).schema();
      ownersByLabel.put(
          new TableLabel(schema, unquoteName(relation.group(2))).toString(),
          unquoteName(relation.group(3)));
    }
    boolean isAssignment = ALTER_OWNER.matcher(sql).matches();
    hasOwners |= isAssignment;
    return isAssignment;
  }

  /** Returns whether the dump has owners, and that of {@code label} is not {@code roleName}. */
  boolean hasOtherOwner(String label, String roleName) {
    String owner = ownersByLabel.get(label);
    return owner == null ? hasOwners : !owner.equals(roleName);
  }

  boolean hasOwners() {
    return hasOwners;
  }

  boolean hasSameOwner(String firstLabel, String secondLabel) {
    return Objects.equals(ownersByLabel.get(firstLabel), ownersByLabel.get(secondLabel));
  }
}
