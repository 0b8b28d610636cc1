package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresBaseVisitor;
import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.MergeClause;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds a statement from a parse tree. */
final class StatementBuilder extends PostgresBaseVisitor<Statement> {
  private final QueryBuilder queries = new QueryBuilder();
  private final TermBuilder terms = queries.getTermBuilder();

  @Override
  public Statement.Bindable visitDataStatement(PostgresParser.DataStatementContext context) {
    List<Query.CommonTable> with = queries.buildCommonTables(context.withClause());
    if (context.insert() != null) {
      return buildInsert(with, context.insert());
    }
    if (context.update() != null) {
      PostgresParser.UpdateContext update = context.update();
      return new Statement.Update(
          with,
          buildTarget(update.writeTarget().qualifiedName(), update.writeTarget().identifier()),
          buildSetClauses(update.setClauses()),
          queries.buildFromItems(update.fromList()),
          terms.buildOptionalTerm(update.expression()),
          buildReturning(update.returning()));
    }
    if (context.delete() != null) {
      PostgresParser.DeleteContext delete = context.delete();
      return new Statement.Delete(
          with,
          buildTarget(delete.writeTarget().qualifiedName(), delete.writeTarget().identifier()),
          queries.buildFromItems(delete.fromList()),
          terms.buildOptionalTerm(delete.expression()),
          buildReturning(delete.returning()));
    }
    if (context.merge() != null) {
      PostgresParser.MergeContext merge = context.merge();
      return new Statement.Merge(
          with,
          buildTarget(merge.writeTarget().qualifiedName(), merge.writeTarget().identifier()),
          queries.buildTableReference(merge.tableReference()),
          terms.buildTerm(merge.expression()),
          merge.mergeClause().stream().map(this::buildMergeClause).toList());
    }
    return new Statement.Select(queries.buildQuery(with, context.orderedQuery()));
  }

  private MergeClause buildMergeClause(PostgresParser.MergeClauseContext context) {
    MergeClause.Action action =
        context.DELETE() != null ? new MergeClause.Delete() : new MergeClause.DoNothing();
    if (context.UPDATE() != null) {
      action = new MergeClause.Update(buildSetClauses(context.setClauses()));
    } else if (context.INSERT() != null) {
      action =
          new MergeClause.Insert(
              SequenceBuilder.getOverriding(context.overriding()),
              Lexemes.getNames(context.identifierList()),
              context.valuesRow() == null
                  ? List.of()
                  : terms.buildTerms(context.valuesRow().expressions()));
    }
    return new MergeClause(
        context.NOT() == null, terms.buildOptionalTerm(context.expression()), action);
  }

  private Statement.Insert buildInsert(
      List<Query.CommonTable> with, PostgresParser.InsertContext context) {
    PostgresParser.OnConflictContext conflict = context.onConflict();
    return new Statement.Insert(
        with,
        buildTarget(context.qualifiedName(), context.identifier()),
        Lexemes.getNames(context.identifierList()),
        SequenceBuilder.getOverriding(context.overriding()),
        context.query() == null ? null : queries.buildQuery(context.query()),
        conflict == null
            ? null
            : new Statement.OnConflict(
                Lexemes.getNames(conflict.identifierList()),
                Lexemes.findName(conflict.identifier()),
                conflict.NOTHING() != null ? List.of() : buildSetClauses(conflict.setClauses()),
                terms.buildOptionalTerm(conflict.expression())),
        buildReturning(context.returning()));
  }

  private static FromItem.Table buildTarget(
      PostgresParser.QualifiedNameContext name, PostgresParser.@Nullable IdentifierContext alias) {
    return new FromItem.Table(
        Lexemes.getQualifiedName(name),
        alias == null ? null : new FromItem.Alias(Lexemes.getName(alias), List.of()));
  }

  private List<Statement.SetClause> buildSetClauses(PostgresParser.SetClausesContext context) {
    return context.setClause().stream()
        .map(
            clause ->
                new Statement.SetClause(
                    clause.identifier() != null
                        ? List.of(Lexemes.getName(clause.identifier()))
                        : Lexemes.getNames(clause.identifierList()),
                    clause.identifier() == null,
                    terms.buildTerm(clause.expression())))
        .toList();
  }

  private List<SelectItem> buildReturning(PostgresParser.@Nullable ReturningContext context) {
    return context == null ? List.of() : queries.buildSelectItems(context.selectItems());
  }

  private static List<QualifiedName> getQualifiedNames(
      List<PostgresParser.QualifiedNameContext> names) {
    return names.stream().map(Lexemes::getQualifiedName).toList();
  }

  @Override
  public Statement visitCopy(PostgresParser.CopyContext context) {
    if (context.string() != null) {
      throw SqlException.createUnsupported(
          "COPY with a file on the server (use STDIN, STDOUT or psql's \\copy)");
    }
    List<Option> options =
        context.optionList() != null
            ? OptionBuilder.buildOptions(context.optionList())
            : context.copyOption().stream().map(OptionBuilder::buildCopyOption).toList();
    if (context.subquery() != null) {
      if (context.FROM() != null) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "syntax error at or near \"" + context.FROM().getText() + "\"");
      }
      return new Statement.CopyTo(queries.buildQuery(context.subquery().query()), options);
    }
    QualifiedName table = Lexemes.getQualifiedName(context.qualifiedName());
    List<String> columnNames = Lexemes.getNames(context.identifierList());
    return context.FROM() != null
        ? new Statement.CopyFrom(table, columnNames, options)
        : new Statement.CopyTo(QueryBuilder.createTableQuery(table, columnNames), options);
  }

  @Override
  public Statement visitCreateTable(PostgresParser.CreateTableContext context) {
    return TableDefinitionBuilder.buildCreateTable(
        context, OptionBuilder.buildTableOptions(context.optionList(), context.onCommit()));
  }

  @Override
  public Statement visitCreateTableAs(PostgresParser.CreateTableAsContext context) {
    return new Statement.CreateTableAs(
        TableDefinitionBuilder.getTableName(
            context.qualifiedName(), context.temporary(), context.onCommit()),
        context.ifNotExists() != null,
        Lexemes.getNames(context.identifierList()),
        OptionBuilder.buildTableOptions(context.optionList(), context.onCommit()),
        queries.buildQuery(context.query()),
        context.NO() == null);
  }

  @Override
  public Statement visitCreateView(PostgresParser.CreateViewContext context) {
    return new Statement.CreateView(
        Lexemes.getQualifiedName(context.qualifiedName()),
        context.REPLACE() != null,
        Lexemes.getNames(context.identifierList()),
        queries.buildQuery(context.query()),
        Lexemes.getSourceText(context.query()),
        OptionBuilder.buildOptions(context.optionList()));
  }

  @Override
  public Statement visitCreateIndex(PostgresParser.CreateIndexContext context) {
    return new Statement.CreateIndex(
        context.UNIQUE() != null,
        context.name == null ? null : Lexemes.getName(context.name),
        context.ifNotExists() != null,
        Lexemes.getQualifiedName(context.qualifiedName()),
        context.method == null ? "btree" : Lexemes.getName(context.method),
        context.indexKey().stream()
            .map(key -> queries.getTermBuilder().buildTerm(key.expression()))
            .toList(),
        Lexemes.getNames(context.identifierList()),
        context.expression() == null ? null : Lexemes.getSourceText(context.expression()));
  }

  @Override
  public Statement visitDropIndex(PostgresParser.DropIndexContext context) {
    return new Statement.DropIndex(
        getQualifiedNames(context.qualifiedNames().qualifiedName()), context.ifExists() != null);
  }

  @Override
  public Statement visitDrop(PostgresParser.DropContext context) {
    return ObjectStatementBuilder.buildDrop(context);
  }

  @Override
  public Statement visitRename(PostgresParser.RenameContext context) {
    return ObjectStatementBuilder.buildRename(context);
  }

  @Override
  public Statement visitComment(PostgresParser.CommentContext context) {
    return ObjectStatementBuilder.buildComment(context);
  }

  @Override
  public Statement visitCreateSchema(PostgresParser.CreateSchemaContext context) {
    return new Statement.CreateSchema(
        Lexemes.findName(context.identifier()),
        context.roleName() == null
            ? Statement.AccessControl.CURRENT_USER
            : AccessControlBuilder.getRoleName(context.roleName()),
        context.ifNotExists() != null);
  }

  @Override
  public Statement visitCreateMaterializedView(
      PostgresParser.CreateMaterializedViewContext context) {
    return new Statement.CreateMaterializedView(
        new Statement.CreateTableAs(
            Lexemes.getQualifiedName(context.qualifiedName()),
            context.ifNotExists() != null,
            Lexemes.getNames(context.identifierList()),
            OptionBuilder.buildOptions(context.optionList()),
            queries.buildQuery(context.query()),
            context.NO() == null),
        Lexemes.getSourceText(context.query()));
  }

  @Override
  public Statement visitRefresh(PostgresParser.RefreshContext context) {
    return new Statement.Refresh(
        Lexemes.getQualifiedName(context.qualifiedName()),
        context.CONCURRENTLY() != null,
        context.NO() == null);
  }

  @Override
  public Statement visitLockTable(PostgresParser.LockTableContext context) {
    return new Statement.LockTable(
        getQualifiedNames(
            context.lockTarget().stream()
                .map(PostgresParser.LockTargetContext::qualifiedName)
                .toList()),
        context.lockMode() == null
            ? "ACCESS EXCLUSIVE"
            : context.lockMode().children.stream()
                .map(word -> word.getText().toUpperCase(Locale.ROOT))
                .collect(Collectors.joining(" ")),
        context.NOWAIT() != null);
  }

  @Override
  public Statement visitTruncate(PostgresParser.TruncateContext context) {
    return new Statement.Truncate(
        getQualifiedNames(context.qualifiedNames().qualifiedName()), context.RESTART() != null);
  }

  @Override
  public Statement visitCreateSequence(PostgresParser.CreateSequenceContext context) {
    return new Statement.CreateSequence(
        Lexemes.getQualifiedName(context.qualifiedName()),
        context.ifNotExists() != null,
        SequenceBuilder.buildOptions(context.sequenceOption()));
  }

  @Override
  public Statement visitAlterSequence(PostgresParser.AlterSequenceContext context) {
    return new Statement.AlterSequence(
        Lexemes.getQualifiedName(context.qualifiedName()),
        context.ifExists() != null,
        SequenceBuilder.buildOptions(context.sequenceOption()));
  }

  @Override
  public Statement visitAlterTable(PostgresParser.AlterTableContext context) {
    return TableDefinitionBuilder.buildAlterTable(context);
  }

  @Override
  public Statement visitCreatePolicy(PostgresParser.CreatePolicyContext context) {
    return PolicyBuilder.buildCreate(context);
  }

  @Override
  public Statement visitAlterPolicy(PostgresParser.AlterPolicyContext context) {
    return PolicyBuilder.buildAlter(context);
  }

  @Override
  public Statement visitDropPolicy(PostgresParser.DropPolicyContext context) {
    return PolicyBuilder.buildDrop(context);
  }

  @Override
  public Statement visitAnalyze(PostgresParser.AnalyzeContext context) {
    return new Statement.Analyze(
        getQualifiedNames(context.qualifiedName()),
        context.VACUUM() != null ? "VACUUM" : "ANALYZE");
  }

  @Override
  public Statement visitBegin(PostgresParser.BeginContext context) {
    return new Statement.Begin(
        OptionBuilder.buildTransactionModes(context.transactionMode()),
        context.BEGIN() != null ? "BEGIN" : "START TRANSACTION");
  }

  @Override
  public Statement visitCommit(PostgresParser.CommitContext context) {
    return new Statement.Commit();
  }

  @Override
  public Statement visitRollback(PostgresParser.RollbackContext context) {
    return context.TO() == null
        ? new Statement.Rollback()
        : new Statement.RollbackToSavepoint(Lexemes.getName(context.identifier()));
  }

  @Override
  public Statement visitSavepoint(PostgresParser.SavepointContext context) {
    return new Statement.Savepoint(Lexemes.getName(context.identifier()));
  }

  @Override
  public Statement visitRelease(PostgresParser.ReleaseContext context) {
    return new Statement.ReleaseSavepoint(Lexemes.getName(context.identifier()));
  }

  @Override
  public Statement visitSetTransaction(PostgresParser.SetTransactionContext context) {
    return new Statement.SetTransaction(
        OptionBuilder.buildTransactionModes(context.transactionMode()),
        context.CHARACTERISTICS() != null);
  }

  @Override
  public Statement visitSet(PostgresParser.SetContext context) {
    return OptionBuilder.buildSetting(context.setting(), context.LOCAL() != null);
  }

  @Override
  public Statement visitReset(PostgresParser.ResetContext context) {
    return new Statement.ResetSetting(OptionBuilder.findSettingName(context.settingName()));
  }

  @Override
  public Statement visitShow(PostgresParser.ShowContext context) {
    return new Statement.ShowSetting(OptionBuilder.findSettingName(context.settingName()));
  }

  @Override
  public Statement visitDiscard(PostgresParser.DiscardContext context) {
    return new Statement.Discard(context.getStop().getText().toLowerCase(Locale.ROOT));
  }

  @Override
  public Statement visitExplain(PostgresParser.ExplainContext context) {
    List<Option> options = new ArrayList<>(OptionBuilder.buildOptions(context.optionList()));
    if (context.ANALYZE() != null) {
      options.add(new Option("analyze", List.of()));
    }
    if (context.VERBOSE() != null) {
      options.add(new Option("verbose", List.of()));
    }
    if (context.statement() instanceof PostgresParser.ExplainContext) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "syntax error at or near \"EXPLAIN\"");
    }
    return new Statement.Explain(List.copyOf(options), visit(context.statement()));
  }

  @Override
  public Statement visitPrepare(PostgresParser.PrepareContext context) {
    return new Statement.Prepare(
        Lexemes.getName(context.identifier()),
        context.typeName().stream().map(Lexemes::getTypeName).toList(),
        visitDataStatement(context.dataStatement()));
  }

  @Override
  public Statement visitExecute(PostgresParser.ExecuteContext context) {
    return new Statement.Execute(
        Lexemes.getName(context.identifier()), terms.buildTerms(context.expressions()));
  }

  @Override
  public Statement visitDeallocate(PostgresParser.DeallocateContext context) {
    return new Statement.Deallocate(Lexemes.findName(context.identifier()));
  }

  @Override
  public Statement visitDeclareCursor(PostgresParser.DeclareCursorContext context) {
    return new Statement.DeclareCursor(
        Lexemes.getName(context.identifier()),
        new Statement.Select(queries.buildQuery(context.query())));
  }

  @Override
  public Statement visitFetch(PostgresParser.FetchContext context) {
    long rowCount =
        context.ALL() != null
            ? Long.MAX_VALUE
            : context.NUMBER() == null ? 1 : Lexemes.parseInteger(context.NUMBER().getText());
    return new Statement.Fetch(
        Lexemes.getName(context.identifier()), rowCount, context.MOVE() != null);
  }

  @Override
  public Statement visitCloseCursor(PostgresParser.CloseCursorContext context) {
    return new Statement.CloseCursor(Lexemes.findName(context.identifier()));
  }

  @Override
  public Statement visitUnlisten(PostgresParser.UnlistenContext context) {
    return new Statement.Unlisten();
  }

  @Override
  public Statement visitSubscription(PostgresParser.SubscriptionContext context) {
    return SubscriptionBuilder.buildStatement(context.subscriptionStatement());
  }

  @Override
  public Statement visitAccessControl(PostgresParser.AccessControlContext context) {
    return new AccessControlBuilder().visit(context.accessControlStatement());
  }

  @Override
  public Statement visitCreateEnum(PostgresParser.CreateEnumContext context) {
    return TypeDefinitionBuilder.buildCreateEnum(context);
  }

  @Override
  public Statement visitAlterEnum(PostgresParser.AlterEnumContext context) {
    return TypeDefinitionBuilder.buildAlterEnum(context);
  }

  @Override
  public Statement visitCreateDomain(PostgresParser.CreateDomainContext context) {
    return TypeDefinitionBuilder.buildCreateDomain(context);
  }

  @Override
  public Statement visitAlterDomain(PostgresParser.AlterDomainContext context) {
    return TypeDefinitionBuilder.buildAlterDomain(context);
  }

  @Override
  public Statement visitCreateFunction(PostgresParser.CreateFunctionContext context) {
    return FunctionBuilder.buildCreateFunction(context);
  }
}
