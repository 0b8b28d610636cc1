package dev.convoy.server.statement;

import com.google.common.hash.Hashing;
import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A plan that was made outside its session: the reply to a {@link PlanRequest}, or one of the
 * {@link PreparedPlans}.
 *
 * @param schemaDigest the plan is valid only for snapshots with this {@linkplain #computeDigest
 *     digest}. In a reply, the {@link BindingDigest} of the planning node follows it.
 * @param reads the relations that the statement reads
 */
record RemotePlan(
    String schemaDigest, List<RelationRead> reads, ResultColumns columns, PlanCache.Entry entry) {
  /** The arguments of one call of a {@link ReadListener}. */
  record RelationRead(String schema, String name, @Nullable ViewDescriptor enclosingView) {}

  /**
   * Returns a digest of the definitions and indexes that the relations of {@code reads} have in
   * {@code catalog}.
   */
  static String computeDigest(List<RelationRead> reads, Catalog catalog) {
    ByteWriter bytes = new ByteWriter();
    listDefinitions(reads, catalog).forEach(definition -> RecordCodec.write(definition, bytes));
    return Hashing.sha256().hashBytes(bytes.getBuffer(), 0, bytes.getSize()).toString();
  }

  static List<Object> listDefinitions(List<RelationRead> reads, Catalog catalog) {
    List<Object> definitions = new ArrayList<>();
    for (RelationRead read : reads) {
      catalog
          .findRelation(read.schema(), read.name())
          .filter(RelationDescriptor.TypeOrFunction.class::isInstance)
          .ifPresent(definitions::add);
      catalog.findView(read.schema(), read.name()).ifPresent(definitions::add);
      catalog
          .findTable(read.schema(), read.name())
          .ifPresent(
              table -> {
                definitions.add(table);
                definitions.addAll(catalog.getIndexes(table.tableId()));
              });
    }
    return definitions;
  }

  /**
   * Binds {@code statement} with {@code functions} that read no session, and adds its relations to
   * {@code reads}.
   */
  static BoundQuery bindWithoutSession(
      Statement.Select statement,
      List<? extends Expression> parameters,
      SqlFunctionProvider functions,
      Map<RelationRead, List<RowPolicy>> policies,
      Catalog catalog,
      SearchPath searchPath,
      EvaluationContext evaluation,
      Set<RelationRead> reads) {
    return (BoundQuery)
        new Binder(catalog, searchPath, evaluation, functions)
            .bind(
                statement,
                parameters,
                (schema, name, view) -> reads.add(new RelationRead(schema, name, view)),
                (schema, name, view) ->
                    Optional.ofNullable(policies.get(new RelationRead(schema, name, view))));
  }

  static RemotePlan create(
      BoundQuery query, Set<RelationRead> reads, Catalog catalog, PlanCache.Entry entry) {
    return new RemotePlan(
        computeDigest(List.copyOf(reads), catalog),
        List.copyOf(reads),
        ResultColumns.of(query),
        entry);
  }

  /**
   * Returns the policies of those {@code reads} to which row security applies in {@code context}.
   */
  static Map<RelationRead, List<RowPolicy>> mapPolicies(
      Collection<RelationRead> reads, StatementContext context) {
    Map<RelationRead, List<RowPolicy>> policies = new HashMap<>();
    for (RelationRead read : reads) {
      new PolicySelector(context)
          .findPolicies(read.schema(), read.name(), read.enclosingView())
          .ifPresent(found -> policies.put(read, found));
    }
    return policies;
  }

  RemotePlan withEntry(PlanCache.Entry newEntry) {
    return new RemotePlan(schemaDigest, reads, columns, newEntry);
  }

  RemotePlan withColumns(ResultColumns newColumns) {
    return new RemotePlan(schemaDigest, reads, newColumns, entry);
  }

  boolean isValidFor(Catalog catalog) {
    return schemaDigest.equals(computeDigest(reads, catalog));
  }

  RemotePlan appendDigest(BindingDigest binding) {
    return new RemotePlan(schemaDigest + binding.hash(), reads, columns, entry);
  }

  /** Returns whether this reply was optimized from {@code binding}, with equal indexes. */
  boolean isReplyFor(BindingDigest binding, Catalog catalog) {
    return schemaDigest.equals(computeDigest(reads, catalog) + binding.hash());
  }

  void reportReads(ReadListener listener) {
    reads.forEach(read -> listener.handleRead(read.schema(), read.name(), read.enclosingView()));
  }
}
