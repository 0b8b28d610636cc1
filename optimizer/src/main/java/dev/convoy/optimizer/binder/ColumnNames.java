package dev.convoy.optimizer.binder;

import dev.convoy.parser.NameQualifier;
import dev.convoy.parser.StoredTexts;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.types.function.StringFunctions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's names for result columns without an alias. */
final class ColumnNames {
  static final String ANONYMOUS = "?column?";

  private ColumnNames() {}

  static String deriveName(Term term) {
    String name = findSpecificName(term);
    if (name != null) {
      return name;
    }
    return switch (term.removeCollation()) {
      case Term.TypeCast cast -> TypeResolver.getInternalName(cast.type());
      case Term.CaseWhen _ -> "case";
      default -> ANONYMOUS;
    };
  }

  /** Returns a name that an enclosing cast or CASE keeps. */
  private static @Nullable String findSpecificName(Term term) {
    return switch (term) {
      case Term.Name name -> name.parts().getLast();
      case Term.Collated(Term operand, _) -> findSpecificName(operand);
      case Term.FieldSelection selection -> selection.field();
      case Term.FunctionCall call ->
          call.name().equals("array_slice")
              ? findSpecificName(call.arguments().getFirst())
              : call.name();
      case Term.Row _ -> "row";
      case Term.Star(List<String> qualifier) when !qualifier.isEmpty() -> qualifier.getLast();
      case Term.Subscript subscript -> findSpecificName(subscript.array());
      case Term.TypeCast cast -> findSpecificName(cast.operand());
      case Term.CaseWhen caseWhen -> findSpecificName(caseWhen.otherwise());
      case Term.Exists _ -> "exists";
      case Term.ArraySubquery _, Term.ArrayConstructor _ -> "array";
      case Term.Subquery subquery -> deriveFirstName(subquery.query());
      default -> null;
    };
  }

  private static String deriveFirstName(Query query) {
    return switch (query.body()) {
      case Query.ValueRows _ -> "column1";
      case Query.SetOperation operation -> deriveFirstName(operation.operands().getFirst());
      case Query.Select select ->
          select.items().isEmpty() ? ANONYMOUS : getName(select.items().getFirst());
    };
  }

  static String getName(SelectItem item) {
    return item.alias() != null ? item.alias() : deriveName(item.term());
  }

  /**
   * Returns {@code target} with an alias on each item whose name differs between the texts {@code
   * original} and {@code edited}. The alias is the original name, and {@code target} is either
   * text.
   */
  static String keepNames(String original, String edited, String target) {
    if (original.equals(edited)) {
      return target;
    }
    List<StoredTexts.UnnamedItem> originalItems = StoredTexts.listUnnamedItems(original);
    List<StoredTexts.UnnamedItem> editedItems = StoredTexts.listUnnamedItems(edited);
    List<NameQualifier.Edit> aliases = new ArrayList<>();
    for (int index = 0; index < originalItems.size(); index++) {
      String name = deriveName(originalItems.get(index).term());
      if (!name.equals(deriveName(editedItems.get(index).term()))) {
        int end = (target.equals(original) ? originalItems : editedItems).get(index).end();
        aliases.add(
            new NameQualifier.Edit(end, end, " AS " + StringFunctions.quoteIdentifier(name) + " "));
      }
    }
    return TextNormalizer.applyEdits(target, aliases);
  }
}
