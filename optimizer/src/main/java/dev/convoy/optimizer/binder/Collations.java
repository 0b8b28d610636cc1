package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import dev.convoy.parser.syntax.SortItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.evaluation.CollatedCalls;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.Collation;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the collation of each bound term from those of its operands, as PostgreSQL does. A
 * COLLATE clause is <i>explicit</i>, and overrides the other operands of each enclosing operation
 * until a result is no text. Any other collation is <i>implicit</i>, and overrides only the
 * default. Two different implicit collations conflict. PostgreSQL then raises an error or, beyond a
 * subquery or in a quoted body, uses the default; a conflict always has the default here.
 *
 * <p>The type of the bound expression has the collation, so that it passes through subqueries,
 * views and joins, where it is implicit. The strength is kept here, by term.
 *
 * <p>Under {@link DefaultCollation#LEGACY_C} nothing is recorded: a result has C.utf8 if an operand
 * has, unless a direct operand says COLLATE "C".
 */
final class Collations {
  /** In ascending order of precedence. */
  enum Strength {
    DEFAULT,
    IMPLICIT,
    /** Two different implicit collations have met. */
    CONFLICT,
    EXPLICIT
  }

  /** {@code collation} is null for the default, and for a conflict. */
  record Derivation(@Nullable Collation collation, Strength strength) {
    static Derivation createImplicit(@Nullable Collation collation) {
      return new Derivation(collation, collation == null ? Strength.DEFAULT : Strength.IMPLICIT);
    }

    /** Null stands for no text. Of two explicit collations, which conflict, the first wins. */
    static @Nullable Derivation merge(@Nullable Derivation first, @Nullable Derivation second) {
      if (first == null || second == null) {
        return first == null ? second : first;
      }
      if (first.strength != Strength.IMPLICIT || second.strength != Strength.IMPLICIT) {
        return first.strength.compareTo(second.strength) >= 0 ? first : second;
      }
      return first.equals(second) ? first : new Derivation(null, Strength.CONFLICT);
    }
  }

  private final BindingContext context;
  private final DefaultCollation defaultCollation;

  /** Has the terms whose last binding gave text. */
  private final IdentityHashMap<Term, Derivation> derivations = new IdentityHashMap<>(0);

  /** The results that do not follow from the operands, until {@link #assignCollation}. */
  private final IdentityHashMap<Term, Derivation> declaredResults = new IdentityHashMap<>(0);

  /**
   * The columns of system relations. Their types have no collation, but a name among them has C.
   */
  private final Set<Column> systemColumns = new HashSet<>();

  Collations(BindingContext context, DefaultCollation defaultCollation) {
    this.context = context;
    this.defaultCollation = defaultCollation;
  }

  boolean isLegacy() {
    return defaultCollation.isLegacy();
  }

  /** Returns {@code value}, which is the bound {@code term}, with its derived collation. */
  Expression assignCollation(Term term, Expression value) {
    if (isLegacy()) {
      return value;
    }
    Derivation declared = declaredResults.isEmpty() ? null : declaredResults.remove(term);
    SqlType type = value.type();
    if (!type.isCollatable() && !(term instanceof Term.Collated && type.equals(SqlType.UNKNOWN))) {
      derivations.remove(term);
      return value;
    }
    if (term instanceof Term.Name && value instanceof Column && systemColumns.contains(value)) {
      // A cast would hide the column from the filters that its table can apply.
      derivations.put(term, deriveFromType(type));
      return value;
    }
    Derivation derivation = declared != null ? declared : deriveResult(term, type);
    derivations.put(term, derivation);
    return withCollation(value, derivation.collation());
  }

  private Derivation deriveResult(Term term, SqlType type) {
    return switch (term) {
      case Term.Collated(_, String name) -> new Derivation(resolveName(name), Strength.EXPLICIT);
      case Term.Operator(_, List<Term> operands) -> mergeOperands(operands, type);
      case Term.ArrayConstructor(List<Term> elements) -> mergeOperands(elements, type);

      case Term.TypeCast(Term operand, _) -> mergeOperands(List.of(operand), type);
      case Term.Subscript(Term array, _) -> mergeOperands(List.of(array), type);
      case Term.CaseWhen(_, _, List<Term> results, Term otherwise) ->
          mergeOperands(ImmutableLists.concatenate(results, List.of(otherwise)), type);
      case Term.FunctionCall call when hasNameLiteral(call) -> deriveFromType(SqlType.NAME);
      case Term.FunctionCall call ->
          mergeOperands(
              call.isWithinGroup()
                  ? call.orderBy().stream().map(SortItem::term).toList()
                  : call.arguments(),
              type);
      default -> Derivation.createImplicit(type.getCollation());
    };
  }

  /** Returns whether the only text argument is a literal that PostgreSQL gives the type name. */
  private static boolean hasNameLiteral(Term.FunctionCall call) {
    return call.arguments().size() == 2
        && isUntyped(call.arguments().getLast())
        && Stream.of("convert_from", "obj_description", "shobj_description")
            .anyMatch(call::hasBuiltInName);
  }

  private Derivation mergeOperands(List<Term> operands, SqlType resultType) {
    Derivation merged = mergeTerms(operands);
    return merged == null || operands.stream().anyMatch(Collations::isUntyped)
        ? requireNonNull(Derivation.merge(merged, deriveFromType(resultType)))
        : merged;
  }

  /** Such an operand becomes a constant of the result's type. */
  private static boolean isUntyped(Term term) {
    return term instanceof Term.StringLiteral || term instanceof Term.NullLiteral;
  }

  private @Nullable Derivation mergeTerms(List<Term> terms) {
    Derivation merged = null;
    for (Term term : terms) {
      merged = Derivation.merge(merged, derivations.get(term));
    }
    return merged;
  }

  /** Returns the collation of a constant of the built-in {@code type}. */
  Derivation deriveFromType(SqlType type) {
    return Derivation.createImplicit(isLegacy() ? null : type.getTypeCollation());
  }

  /** Returns the collation that a conversion to {@code declaration} imposes, or null. */
  @Nullable Derivation findDomainCollation(ColumnDescriptor declaration) {
    return DomainDescriptor.findDomain(context.catalog, declaration)
        .map(domain -> domain.value().type().getCollation())
        .map(Derivation::createImplicit)
        .orElse(null);
  }

  /**
   * Returns what {@code argument}, which is the bound {@code term}, contributes to the collation of
   * a call or an array once it is converted to {@code parameter}. Returns null if that is no text.
   */
  @Nullable Derivation deriveArgument(Term term, Expression argument, ColumnDescriptor parameter) {
    if (isLegacy() || !parameter.type().isCollatable()) {
      return null;
    }
    Derivation own = derivations.get(term);
    ColumnDescriptor declaration = new DomainValues(context).findDeclaration(argument);
    boolean isConverted =
        parameter.domainId() != null
            && (declaration == null || !parameter.domainId().equals(declaration.domainId()));
    // PostgreSQL converts the operand of a COLLATE clause, and applies the clause to the result.
    Derivation imposed =
        isConverted && !(term instanceof Term.Collated) ? findDomainCollation(parameter) : null;
    return imposed != null ? imposed : own != null ? own : deriveFromType(parameter.type());
  }

  /** Makes {@code derivation} that of {@code term}, which is being bound, unless it is null. */
  void declareResult(Term term, @Nullable Derivation derivation) {
    if (derivation != null && !isLegacy()) {
      declaredResults.put(term, derivation);
    }
  }

  /** Records that {@code copy} is not bound, because it has the syntax of {@code original}. */
  void recordRepetition(Term original, Term copy) {
    derivations.compute(copy, (_, _) -> derivations.get(original));
  }

  void addSystemColumns(List<Namespace.Field> fields) {
    if (!isLegacy()) {
      fields.forEach(field -> systemColumns.add(field.column()));
    }
  }

  /**
   * Gives the {@code operands} of one operation, which are the bound {@code terms}, its collation.
   */
  List<Expression> unifyOperands(List<Term> terms, List<Expression> operands) {
    Derivation merged = isLegacy() ? findExplicit(terms) : mergeTerms(terms);
    return merged == null || merged.collation() == CollatedCalls.mergeCollations(operands)
        ? operands
        : operands.stream().map(operand -> withCollation(operand, merged.collation())).toList();
  }

  /** As {@link #unifyOperands}, for the two sides of ANY or ALL. */
  List<Expression> unifyQuantified(Term.Quantified quantified, Expression left, Expression right) {
    List<Expression> operands = List.of(left, right);
    if (isLegacy()) {
      return operands;
    }
    if (quantified.right() instanceof Term.Subquery) {
      derivations.put(quantified.right(), Derivation.createImplicit(right.type().getCollation()));
    }
    return unifyOperands(List.of(quantified.left(), quantified.right()), operands);
  }

  /** Returns {@code type}, the common one of the bound {@code terms}, with their collation. */
  SqlType unifyBranches(Stream<Term> terms, SqlType type) {
    if (!type.isCollatable()) {
      return type;
    }
    List<Term> branches = terms.toList();
    Derivation explicit = findExplicit(branches);
    if (explicit != null) {
      return type.withCollation(explicit.collation());
    }
    return branches.stream().anyMatch(Collations::isUntyped)
        ? type.withCollation(Collation.merge(type.getCollation(), deriveFromType(type).collation()))
        : type;
  }

  /** Returns null unless a COLLATE clause decides the collation of the bound {@code terms}. */
  private @Nullable Derivation findExplicit(List<Term> terms) {
    if (isLegacy()) {
      return terms.stream()
              .anyMatch(
                  term ->
                      term instanceof Term.Collated(_, String name) && resolveName(name) == null)
          ? new Derivation(null, Strength.EXPLICIT)
          : null;
    }
    Derivation merged = mergeTerms(terms);
    return merged != null && merged.strength() == Strength.EXPLICIT ? merged : null;
  }

  /** Binds {@code value COLLATE name}. Raises 42804 if that changes a value that is no text. */
  Expression applyClause(Expression value, String name) {
    Collation collation = resolveName(name);
    if (defaultCollation.normalize(collation) == null) {
      // An untyped value stays untyped, and stored definitions may name C for any type.
      return withCollation(value, collation);
    }
    Expression text = context.resolveUnknown(value);
    UserTypes.requireCollatable(text.type());
    return withCollation(text, collation);
  }

  /**
   * Returns {@code value}, the bound select item {@code term}, as text if it is untyped and has a
   * named collation, which only its type can pass on.
   */
  Expression resolveCollatedItem(Term term, Expression value) {
    Derivation derivation = value.type().equals(SqlType.UNKNOWN) ? derivations.get(term) : null;
    return derivation == null || derivation.collation() == null
        ? value
        : withCollation(context.resolveUnknown(value), derivation.collation());
  }

  private @Nullable Collation resolveName(String name) {
    Collation collation = Collation.resolveName(name);
    return isLegacy() ? defaultCollation.normalize(collation) : collation;
  }

  /** Returns {@code value} itself unless it is text of another collation. It keeps its domain. */
  Expression withCollation(Expression value, @Nullable Collation collation) {
    SqlType type = value.type().withCollation(collation);
    return type.equals(value.type())
        ? value
        : new DomainValues(context).copyDomain(context.coerce(value, type), value);
  }
}
