package dev.convoy.server.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.convoy.optimizer.binder.StatementDescription;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.time.EvaluationContext;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A parsed statement, which is bound anew at each execution. */
public final class PreparedQuery {

  private final @Nullable ParsedStatement parsed;

  private final int parameterCount;
  private final boolean hasRepeatedParameter;
  private DeclaredParameters declaredParameters = new DeclaredParameters(List.of());
  private List<SqlType> parameterTypes;
  private Map<Integer, ColumnDescriptor> inferredDomains = Map.of();
  private @Nullable ResultColumns describedColumns;
  private @Nullable EvaluationContext definitionContext;
  private @Nullable Settings definitionSettings;
  private @Nullable ParsedStatement withDomainCasts;
  private @Nullable ParsedStatement withAbsoluteLiterals;

  /**
   * {@code parsed} is null for an empty query. A parameter type is UNKNOWN or missing if it is to
   * be inferred.
   */
  public PreparedQuery(@Nullable ParsedStatement parsed, List<SqlType> parameterTypes) {
    this.parsed = parsed;
    hasRepeatedParameter =
        parsed != null
            && new HashSet<>(parsed.parameterNumbers()).size() < parsed.parameterNumbers().size();
    this.parameterTypes = parameterTypes;

    parameterCount =
        Math.max(parameterTypes.size(), parsed == null ? 0 : parsed.getParameterCount());
  }

  public PreparedQuery(@Nullable ParsedStatement parsed, DeclaredParameters declaredParameters) {
    this(parsed, declaredParameters.listTypes());
    this.declaredParameters = declaredParameters;
  }

  /**
   * Returns the declaration of the parameter at {@code index} if it names a domain, or if that is
   * its inferred type.
   */
  public Optional<ColumnDescriptor> findDomainDeclaration(int index) {
    return declaredParameters
        .findDomainDeclaration(index)
        .or(() -> Optional.ofNullable(inferredDomains.get(index)));
  }

  public int getParameterCount() {
    return parameterCount;
  }

  public int getParameterOid(int index) {
    return PostgresTypes.getOid(getParameterType(index));
  }

  /** Returns whether a parameter without a type has several references, which must agree on one. */
  public boolean hasRepeatedUntypedParameter() {
    if (!hasRepeatedParameter) {
      return false;
    }
    Set<Integer> seenNumbers = new HashSet<>();
    return parsed != null
        && parsed.parameterNumbers().stream()
            .anyMatch(
                number ->
                    number > 0
                        && getParameterType(number - 1).kind() == TypeKind.UNKNOWN
                        && !seenNumbers.add(number));
  }

  /** Returns whether the statement is INSERT, UPDATE or DELETE. */
  public boolean isRowWrite() {
    return parsed != null && isRowWrite(parsed.statement());
  }

  static boolean changesOnlyRows(Statement statement) {
    return statement instanceof Statement.Merge || isRowWrite(statement);
  }

  static boolean isRowWrite(Statement statement) {
    return statement instanceof Statement.Insert
        || statement instanceof Statement.Update
        || statement instanceof Statement.Delete;
  }

  /** Returns whether PostgreSQL resolves the statement's names when it is prepared. */
  public boolean isAnalyzedAtParse() {
    return parsed != null
        && switch (parsed.statement()) {
          case Statement.Select _,
              Statement.Insert _,
              Statement.Update _,
              Statement.Delete _,
              Statement.Merge _,
              Statement.Explain _,
              Statement.DeclareCursor _ ->
              true;
          default -> false;
        };
  }

  /**
   * Returns whether the statement frees a session's objects. It may exceed their limits, because
   * drivers such as pgjdbc prepare even ROLLBACK under a name.
   */
  boolean isCleanup() {
    return parsed != null
        && switch (parsed.statement()) {
          case Statement.Commit _,
              Statement.Rollback _,
              Statement.RollbackToSavepoint _,
              Statement.ReleaseSavepoint _,
              Statement.Deallocate _,
              Statement.CloseCursor _,
              Statement.Discard _ ->
              true;
          default -> false;
        };
  }

  public @Nullable ParsedStatement getParsed() {
    return parsed;
  }

  /** Gives the statement's time literals their values in the present state of {@code session}. */
  public void setDefinitionContext(Session session) {
    definitionContext = session.getFormatContext();
    definitionSettings = session.getSettings();
    withAbsoluteLiterals = null;
  }

  /**
   * Returns the statement to bind in {@code session}. If it was prepared in another time zone,
   * {@code literalFixer} rewrites it for the context of its definition. As in PostgreSQL, a change
   * of the searched schemas defines it again.
   */
  ParsedStatement getStatementForZone(
      Session session,
      BiPredicate<Settings, Settings> hasEqualSearchPaths,
      Function<EvaluationContext, ParsedStatement> literalFixer) {
    Settings settings = session.getSettings();
    if (definitionContext == null || definitionSettings == null || !isAnalyzedAtParse()) {
      return requireNonNullElse(withDomainCasts, parsed);
    }
    boolean isSameZone = definitionContext.timeZone().equals(settings.getValue(Setting.TIME_ZONE));
    if (differsIn(Setting.SEARCH_PATH, definitionSettings, settings)
        || differsIn(Setting.ROLE, definitionSettings, settings)) {
      if (isSameZone || !hasEqualSearchPaths.test(definitionSettings, settings)) {
        setDefinitionContext(session);
        isSameZone = true;
      }
      definitionSettings = settings;
      // The rewritten text names the schemas that the role has found.
      withAbsoluteLiterals = null;
    }
    if (withAbsoluteLiterals == null && !isSameZone) {
      withAbsoluteLiterals = literalFixer.apply(definitionContext);
    }
    return requireNonNullElse(withAbsoluteLiterals, requireNonNullElse(withDomainCasts, parsed));
  }

  private static boolean differsIn(Setting setting, Settings first, Settings second) {
    return !first.getValue(setting).equals(second.getValue(setting));
  }

  /**
   * Returns the statement in which the parameters have their domains. {@code castAdder} receives
   * their declarations by index, once for each result of type inference.
   */
  ParsedStatement getStatementWithDomains(
      Function<Map<Integer, ColumnDescriptor>, ParsedStatement> castAdder) {
    if (withDomainCasts == null) {
      Map<Integer, ColumnDescriptor> domains = new HashMap<>();
      for (int index = 0; index < parameterCount; index++) {
        int key = index;
        // The only reference to a parameter with an inferred domain is converted to it already.
        (hasRepeatedParameter
                ? findDomainDeclaration(index)
                : declaredParameters.findDomainDeclaration(index))
            .ifPresent(declaration -> domains.put(key, declaration));
      }
      withDomainCasts =
          domains.isEmpty() || !isAnalyzedAtParse()
              ? requireNonNull(parsed)
              : castAdder.apply(domains);
    }
    return withDomainCasts;
  }

  public List<SqlType> getParameterTypes() {
    return parameterTypes;
  }

  public SqlType getParameterType(int index) {
    return index < parameterTypes.size() ? parameterTypes.get(index) : SqlType.UNKNOWN;
  }

  void setParameterTypes(StatementDescription description) {
    parameterTypes = description.parameterTypes();
    // Only the first description infers types.
    if (inferredDomains.isEmpty() && !description.inferredDomains().isEmpty()) {
      inferredDomains = description.inferredDomains();
      withDomainCasts = null;
      withAbsoluteLiterals = null;
    }
  }

  /**
   * Raises 0A000 if the client may have been told other column names, types or modifiers before.
   */
  void checkResultColumns(ResultColumns columns) {

    if (describedColumns != null
        && !(describedColumns.names().equals(columns.names())
            && listTypeOids(describedColumns).equals(listTypeOids(columns))
            && !hasChangedModifier(describedColumns, columns))) {
      throw SqlException.createDetailed(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cached plan must not change result type",
          new ErrorDetail.ChangedResultType());
    }
    if (describedColumns == null) {
      describedColumns = columns;
    }
  }

  /**
   * A client that was told no modifier applies none. Folding the values of parameters can turn a
   * declared modifier into a derived one, so both must differ.
   */
  private static boolean hasChangedModifier(ResultColumns described, ResultColumns columns) {
    return IntStream.range(0, columns.types().size())
        .anyMatch(
            index ->
                PostgresTypes.getModifier(described.declaredTypes().get(index)) >= 0
                    && Collections.disjoint(
                        listModifiers(described, index), listModifiers(columns, index)));
  }

  private static List<Integer> listModifiers(ResultColumns columns, int index) {
    return List.of(
        PostgresTypes.getModifier(columns.declaredTypes().get(index)),
        PostgresTypes.getModifier(columns.types().get(index)));
  }

  /** A binary array must name the element type that the client was told. */
  public ResultColumns withDescribedOids(ResultColumns columns) {
    return describedColumns == null
        ? columns
        : columns.withElementOids(describedColumns.elementOids());
  }

  private static List<Integer> listTypeOids(ResultColumns columns) {
    return columns.types().stream().map(PostgresTypes::getOid).toList();
  }

  /**
   * Call before {@code columns} are sent to the client. Those of FETCH and EXECUTE may change with
   * each description, because they belong to another statement.
   */
  void recordDescription(ResultColumns columns) {
    if (!isAnalyzedAtParse()) {
      describedColumns = null;
    }
    checkResultColumns(columns);
  }
}
