package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The owner of a function or type can replace what a restored policy, check or default means. */
final class SharedObjectOwners {
  private static final Pattern OWNER_CHANGE =
      Pattern.compile("(?s)ALTER .* OWNER TO (%s)".formatted(SqlText.QUOTED_NAME));

  private SharedObjectOwners() {}

  /**
   * Raises 42501 unless the cluster's function or type for {@code stored} belongs to a superuser,
   * to the restoring role, or to its owner in {@code definitions}. The overloads of a function
   * count as one object, since a call may select any of them.
   */
  static void requireTrustedOwner(Client client, Definition stored, List<Definition> definitions)
      throws SQLException {
    boolean isFunction = stored.kind().equals("function");
    TableLabel label = removeSignature(stored.table(), isFunction);
    Set<String> storedOwners =
        definitions.stream()
            .filter(other -> other.kind().equals("privileges"))
            .filter(other -> !isFunction || other.sql().startsWith("ALTER FUNCTION "))
            .filter(other -> removeSignature(other.table(), isFunction).equals(label))
            .map(other -> OWNER_CHANGE.matcher(SqlText.splitStatements(other.sql()).getFirst()))
            .filter(Matcher::matches)
            .map(change -> SqlText.unquoteName(change.group(1)))
            .collect(Collectors.toSet());
    for (List<String> row :
        client.queryRows(
            """
            SELECT r.rolname FROM pg_catalog.pg_%s o
              JOIN pg_catalog.pg_namespace n ON n.oid = o.%2$snamespace JOIN pg_catalog.pg_roles r ON r.oid = o.%2$sowner
            WHERE n.nspname = %3$s AND o.%2$sname = %4$s AND NOT r.rolsuper AND r.rolname <> current_user"""
                .formatted(
                    isFunction ? "proc" : "type",
                    isFunction ? "pro" : "typ",
                    SchemaFormatter.quoteLiteral(label.schema()),
                    SchemaFormatter.quoteLiteral(label.name())))) {
      if (!storedOwners.contains(row.getFirst())) {
        throw new SQLException(
            "%s %s belongs to the role %s, which does not own it in the backup and could change it below the restored table; change its owner, rename it, or move it to another schema"
                .formatted(stored.kind(), label, row.getFirst()),
            SqlState.INSUFFICIENT_PRIVILEGE.getCode());
      }
    }
  }

  private static TableLabel removeSignature(String text, boolean isFunction) {
    TableLabel label = TableLabel.parse(text);
    return isFunction
        ? new TableLabel(label.schema(), label.name().substring(0, label.name().lastIndexOf('(')))
        : label;
  }
}
