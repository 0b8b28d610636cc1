package dev.convoy.cli.transfer.dump;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.optimizer.binder.StubCalls;
import dev.convoy.server.system.SchemaFormatter;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Creates a view or function that raises 0A000 in place of each one that the import leaves out. A
 * name or a call could otherwise resolve to another schema's object, or to another overload.
 */
record Stubs(Client client) {
  private static final Pattern LANGUAGE = Pattern.compile("\\sLANGUAGE ");

  /** Returns false if the cluster has a relation of that name. */
  boolean tryCreateView(String label, String description) throws SQLException {
    tryCreateSchema(TableLabel.parse(label).schema());
    return client
        .tryExecute(
            "CREATE VIEW %s AS %s"
                .formatted(TableLabel.qualifyName(label), formatQuery(description + " " + label)))
        .isEmpty();
  }

  /**
   * Keeps the result type if the cluster has it, so that CREATE OR REPLACE can replace the stub.
   * Returns false if the cluster refuses the parameters, or has that function.
   *
   * @param definitionSql the dumped definition, from the parenthesis before its parameters on
   */
  boolean tryCreateFunction(String schema, String name, String definitionSql) throws SQLException {
    tryCreateSchema(schema);
    return tryHeaders(schema, name, definitionSql, "COMMIT");
  }

  /** Returns whether the cluster accepts the parameters of {@code definitionSql}. */
  boolean canCreateFunction(String schema, String definitionSql) throws SQLException {
    return tryHeaders(schema, DumpedObjects.PROBE_NAME, definitionSql, "ROLLBACK");
  }

  private boolean tryHeaders(String schema, String name, String definitionSql, String ending)
      throws SQLException {
    String masked = DumpSyntax.maskQuotedText(definitionSql);
    Matcher language = LANGUAGE.matcher(masked);
    String parameters = definitionSql.substring(0, findParametersEnd(masked));
    return (language.find()
            && tryHeader(schema, name, definitionSql.substring(0, language.start()), ending))
        || tryHeader(schema, name, parameters + " RETURNS text", ending);
  }

  private boolean tryHeader(String schema, String name, String header, String ending)
      throws SQLException {
    client.execute("BEGIN");
    boolean isCreated =
        client
            .tryExecute(
                "SET LOCAL check_function_bodies = off; CREATE FUNCTION %s%s LANGUAGE sql AS %s"
                    .formatted(
                        SchemaFormatter.qualifyName(schema, name),
                        header,
                        SchemaFormatter.quoteLiteral(
                            formatQuery("function " + new TableLabel(schema, name)))))
            .isEmpty();
    client.execute(isCreated ? ending : "ROLLBACK");
    return isCreated;
  }

  /** A missing privilege must not fail an import whose tables exist already. */
  private void tryCreateSchema(String schema) throws SQLException {
    if (!client.hasSchema(schema)) {
      var _ = client.tryExecute("CREATE SCHEMA " + SchemaFormatter.quoteName(schema));
    }
  }

  private static int findParametersEnd(String maskedSql) {
    int depth = 0;
    for (int index = 0; index < maskedSql.length(); index++) {
      char character = maskedSql.charAt(index);
      if (character == '(') {
        depth++;
      } else if (character == ')' && --depth == 0) {
        return index + 1;
      }
    }
    return maskedSql.length();
  }

  private static String formatQuery(String object) {
    return StubCalls.formatQuery(
        "the import has left out the %s; drop this stub, or define it again".formatted(object));
  }
}
