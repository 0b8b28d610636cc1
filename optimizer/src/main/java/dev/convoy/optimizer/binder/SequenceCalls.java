package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.StoredTexts;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectKeys;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.NodeActions;
import dev.convoy.types.function.SequenceCheck;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;
import java.util.Optional;

/**
 * Binds the arguments of nextval, currval and setval. A call passes the name of its sequence, which
 * the session resolves once for each statement.
 */
record SequenceCalls(BindingContext context) {
  static boolean isSequenceCall(Term.FunctionCall call) {
    int argumentCount = call.arguments().size();
    return !call.hasUserSchema()
        && switch (call.name()) {
          case "nextval", "currval" -> argumentCount == 1;
          case "setval" -> argumentCount == 2 || argumentCount == 3;
          default -> false;
        };
  }

  /** Returns whether {@code call} has a literal name, which makes it the built-in function. */
  static boolean namesSequence(Term.FunctionCall call) {
    return isSequenceCall(call) && findLiteral(call.arguments().getFirst()).isPresent();
  }

  List<Expression> bindArguments(ExpressionBinder expressions, Term.FunctionCall call) {
    List<Term> arguments = call.arguments();
    context.hasSequenceCall = true;
    Expression name =
        findLiteral(arguments.getFirst())
            .<Expression>map(text -> new Constant(SqlType.TEXT, formatName(resolveName(text))))
            .orElseGet(() -> convertToName(expressions.bindTerm(arguments.getFirst())));
    List<Expression> values =
        ImmutableLists.concatenate(
            List.of(name), expressions.bindTerms(arguments.subList(1, arguments.size())));
    if (findLiteral(arguments.getFirst()).isEmpty()) {
      new BuiltInOverloads(context).rejectOverloads(call, values);
    }
    return values;
  }

  /** Returns the checks that {@code call}, of any built-in function, needs. */
  SequenceCheck selectCheck(Term.FunctionCall call) {
    ViewDescriptor view = context.enclosingView;
    if (view != null && context.catalog.findSequence(view.schema(), view.name()).isPresent()) {
      return SequenceCheck.NONE;
    }
    return context.sequenceCheck == SequenceCheck.SCHEMA_AND_SEQUENCE
            && !context.isSystemBody
            && context.textNormalizer.isStoredText()
            && isSequenceCall(call)
            && findLiteral(call.arguments().getFirst()).isPresent()
        ? SequenceCheck.SEQUENCE
        : context.sequenceCheck;
  }

  /** Returns the {@code arguments} of convoy_sequence, with the checks that the call needs. */
  List<Expression> addCheck(List<Expression> arguments) {
    if (!(arguments.get(1) instanceof Constant(_, String name))
        || name.equals("nextval")
        || name.equals("setval")) {
      context.sequenceChangeCount++;
    }
    String sessionKey = String.valueOf(((Constant) arguments.getFirst()).value());
    return ImmutableLists.concatenate(
        List.of(
            new Constant(SqlType.TEXT, NodeActions.appendCheck(sessionKey, context.sequenceCheck))),
        arguments.subList(1, arguments.size()));
  }

  private Expression convertToName(Expression value) {
    boolean hasSessionPath = context.functions.equals(context.sessionFunctions);
    Expression sequence =
        TypeCoercion.isString(value.type()) && hasSessionPath
            ? value
            : context.coerce(value, SqlType.of(TypeKind.REGCLASS));
    // The session resolves the resulting name.
    return context.bindWithSessionPath(
        () -> context.coerce(sequence, SqlType.TEXT, CoercionContext.EXPLICIT));
  }

  /** Returns the default {@code sql} with the spelling of {@link SequenceReferences}. */
  String normalizeDefault(String sql) {
    return SqlParser.replaceCalls(
        qualifyArguments(sql),
        "nextval",
        callSql ->
            SqlParser.parseExpression(callSql) instanceof Term.FunctionCall call
                    && isSequenceCall(call)
                ? findLiteral(call.arguments().getFirst())
                    .map(this::formatSharedCall)
                    .orElse(callSql)
                : callSql);
  }

  /** Makes the calls of currval and setval in {@code sql} independent of the search path. */
  private String qualifyArguments(String sql) {
    return StoredTexts.replaceFirstArguments(
        sql,
        call ->
            !call.name().equals("nextval") && isSequenceCall(call)
                ? findLiteral(call.arguments().getFirst())
                    .map(
                        text ->
                            SequenceReferences.formatLiteral(formatName(resolveName(text)))
                                + "::regclass")
                : Optional.empty());
  }

  private String formatSharedCall(String text) {
    QualifiedName name = resolveName(text);
    if (context
        .catalog
        .findSequence(name.getSchema(), name.name())
        .filter(sequence -> sequence.identity() != IdentityKind.NONE)
        .isPresent()) {
      throw SqlException.createUnsupported(
          "a default that uses the sequence of an identity column");
    }
    return SequenceReferences.formatCall(formatName(name));
  }

  static Optional<String> findLiteral(Term term) {
    return switch (term) {
      case Term.StringLiteral literal when !literal.value().matches("\\d+") ->
          Optional.of(literal.value());
      case Term.TypeCast(Term.StringLiteral literal, TypeName type)
          when type.equals(new TypeName("regclass")) ->
          findLiteral(literal);
      default -> Optional.empty();
    };
  }

  private String formatName(QualifiedName name) {
    return ObjectKeys.formatName(context.catalog.resolveSchema(name.getSchema()), name.name());
  }

  private QualifiedName resolveName(String text) {
    QualifiedName written = QualifiedName.parse(text);
    if (context.newSequenceNames.contains(written)) {
      return written;
    }
    QualifiedName name =
        context
            .resolveName(written)
            .orElseThrow(() -> BindingContext.createUndefinedRelation(written));
    if (context.catalog.findSequence(name.getSchema(), name.name()).isEmpty()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is not a sequence");
    }
    if (!context.textNormalizer.isStoredText()) {
      context.readListener.handleSchemaUse(name.getSchema());
    }
    if (context.viewDependencies != null) {
      context.viewDependencies.addLiteral(name);
    }
    return name;
  }

  /**
   * In a condition, the session's value comes from a subquery, so that the shards can test their
   * own rows.
   */
  static String selectFunction(String name, Clause clause) {
    return (name.equals("currval") || name.equals("lastval"))
            && (clause == Clause.WHERE || clause == Clause.JOIN_CONDITION)
        ? "convoy_select_" + name
        : name;
  }
}
