package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectDirectory;
import dev.convoy.types.format.ObjectKeys;
import dev.convoy.types.format.ObjectNames;
import java.util.List;

/**
 * Treats a regclass literal, or the regtype literal of a row type, as any other name of a relation:
 * in a view's text it does not depend on the reader's search path, and the view depends on its
 * relation.
 */
record RelationLiterals(BindingContext context) implements ObjectNames {
  @Override
  public ObjectDirectory getDirectory(TypeKind kind) {
    return context.functions.getObjectNames().getDirectory(kind);
  }

  @Override
  public Object parseLiteral(TypeKind kind, Object names) {
    return getDirectory(kind)
        .parseNames(
            switch (kind) {
              case REGCLASS ->
                  ObjectDirectory.mapElements(names, name -> qualifyName((String) name));
              case REGTYPE ->
                  ObjectDirectory.mapElements(names, name -> qualifyRowType((String) name));
              default -> names;
            });
  }

  @Override
  public boolean containsLongName(String name) {
    return context.functions.getObjectNames().containsLongName(name);
  }

  @Override
  public boolean mergesNamesAsText() {
    return context.enclosingView != null
        && !context.isSystemBody
        && context.enclosingView.hasNamesAsText(context.catalog);
  }

  private String qualifyRowType(String text) {
    Long oid = getDirectory(TypeKind.REGTYPE).findOid(text);
    if (oid != null && oid < ObjectDirectory.FIRST_USER_OID) {
      return text;
    }
    String element = ObjectKeys.removeArraySuffix(text);
    return qualifyName(element) + text.substring(element.length());
  }

  private String qualifyName(String text) {
    if (text.matches("[0-9]+|-")) {
      return text;
    }
    List<String> parts = ObjectKeys.splitName(text);
    QualifiedName name =
        context
            .resolveName(
                new QualifiedName(
                    parts.size() > 1 ? parts.get(parts.size() - 2) : null,
                    (String) truncateNames(parts.getLast())))
            .orElse(null);
    if (name == null) {
      return text;
    }
    if (SchemaNames.isUserSchema(name.getSchema())) {
      if (context.enclosingView == null) {
        context.relationLiteralCount++;
      }
      if (context.viewDependencies != null) {
        context.viewDependencies.addLiteral(name);
      }
    }
    return ObjectKeys.formatName(name.getSchema(), name.name());
  }
}
