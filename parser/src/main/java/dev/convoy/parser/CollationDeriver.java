package dev.convoy.parser;

import static dev.convoy.parser.DerivedCollation.C;
import static dev.convoy.parser.DerivedCollation.COMPUTED;
import static dev.convoy.parser.DerivedCollation.DEFAULT;
import static dev.convoy.parser.DerivedCollation.NONE;
import static dev.convoy.parser.DerivedCollation.mergeAll;

import dev.convoy.parser.RelationCollations.Column;
import dev.convoy.parser.grammar.PostgresParser.ArrayContext;
import dev.convoy.parser.grammar.PostgresParser.CallContext;
import dev.convoy.parser.grammar.PostgresParser.CaseWhenContext;
import dev.convoy.parser.grammar.PostgresParser.CastCallContext;
import dev.convoy.parser.grammar.PostgresParser.CastContext;
import dev.convoy.parser.grammar.PostgresParser.CollateContext;
import dev.convoy.parser.grammar.PostgresParser.CommonTableContext;
import dev.convoy.parser.grammar.PostgresParser.CreateFunctionContext;
import dev.convoy.parser.grammar.PostgresParser.ExpressionContext;
import dev.convoy.parser.grammar.PostgresParser.ExpressionsContext;
import dev.convoy.parser.grammar.PostgresParser.FunctionCallContext;
import dev.convoy.parser.grammar.PostgresParser.InfixOperationContext;
import dev.convoy.parser.grammar.PostgresParser.JoinContext;
import dev.convoy.parser.grammar.PostgresParser.KeywordFunctionContext;
import dev.convoy.parser.grammar.PostgresParser.LiteralContext;
import dev.convoy.parser.grammar.PostgresParser.NameContext;
import dev.convoy.parser.grammar.PostgresParser.NamedArgumentsContext;
import dev.convoy.parser.grammar.PostgresParser.ParameterContext;
import dev.convoy.parser.grammar.PostgresParser.ParenthesizedContext;
import dev.convoy.parser.grammar.PostgresParser.PrimaryContext;
import dev.convoy.parser.grammar.PostgresParser.PrimaryValueContext;
import dev.convoy.parser.grammar.PostgresParser.QualifiedNameContext;
import dev.convoy.parser.grammar.PostgresParser.QueryContext;
import dev.convoy.parser.grammar.PostgresParser.QueryPrimaryContext;
import dev.convoy.parser.grammar.PostgresParser.ScalarSubqueryContext;
import dev.convoy.parser.grammar.PostgresParser.SelectContext;
import dev.convoy.parser.grammar.PostgresParser.SelectItemContext;
import dev.convoy.parser.grammar.PostgresParser.StringContext;
import dev.convoy.parser.grammar.PostgresParser.SubqueryContext;
import dev.convoy.parser.grammar.PostgresParser.SubscriptContext;
import dev.convoy.parser.grammar.PostgresParser.SubstringContext;
import dev.convoy.parser.grammar.PostgresParser.TablePrimaryContext;
import dev.convoy.parser.grammar.PostgresParser.TrimContext;
import dev.convoy.parser.grammar.PostgresParser.TypeNameContext;
import dev.convoy.parser.grammar.PostgresParser.TypedLiteralContext;
import dev.convoy.parser.grammar.PostgresParser.ValueContext;
import dev.convoy.parser.grammar.PostgresParser.ValueExpressionContext;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.FunctionRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Derives the collations in a parse tree by the rules of PostgreSQL. The binder cannot, because it
 * does not distinguish the default collation from C.
 */
final class CollationDeriver {
  /** Built-in functions that are not collatable, although the registry has no fixed result type. */
  private static final Pattern UNCOLLATABLE_FUNCTION =
      Pattern.compile(
          "(\\w*to_)?json(?!\\w*_(text|typeof|pretty|keys)$)\\w*|count|cardinality|grouping"
              + "|num_(non)?nulls|array_(length|lower|upper|ndims|positions?)");

  private static final Set<String> ARGUMENT_TYPE_FUNCTIONS =
      Set.of("coalesce", "nullif", "greatest", "least", "min", "max");

  private final SourceDefinitions definitions;
  private final RelationCollations outerNames;
  private final Map<CommonTableContext, RelationCollations> commonTables = new HashMap<>();
  private final Map<TablePrimaryContext, RelationCollations> fromItems = new HashMap<>();

  CollationDeriver(SourceDefinitions definitions) {
    this(definitions, RelationCollations.createUniform(NONE));
  }

  /** {@code outerNames} are the parameters of a function, or the columns of a check or policy. */
  CollationDeriver(SourceDefinitions definitions, RelationCollations outerNames) {
    this.definitions = definitions;
    this.outerNames = outerNames;
  }

  DerivedCollation deriveCollation(ParserRuleContext node) {
    return switch (node) {
      case ValueContext _, PrimaryValueContext _, SubstringContext _, TrimContext _ ->
          mergeOperands(listOperands(node));
      case ParenthesizedContext parentheses ->
          parentheses.label() != null
              ? deriveField(parentheses)
              : parentheses.expressions().expression().size() == 1
                  ? mergeOperands(listOperands(node))
                  : NONE;
      case LiteralContext literal when literal.PARAMETER() != null ->
          outerNames.getCollation(
              Math.max(Lexemes.parseInteger(literal.getText().substring(1)) - 1, 0));
      case LiteralContext literal -> literal.string() != null ? COMPUTED : NONE;
      case TypedLiteralContext literal ->
          literal.literalType().qualifiedName() != null
              ? definitions.getTypeCollation(literal.literalType().qualifiedName())
              : literal.literalType().multiWordType().VARYING() != null ? DEFAULT : NONE;
      case CastContext cast -> deriveCast(cast.valueExpression(), cast.typeName());
      case CastCallContext cast -> deriveCast(cast.expression(), cast.typeName());
      case CollateContext collate -> SourceDefinitions.resolveCollation(collate.qualifiedName());
      case SubscriptContext subscript -> deriveCollation(subscript.valueExpression());
      case InfixOperationContext operation ->
          switch (TermBuilder.getSymbol(operation.otherOperator())) {
            case "||" -> mergeOperands(operation.valueExpression());
            case "->>", "#>>" -> COMPUTED.mergeWith(deriveCollation(operation.valueExpression(1)));
            default -> NONE;
          };
      case CaseWhenContext choice ->
          mergeOperands(choice.results)
              .mergeWith(choice.otherwise == null ? NONE : deriveCollation(choice.otherwise));
      case ArrayContext array ->
          array.subquery() != null
              ? deriveCollation(array.subquery())
              : mergeOperands(listOperands(array));
      case ScalarSubqueryContext scalar -> deriveCollation(scalar.subquery());
      case SubqueryContext subquery -> deriveColumns(subquery.query()).getCollation(0);
      case KeywordFunctionContext keyword ->
          Lexemes.getName(keyword).matches(".*(date|time).*") ? NONE : C;
      case CallContext call when call.orderBy() != null ->
          mergeAll(
              call.orderBy().sortItem().stream().map(item -> deriveCollation(item.expression())));
      case CallContext call -> deriveCall(call.functionCall());
      case NameContext name -> resolveName(name, QueryScopes.getParts(name));
      default -> NONE;
    };
  }

  DerivedCollation mergeOperands(List<? extends ParserRuleContext> operands) {
    return mergeAll(operands.stream().map(this::deriveCollation));
  }

  /** Returns the operands or arguments of {@code node}, in the order of the text. */
  static List<ParserRuleContext> listOperands(ParserRuleContext node) {
    return node.getRuleContexts(ParserRuleContext.class).stream()
        .flatMap(
            child ->
                switch (child) {
                  case ExpressionContext _,
                      ValueExpressionContext _,
                      PrimaryContext _,
                      SubqueryContext _ ->
                      Stream.of(child);
                  case ExpressionsContext _, NamedArgumentsContext _ ->
                      listOperands(child).stream();
                  default -> Stream.<ParserRuleContext>of();
                })
        .toList();
  }

  /** A string constant has the collation of its type, and a domain with C overrides its input. */
  private DerivedCollation deriveCast(ParserRuleContext operand, TypeNameContext type) {
    DerivedCollation typeCollation = definitions.getValueCollation(type);
    boolean isConstant =
        operand.getStart().equals(operand.getStop())
            && !QueryScopes.findNodes(operand, StringContext.class).isEmpty();
    return isConstant
            || (typeCollation.canBeC() && !Lexemes.getTypeName(type).name().equals("name"))
        ? typeCollation
        : typeCollation.applyToResult(deriveCollation(operand));
  }

  private DerivedCollation deriveField(ParenthesizedContext selection) {
    ParserRuleContext row = selection.expressions();
    while (row.getChildCount() == 1
        && !(row instanceof NameContext)
        && row.getChild(0) instanceof ParserRuleContext child) {
      row = child;
    }
    String field = Lexemes.getName(selection.label());
    return switch (row) {
      case NameContext name ->
          resolveName(
              name,
              List.of(
                  QueryScopes.getParts(name).reversed().get(name.STAR() == null ? 0 : 1), field));
      case FunctionCallContext call -> {
        RelationCollations result = deriveResultColumns(call);
        yield result.findCollations(field).findFirst().orElse(result.remainder());
      }
      default -> DerivedCollation.UNKNOWN;
    };
  }

  private DerivedCollation deriveCall(FunctionCallContext call) {
    String name = Lexemes.getTokenName(call.functionName().getStop());
    DerivedCollation input = mergeOperands(listOperands(call));
    List<CreateFunctionContext> overloads = definitions.findFunctions(call);
    List<SqlType> builtInTypes = FunctionRegistry.listFixedResultTypes(name);
    if (!overloads.isEmpty()
        && (call.functionName().label() != null || !FunctionRegistry.containsFunction(name))) {
      return SourceDefinitions.selectCollation(
              overloads.stream().map(function -> listResultColumns(function, name).getCollation(0)))
          .applyToResult(input)
          .toDefaultIfComputed();
    }
    if (ARGUMENT_TYPE_FUNCTIONS.contains(name)) {
      return input;
    }
    if (builtInTypes.isEmpty()
        ? UNCOLLATABLE_FUNCTION.matcher(name).matches()
        : builtInTypes.stream().noneMatch(SqlType::isCollatable)) {
      return NONE;
    }
    boolean returnsName =
        builtInTypes.stream().anyMatch(type -> type.getScalarType().kind() == TypeKind.NAME);
    return (returnsName ? C : COMPUTED).applyToResult(input);
  }

  private RelationCollations listResultColumns(CreateFunctionContext function, String name) {
    List<ParameterContext> outputs =
        function.columns != null
            ? function.columns.parameter()
            : function.parameters.parameter().stream()
                .filter(parameter -> parameter.OUT() != null || parameter.INOUT() != null)
                .toList();
    if (!outputs.isEmpty() || function.typeName() == null) {
      return listParameters(outputs, definitions::getTypeCollation);
    }
    return Optional.ofNullable(function.typeName().baseType().qualifiedName())
        .flatMap(definitions::findRelation)
        .orElseGet(() -> createRelation(name, definitions.getTypeCollation(function.typeName())));
  }

  static RelationCollations listParameters(
      List<ParameterContext> parameters, Function<TypeNameContext, DerivedCollation> deriver) {
    return new RelationCollations(
        parameters.stream()
            .map(
                parameter ->
                    new Column(
                        Objects.requireNonNullElse(Lexemes.findName(parameter.identifier()), ""),
                        deriver.apply(parameter.typeName())))
            .toList(),
        NONE);
  }

  static RelationCollations createRelation(String columnName, DerivedCollation collation) {
    return new RelationCollations(List.of(new Column(columnName, collation.toImplicit())), NONE);
  }

  /** The columns of a row have the collations of their types, and a scalar that of the call. */
  private RelationCollations deriveResultColumns(FunctionCallContext call) {
    String name = Lexemes.getTokenName(call.functionName().getStop());
    Optional<RelationCollations> declared =
        SourceDefinitions.selectRelation(
            definitions.findFunctions(call).stream()
                .map(function -> listResultColumns(function, name))
                .distinct()
                .toList());
    if (declared.isPresent() && declared.get().columns().size() != 1) {
      return declared.get();
    }
    if (name.equals("unnest") && listOperands(call).size() > 1) {
      return listValues(listOperands(call));
    }
    String columnName = declared.map(result -> result.columns().getFirst().name()).orElse(name);
    if (columnName.equals(name) && call.getParent() instanceof TablePrimaryContext item) {
      columnName = QueryScopes.getQualifier(item);
    }
    // A built-in function such as json_each has further columns.
    return new RelationCollations(
        createRelation(columnName, deriveCall(call)).columns(),
        declared.isPresent() ? NONE : DEFAULT);
  }

  private DerivedCollation resolveName(NameContext name, List<String> parts) {
    String column = parts.getLast();
    String qualifier = parts.size() > 1 ? parts.get(parts.size() - 2) : null;
    List<DerivedCollation> remainders = new ArrayList<>();
    for (List<TablePrimaryContext> level : QueryScopes.listVisibleItems(name)) {
      List<RelationCollations> relations = deriveItems(level, qualifier);
      List<DerivedCollation> matches =
          relations.stream().flatMap(relation -> relation.findCollations(column)).toList();
      if (!matches.isEmpty()) {
        // JOIN USING merges several columns.
        return mergeAll(matches.stream());
      }
      relations.forEach(relation -> remainders.add(relation.remainder()));
      if (qualifier != null && !relations.isEmpty()) {
        return SourceDefinitions.selectCollation(remainders.stream());
      }
    }
    remainders.add(outerNames.remainder());
    return outerNames
        .findCollations(column)
        .findFirst()
        .orElseGet(() -> SourceDefinitions.selectCollation(remainders.stream()));
  }

  private List<RelationCollations> deriveItems(
      List<TablePrimaryContext> items, @Nullable String qualifier) {
    List<RelationCollations> relations = new ArrayList<>();
    for (TablePrimaryContext item : items) {
      List<TablePrimaryContext> joins = QueryScopes.listAliasedJoins(item);
      if (qualifier != null && QueryScopes.getQualifier(item).equals(qualifier)) {
        relations.add(deriveItem(item));
      } else if (qualifier == null
          || joins.stream().map(QueryScopes::getQualifier).anyMatch(qualifier::equals)) {
        boolean isRenamed = joins.stream().anyMatch(join -> join.alias().identifierList() != null);
        relations.add(
            isRenamed
                ? RelationCollations.createUnordered(List.of(deriveItem(item)))
                : deriveItem(item));
      }
    }
    return relations;
  }

  private RelationCollations deriveItem(TablePrimaryContext item) {
    RelationCollations relation = fromItems.get(item);
    if (relation == null) {
      relation =
          item.subquery() != null
              ? deriveColumns(item.subquery().query())
              : item.recordColumns() != null
                  ? RelationCollations.concatenateAll(
                      item.recordColumns().typeName().stream()
                          .map(type -> createRelation("", definitions.getTypeCollation(type)))
                          .toList())
                  : item.functionCall() != null
                      ? deriveResultColumns(item.functionCall())
                      : deriveTable(item.qualifiedName());
      relation =
          relation.renameColumns(
              item.recordColumns() != null
                  ? item.recordColumns().identifier().stream().map(Lexemes::getName).toList()
                  : Lexemes.getNames(item.alias() == null ? null : item.alias().identifierList()));
      fromItems.put(item, relation);
    }
    return relation;
  }

  private RelationCollations deriveTable(QualifiedNameContext name) {
    return RelationReferences.findCommonTable(name)
        .map(this::deriveCommonTable)
        .orElseGet(() -> definitions.getRelation(name));
  }

  /** PostgreSQL requires that the first term of a recursive query has the final collations. */
  private RelationCollations deriveCommonTable(CommonTableContext table) {
    RelationCollations relation = commonTables.get(table);
    if (relation == null) {
      // Ends the derivation of an invalid query whose first term reads the query itself.
      commonTables.put(table, RelationCollations.createUniform(DerivedCollation.UNKNOWN));
      QueryContext query = table.subquery().query();
      boolean isRecursive =
          RelationReferences.listNames(query).stream()
              .anyMatch(
                  name -> RelationReferences.findCommonTable(name).equals(Optional.of(table)));
      relation =
          (isRecursive
                  ? deriveTerm(listTerms(query).getFirst()).toDefaultIfComputed()
                  : deriveColumns(query))
              .renameColumns(Lexemes.getNames(table.identifierList()));
      commonTables.put(table, relation);
    }
    return relation;
  }

  RelationCollations deriveColumns(QueryContext query) {
    return listTerms(query).stream()
        .map(this::deriveTerm)
        .reduce(RelationCollations::mergeWith)
        .orElseThrow();
  }

  private static List<QueryPrimaryContext> listTerms(QueryContext query) {
    return query.orderedQuery().unionChain().intersectChain().stream()
        .flatMap(chain -> chain.queryPrimary().stream())
        .toList();
  }

  private RelationCollations deriveTerm(QueryPrimaryContext term) {
    if (term.select() != null) {
      return RelationCollations.concatenateAll(
          QueryScopes.listSelectItems(term.select()).stream()
              .map(item -> deriveSelectItem(term.select(), item))
              .toList());
    }
    if (term.VALUES() == null) {
      return term.subquery() != null
          ? deriveColumns(term.subquery().query())
          : deriveTable(term.qualifiedName());
    }
    // A LITERAL_LIST token has only constants.
    return term.valuesRow().stream()
        .map(row -> listValues(listOperands(row)))
        .reduce(RelationCollations::mergeWith)
        .filter(rows -> term.LITERAL_LIST() == null)
        .orElse(RelationCollations.createUniform(DEFAULT));
  }

  private RelationCollations listValues(List<ParserRuleContext> values) {
    List<Column> columns = new ArrayList<>();
    for (ParserRuleContext value : values) {
      columns.add(new Column("column" + (columns.size() + 1), deriveCollation(value).toImplicit()));
    }
    return new RelationCollations(columns, NONE);
  }

  private RelationCollations deriveSelectItem(SelectContext select, SelectItemContext item) {
    if (item.expression() == null) {
      List<RelationCollations> relations = deriveItems(QueryScopes.listItems(select), null);
      boolean mergesColumns =
          QueryScopes.findNodes(select, JoinContext.class).stream()
              .anyMatch(join -> join.USING() != null || join.NATURAL() != null);
      return mergesColumns
          ? RelationCollations.createUnordered(relations)
          : RelationCollations.concatenateAll(relations);
    }
    Optional<List<String>> nameParts =
        QueryScopes.findNodes(item, NameContext.class).stream()
            .filter(name -> item.equals(QueryScopes.findNamedItem(name)))
            .map(QueryScopes::getParts)
            .findFirst();
    if (nameParts.isPresent() && nameParts.get().getLast().isEmpty()) {
      return RelationCollations.concatenateAll(
          deriveItems(QueryScopes.listItems(select), nameParts.get().reversed().get(1)));
    }
    // Without an alias or a column, the item is named after its first token, as a call is.
    return createRelation(
        item.getChildCount() > 1
            ? Lexemes.getTokenName(item.getStop())
            : nameParts.map(List::getLast).orElseGet(() -> Lexemes.getName(item)),
        deriveCollation(item.expression()));
  }
}
