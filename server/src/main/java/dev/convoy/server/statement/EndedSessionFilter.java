package dev.convoy.server.statement;

import dev.convoy.server.security.Securable;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Leaves out the temporary relations of ended sessions, which are dropped some time later. */
record EndedSessionFilter(StatementContext context) {
  List<Securable> filterObjects(List<Securable> objects) {
    Set<String> schemas =
        objects.stream()
            .filter(Securable::isTemporary)
            .map(Securable::schema)
            .collect(Collectors.toSet());
    Set<String> openSchemas = context.node().sessions().findOpenSchemas(schemas);
    return objects.stream()
        .filter(object -> !object.isTemporary() || openSchemas.contains(object.schema()))
        .toList();
  }
}
