package dev.convoy.server.session;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.statement.PlanVerifier;
import dev.convoy.server.statement.PolicySelector;
import dev.convoy.server.statement.PreparedWrite;
import dev.convoy.server.statement.RowWriter;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlType;
import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PreparedWrite}s of a session's recent statements. They are found by text, so an
 * unnamed statement has one too.
 */
final class PreparedWrites {
  private static final int MAX_TOKEN_COUNT = 2000;
  private static final long MAX_BYTE_COUNT = 1 << 20;
  private static final long BYTES_PER_COLUMN = 1024;
  private static final long BYTES_PER_TOKEN = 128;

  private record Key(
      String sql, List<SqlType> parameterTypes, SearchPath searchPath, String timeZone) {}

  /** {@code write} is null if the statement must be bound at each execution. */
  private record Entry(
      WeakReference<CatalogContents> catalog, @Nullable PreparedWrite write, long byteCount) {}

  private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>();
  private final SessionMemory memory;
  private long byteCount;
  private @Nullable PreparedWrite selected;

  PreparedWrites(SessionMemory memory) {
    this.memory = memory;
  }

  /**
   * Returns a binder for {@link LockedStatement}, which selects a prepared write if there is one.
   */
  BiFunction<StatementContext, Set<CatalogContents.Name>, BoundStatement> createBinder(
      ParsedStatement parsed, List<Constant> parameters) {
    Statement.Bindable statement = (Statement.Bindable) parsed.statement();
    return (context, readNames) -> {
      selected = findWrite(parsed, parameters, context);
      if (selected == null
          || new PolicySelector(context).isRestricted(selected.getWrite().table())) {
        selected = null;
        return context.bindStatement(statement, parameters, readNames);
      }
      context.checkChanges(statement, parameters, selected.getWrite());
      return selected.getWrite();
    };
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isSelected(BoundStatement bound) {
    return selected != null && selected.getWrite() == bound;
  }

  StatementResult runSelected(
      Statement.Bindable statement, List<Constant> parameters, StatementContext context) {
    try {
      StatementResult result = requireNonNull(selected).tryRun(parameters, context);
      return result != null
          ? result
          : new RowWriter(context)
              .runWrite((BoundStatement.Write) context.bindStatement(statement, parameters));
    } finally {
      selected = null;
      removeLastIfLarge();
    }
  }

  private @Nullable PreparedWrite findWrite(
      ParsedStatement parsed, List<Constant> parameters, StatementContext context) {
    if (parameters.isEmpty()
        || !PreparedQuery.changesOnlyRows(parsed.statement())
        || parsed.tokenCount() > MAX_TOKEN_COUNT) {
      return null;
    }
    Key key =
        new Key(
            parsed.sql(),
            parameters.stream().map(Constant::type).toList(),
            context.getSearchPath(),
            context.evaluation().timeZone());
    Entry entry = entries.get(key);
    if (entry != null && entry.catalog().refersTo(context.snapshot().getContents())) {
      entries.putLast(key, entry);
      if (entry.write() != null && context.settings().isEnabled(Setting.VERIFY_PLANS)) {
        PlanVerifier.verifyWrite(entry.write(), tryCreateWrite(parsed, key, context));
      }
      return entry.write();
    }
    PreparedWrite write = tryCreateWrite(parsed, key, context);
    long entryBytes =
        2L * parsed.sql().length()
            + BYTES_PER_TOKEN * (parsed.tokenCount() + parameters.size())
            + (write == null ? 0 : BYTES_PER_COLUMN * write.getWrite().table().columns().size());
    entries.putLast(
        key, new Entry(new WeakReference<>(context.snapshot().getContents()), write, entryBytes));
    byteCount += entryBytes - (entry == null ? 0 : entry.byteCount());
    while (byteCount > MAX_BYTE_COUNT || !memory.tryResizePlans(byteCount)) {
      byteCount -= entries.pollFirstEntry().getValue().byteCount();
    }
    return write;
  }

  private static @Nullable PreparedWrite tryCreateWrite(
      ParsedStatement parsed, Key key, StatementContext context) {
    return context
        .callBinding(
            () ->
                Optional.ofNullable(
                    PreparedWrite.tryCreate(
                        (Statement.Bindable) parsed.statement(), key.parameterTypes(), context)))
        .orElse(null);
  }

  private void removeLastIfLarge() {
    Map.Entry<Key, Entry> last = entries.lastEntry();
    PreparedWrite write = last == null ? null : last.getValue().write();
    if (write != null && !write.isSmall()) {
      byteCount -= entries.pollLastEntry().getValue().byteCount();
    }
  }
}
