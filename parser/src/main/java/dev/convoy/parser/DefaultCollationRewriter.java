package dev.convoy.parser;

import static dev.convoy.parser.DerivedCollation.C;
import static dev.convoy.parser.DerivedCollation.COMPUTED;
import static dev.convoy.parser.DerivedCollation.DEFAULT;
import static dev.convoy.parser.DerivedCollation.NONE;
import static dev.convoy.parser.DerivedCollation.PARAMETER;
import static dev.convoy.parser.DerivedCollation.UNKNOWN;

import dev.convoy.parser.grammar.PostgresParser.AlterDomainContext;
import dev.convoy.parser.grammar.PostgresParser.AlterTableContext;
import dev.convoy.parser.grammar.PostgresParser.CallContext;
import dev.convoy.parser.grammar.PostgresParser.CollateContext;
import dev.convoy.parser.grammar.PostgresParser.CreateDomainContext;
import dev.convoy.parser.grammar.PostgresParser.CreateFunctionContext;
import dev.convoy.parser.grammar.PostgresParser.CreateIndexContext;
import dev.convoy.parser.grammar.PostgresParser.CreatePolicyContext;
import dev.convoy.parser.grammar.PostgresParser.FunctionCallContext;
import dev.convoy.parser.grammar.PostgresParser.FunctionOptionContext;
import dev.convoy.parser.grammar.PostgresParser.InfixOperationContext;
import dev.convoy.parser.grammar.PostgresParser.LikeContext;
import dev.convoy.parser.grammar.PostgresParser.NamedArgumentsContext;
import dev.convoy.parser.grammar.PostgresParser.OtherOperatorContext;
import dev.convoy.parser.grammar.PostgresParser.ParameterContext;
import dev.convoy.parser.grammar.PostgresParser.QuantifiedContext;
import dev.convoy.parser.grammar.PostgresParser.StringContext;
import dev.convoy.parser.grammar.PostgresParser.SubqueryContext;
import dev.convoy.parser.grammar.PostgresParser.SubstringContext;
import dev.convoy.types.Collation;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the definitions of a database whose default collation is C.utf8 so that they keep their
 * meaning under the default C. Each operation whose result differs between the two gets a COLLATE
 * clause with the collation that PostgreSQL derives for its input. An input whose collation is
 * unknown, or is that of a quoted body's arguments, gets no clause, so the cluster derives it.
 */
public final class DefaultCollationRewriter {
  private static final Pattern SENSITIVE_OPERATOR = Pattern.compile("!?~(~?\\*)?");
  private static final Pattern SENSITIVE_FUNCTION =
      Pattern.compile("upper|lower|initcap|regexp_\\w+");
  private static final Pattern TEXT_FUNCTION =
      Pattern.compile("upper|lower|initcap|substring|regexp_(replace|substr|split_to_table)");
  private static final Pattern TEXT_ARRAY_FUNCTION =
      Pattern.compile("regexp_(match|matches|split_to_array)");
  private static final String C_NAME = "\"C\"";
  private static final String UNICODE_NAME = '"' + Collation.C_UTF8.getSqlName() + '"';

  private record Edit(Interval range, String text) {}

  private final SourceDefinitions definitions;
  private final Map<CreateFunctionContext, Boolean> dependencesOnArguments = new HashMap<>();

  public DefaultCollationRewriter(SourceDefinitions definitions) {
    this.definitions = definitions;
  }

  /**
   * {@code sql} is one statement or expression. It stays as it is if its syntax is not supported.
   * Raises an error if it names a collation that is not supported.
   */
  public String rewriteDefinition(String sql) {
    return tryParse(sql).map(tree -> rewriteTree(sql, tree, listOuterNames(tree))).orElse(sql);
  }

  private static Optional<ParserRuleContext> tryParse(String sql) {
    try {
      return Optional.of(NameQualifier.parseTree(sql));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private RelationCollations listOuterNames(ParserRuleContext tree) {
    return switch (tree.getChild(0)) {
      case AlterTableContext table -> definitions.getRelation(table.qualifiedName());
      case CreateIndexContext index -> definitions.getRelation(index.qualifiedName());
      case CreatePolicyContext policy -> definitions.getRelation(policy.qualifiedName());
      case CreateDomainContext domain ->
          RelationCollations.createUniform(definitions.getTypeCollation(domain.typeName()));
      case AlterDomainContext domain ->
          RelationCollations.createUniform(definitions.getBaseCollation(domain.qualifiedName()));
      case CreateFunctionContext function ->
          CollationDeriver.listParameters(listInputs(function), definitions::getValueCollation);
      default -> RelationCollations.createUniform(NONE);
    };
  }

  private static List<ParameterContext> listInputs(CreateFunctionContext function) {
    return function.parameters.parameter().stream()
        .filter(parameter -> parameter.OUT() == null)
        .toList();
  }

  private String rewriteTree(String sql, ParserRuleContext tree, RelationCollations outerNames) {
    CollationDeriver deriver = new CollationDeriver(definitions, outerNames);
    List<Edit> edits = new ArrayList<>();
    // The sort is stable, so a nested operand that ends with its parent is closed first.
    for (ParserRuleContext node : BoundedParser.listNodes(tree).reversed()) {
      if (isSensitive(node, deriver)) {
        addClauses(node, deriver, edits);
      } else if (node instanceof FunctionCallContext call) {
        addArgumentClauses(call, deriver, edits);
      } else if (node instanceof CollateContext collate
          && Lexemes.getQualifiedName(collate.qualifiedName()).name().equals("default")) {
        edits.add(new Edit(SqlParser.getRange(collate.qualifiedName()), UNICODE_NAME));
      } else if (node instanceof CreateFunctionContext function) {
        StringContext body = findQuotedBody(function);
        if (body != null) {
          edits.add(
              new Edit(
                  SqlParser.getRange(body),
                  quoteBody(body, rewriteBody(function, body, PARAMETER))));
        }
      }
    }
    edits.sort(Comparator.comparingInt(edit -> edit.range().a));
    return SqlParser.replaceRanges(sql, edits, Edit::range, Edit::text);
  }

  private static boolean isSensitive(ParserRuleContext node, CollationDeriver deriver) {
    return switch (node) {
      case LikeContext like -> like.LIKE() == null;
      case QuantifiedContext test -> test.ILIKE() != null || isSensitive(test.otherOperator());
      case InfixOperationContext operation -> isSensitive(operation.otherOperator());
      case SubstringContext call ->
          call.SUBSTRING() != null && call.length == null && hasPattern(call, deriver);
      case FunctionCallContext call -> {
        String schema = Lexemes.findName(call.functionName().identifier());
        String name = Lexemes.getTokenName(call.functionName().getStop());
        yield (schema == null || SchemaQualifiers.BUILT_IN_SCHEMAS.contains(schema))
            && (SENSITIVE_FUNCTION.matcher(name).matches()
                || (name.equals("substring") && hasPattern(call, deriver)));
      }
      default -> false;
    };
  }

  private static boolean isSensitive(@Nullable OtherOperatorContext operator) {
    return operator != null
        && SENSITIVE_OPERATOR.matcher(TermBuilder.getSymbol(operator)).matches();
  }

  private static boolean hasPattern(ParserRuleContext substring, CollationDeriver deriver) {
    List<ParserRuleContext> arguments = CollationDeriver.listOperands(substring);
    return arguments.size() == 2 && deriver.deriveCollation(arguments.getLast()) != NONE;
  }

  /** C.utf8 on one operand applies to the operation, whereas C must be on each that has C.utf8. */
  private void addClauses(ParserRuleContext operation, CollationDeriver deriver, List<Edit> edits) {
    List<ParserRuleContext> operands = CollationDeriver.listOperands(operation);
    DerivedCollation input = deriver.mergeOperands(operands);
    if (!needsClause(input)) {
      return;
    }
    if (input.canBeC()) {
      operands.stream()
          .filter(operand -> !(operand instanceof SubqueryContext))
          .filter(operand -> deriver.deriveCollation(operand) != NONE)
          .forEach(operand -> addClause(operand, C_NAME, edits));
    } else if (deriver.deriveCollation(operands.getFirst()) != NONE) {
      // A first operand that is not text selects a user's overload, or is NULL.
      addClause(operands.getFirst(), UNICODE_NAME, edits);
      if (input == COMPUTED) {
        resetResultCollation(operation, edits);
      }
    }
  }

  private static boolean needsClause(DerivedCollation input) {
    return input != NONE && input != PARAMETER && input != UNKNOWN;
  }

  /**
   * C.utf8 overrides C in the cluster, whereas PostgreSQL's default yields to it, so an added
   * clause must not reach the result. The cast keeps COLLATE "C" from overriding the adjacent
   * operands.
   */
  private void resetResultCollation(ParserRuleContext operation, List<Edit> edits) {
    String name =
        switch (operation) {
          case SubstringContext _ -> "substring";
          case FunctionCallContext call
              when call.getParent() instanceof CallContext
                  && definitions.findFunctions(call).isEmpty() ->
              Lexemes.getTokenName(call.functionName().getStop());
          default -> "";
        };
    boolean returnsArray = TEXT_ARRAY_FUNCTION.matcher(name).matches();
    if (returnsArray || TEXT_FUNCTION.matcher(name).matches()) {
      String type = returnsArray ? "text[]" : "text";
      encloseNode(operation, "(CAST(", " COLLATE " + C_NAME + " AS " + type + "))", edits);
    }
  }

  private static void addClause(ParserRuleContext operand, String quotedName, List<Edit> edits) {
    encloseNode(operand, "((", ") COLLATE " + quotedName + ")", edits);
  }

  /** Encloses {@code node} together with the text of the earlier {@code edits} at its bounds. */
  private static void encloseNode(
      ParserRuleContext node, String prefix, String suffix, List<Edit> edits) {
    Interval range = SqlParser.getRange(node);
    edits.addFirst(new Edit(Interval.of(range.a, range.a - 1), prefix));
    edits.add(new Edit(Interval.of(range.b + 1, range.b), suffix));
  }

  /**
   * A parameter of a quoted body has the collation of the call in PostgreSQL, and that of its own
   * argument in the cluster.
   */
  private void addArgumentClauses(
      FunctionCallContext call, CollationDeriver deriver, List<Edit> edits) {
    List<CreateFunctionContext> overloads = definitions.findFunctions(call);
    if (overloads.stream().noneMatch(this::dependsOnArguments)) {
      return;
    }
    List<ParserRuleContext> arguments = CollationDeriver.listOperands(call);
    DerivedCollation input = deriver.mergeOperands(arguments);
    for (int index = 0; needsClause(input) && index < arguments.size(); index++) {
      ParserRuleContext argument = arguments.get(index);
      List<ParameterContext> parameters = findParameters(overloads, argument, index);
      if (deriver.deriveCollation(argument) != NONE
          && !parameters.isEmpty()
          && parameters.stream().allMatch(parameter -> acceptsClause(parameter, argument))) {
        addClause(argument, input.canBeC() ? C_NAME : UNICODE_NAME, edits);
      }
    }
  }

  /** Returns the parameters of {@code overloads} that may receive the argument at {@code index}. */
  private static List<ParameterContext> findParameters(
      List<CreateFunctionContext> overloads, ParserRuleContext argument, int index) {
    return overloads.stream()
        .map(DefaultCollationRewriter::listInputs)
        .flatMap(
            inputs ->
                argument.getParent() instanceof NamedArgumentsContext named
                    ? inputs.stream()
                        .filter(
                            input ->
                                Lexemes.getName(
                                        named.identifier(
                                            CollationDeriver.listOperands(named).indexOf(argument)))
                                    .equals(Lexemes.findName(input.identifier())))
                    : inputs.stream().skip(index).limit(1))
        .toList();
  }

  /**
   * A clause makes a string constant text, which the parameter of an array type does not accept.
   */
  private boolean acceptsClause(ParameterContext parameter, ParserRuleContext argument) {
    return definitions.getTypeCollation(parameter.typeName()) != NONE
        && !(parameter.typeName().getText().endsWith("]") && argument.getText().endsWith("'"));
  }

  private boolean dependsOnArguments(CreateFunctionContext function) {
    StringContext body = findQuotedBody(function);
    // The first entry ends the recursion for a function that calls itself.
    if (dependencesOnArguments.putIfAbsent(function, false) == null && body != null) {
      boolean isDependent;
      try {
        isDependent = !rewriteBody(function, body, C).equals(rewriteBody(function, body, DEFAULT));
      } catch (SqlException _) {
        isDependent = true;
      }
      dependencesOnArguments.put(function, isDependent);
    }
    return dependencesOnArguments.getOrDefault(function, false);
  }

  static @Nullable StringContext findQuotedBody(CreateFunctionContext function) {
    return function.functionOption().stream()
        .filter(option -> option.AS() != null)
        .map(FunctionOptionContext::string)
        .findFirst()
        .orElse(null);
  }

  /**
   * Each collatable parameter has the collation of the call, whose arguments have {@code input}.
   */
  private String rewriteBody(
      CreateFunctionContext function, StringContext body, DerivedCollation input) {
    List<ParameterContext> inputs = listInputs(function);
    DerivedCollation callCollation =
        inputs.stream()
            .map(parameter -> definitions.getTypeCollation(parameter.typeName()))
            .reduce(input, DerivedCollation::mergeWith);
    RelationCollations parameters =
        CollationDeriver.listParameters(
            inputs, type -> definitions.getTypeCollation(type).applyToResult(callCollation));
    String sql = Lexemes.getString(body);
    return tryParse(sql).map(tree -> rewriteTree(sql, tree, parameters)).orElse(sql);
  }

  static String quoteBody(StringContext original, String sql) {
    if (original.DOLLAR_STRING() == null) {
      return "'" + sql.replace("'", "''") + "'";
    }
    String text = original.getText();
    String delimiter = text.substring(0, text.indexOf('$', 1) + 1);
    return delimiter + sql + delimiter;
  }
}
