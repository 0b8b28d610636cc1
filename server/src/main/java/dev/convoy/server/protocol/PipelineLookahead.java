package dev.convoy.server.protocol;

import com.google.common.primitives.Ints;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.runtime.SessionScheduler;
import dev.convoy.server.session.ParseCache;
import dev.convoy.server.session.Portal;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.server.session.Session;
import dev.convoy.types.HeapShare;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.ValueMemory;
import dev.convoy.types.format.Strings;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the messages that follow a pipelined write, and predicts the writes that they execute. It
 * does not change the session: each message is still processed in its turn, or skipped after an
 * error.
 */
final class PipelineLookahead {
  private static final int MAX_BYTE_COUNT = 512 << 10;
  private static final int MAX_SCALED_BYTE_COUNT =
      Math.clamp(HeapShare.POOL.getBytes() / 192, MAX_BYTE_COUNT, 32 << 20);

  // For a token in every two characters.
  private static final int PARSER_BYTES_PER_CHARACTER = 160;

  // Counts the objects that even an empty message becomes.
  private static final int MESSAGE_OVERHEAD_BYTES = 32;

  /** The fields of a Bind message that follow the names. */
  private record Binding(List<Constant> parameters, List<Boolean> binaryColumns) {}

  private final MessageReader reader;
  private final MessageMemory memory;
  private final Session session;
  private final SessionScheduler scheduler;
  private final ParameterDecoder parameterDecoder;
  private final Deque<Message> messages = new ArrayDeque<>();
  private final Map<String, ParsedStatement> statementsBySql = new HashMap<>();
  private final Map<Message, Binding> bindingsByMessage = new HashMap<>();
  // The statements that the queued Parse messages will define.
  private final Map<String, PreparedQuery> queriesByName = new HashMap<>();
  private List<Portal> writes = new ArrayList<>();
  private int nextWriteIndex;
  private @Nullable Portal unexecutedPortal;

  PipelineLookahead(
      MessageReader reader,
      MessageMemory memory,
      Session session,
      SessionScheduler scheduler,
      ParameterDecoder parameterDecoder) {
    this.reader = reader;
    this.memory = memory;
    this.session = session;
    this.scheduler = scheduler;
    this.parameterDecoder = parameterDecoder;
  }

  /** Waits for the next unprocessed message, and returns its type. */
  char peekType() throws IOException {
    return messages.isEmpty() ? reader.peekType() : messages.getFirst().getType();
  }

  /** Returns null unless the next unprocessed message has been read ahead. */
  @Nullable Message pollMessage() {
    if (messages.isEmpty()) {
      discardPredictions();
    }
    return messages.pollFirst();
  }

  /** As {@link Session#parseStatements}, but does not parse a text that was read ahead again. */
  List<ParsedStatement> parseStatements(String sql) {
    ParsedStatement parsed = statementsBySql.get(sql);
    return parsed == null ? session.parseStatements(sql) : List.of(parsed);
  }

  /**
   * Returns null unless the Bind {@code message} was read ahead with the parameter types that
   * {@code query} has now.
   */
  @Nullable Portal tryCreatePortal(Message message, PreparedQuery query) {
    Binding binding = bindingsByMessage.get(message);
    if (binding == null) {
      return null;
    }
    for (int index = 0; index < query.getParameterCount(); index++) {
      if (!binding.parameters().get(index).type().equals(query.getParameterType(index))) {
        return null;
      }
    }
    return new Portal(query, binding.parameters(), binding.binaryColumns());
  }

  /**
   * Call once for each Execute message. Returns the writes of the Execute messages that directly
   * follow it. Waits for further messages only if {@code canReadAhead}, and then reads {@code
   * scale} times the usual amount.
   */
  List<Portal> predictFollowingWrites(boolean canReadAhead, IntSupplier scale) throws IOException {
    if (messages.isEmpty()) {
      discardPredictions();
      if (canReadAhead) {
        readMessages(Math.min(MAX_SCALED_BYTE_COUNT, (long) MAX_BYTE_COUNT * scale.getAsInt()));
      }
    } else {
      nextWriteIndex++;
    }
    return writes.subList(nextWriteIndex, writes.size());
  }

  private void discardPredictions() {
    statementsBySql.clear();
    queriesByName.clear();
    bindingsByMessage.clear();
    writes = new ArrayList<>();
    nextWriteIndex = 0;
    unexecutedPortal = null;
  }

  /** A client awaits no reply before it has sent Sync or Flush, so the next message will come. */
  private void readMessages(long maxByteCount) throws IOException {
    int byteCount = 0;
    while ("PBDE".indexOf(reader.peekType()) >= 0) {
      byteCount =
          Ints.saturatedCast((long) byteCount + MESSAGE_OVERHEAD_BYTES + reader.peekBodyLength());
      if (byteCount > maxByteCount || !memory.tryReserveBody(byteCount)) {
        return;
      }
      messages.addLast(reader.readMessage(MAX_SCALED_BYTE_COUNT));
      if (!tryPredictMessage(messages.getLast().duplicate())) {
        return;
      }
    }
  }

  /** Returns false unless {@code message} is a valid part of a write in the unnamed portal. */
  private boolean tryPredictMessage(Message message) {
    try {
      return switch (message.getType()) {
        case 'P' -> unexecutedPortal == null && tryPredictParse(message);
        case 'B' -> unexecutedPortal == null && tryPredictBind(message);
        case 'D' ->
            message.readCharacter() == 'S'
                || (unexecutedPortal != null && message.readString().isEmpty());
        default -> tryPredictExecute(message);
      };
    } catch (SqlException | StackOverflowError _) {
      // The message raises the error again in its turn.
      return false;
    }
  }

  private boolean tryPredictParse(Message message) {
    String name = Strings.truncateName(message.readString());
    ParsedStatement parsed = statementsBySql.computeIfAbsent(message.readString(), this::tryParse);
    if (parsed == null) {
      return false;
    }
    PreparedQuery query = new PreparedQuery(parsed, ParameterDecoder.readTypes(message, session));
    queriesByName.put(name, query);
    return query.isRowWrite();
  }

  /** Returns null unless {@code sql} is one statement whose names need no truncation. */
  private @Nullable ParsedStatement tryParse(String sql) {
    List<ParsedStatement> statements =
        scheduler.callInSlices(() -> {}, () -> parseWithReservation(sql));
    return statements.size() == 1 && statements.getFirst().longNames().isEmpty()
        ? statements.getFirst()
        : null;
  }

  private static List<ParsedStatement> parseWithReservation(String sql) {
    try (MemoryReservation reservation = ValueMemory.createReservation()) {
      long byteCount = (long) PARSER_BYTES_PER_CHARACTER * sql.length();
      reservation.resize(byteCount < ValueMemory.MIN_RESERVED_BYTES ? 0 : byteCount);
      return ParseCache.parseStatements(sql);
    }
  }

  private boolean tryPredictBind(Message message) {
    if (!message.readString().isEmpty()) {
      return false;
    }
    PreparedQuery query =
        queriesByName.computeIfAbsent(
            Strings.truncateName(message.readString()), session.getObjects()::getPreparedQuery);
    if (!query.isRowWrite()) {
      return false;
    }
    Runnable typeInference =
        () -> {
          throw SqlException.createUnsupported(
              "inferring the parameter types of a later statement");
        };
    Binding binding =
        new Binding(
            parameterDecoder.readValues(message, query, typeInference, _ -> {}),
            message.readFormats());
    memory.reserveArrays(binding.parameters());
    bindingsByMessage.put(messages.getLast(), binding);
    unexecutedPortal = new Portal(query, binding.parameters(), binding.binaryColumns());
    return true;
  }

  private boolean tryPredictExecute(Message message) {
    if (unexecutedPortal == null || !message.readString().isEmpty()) {
      return false;
    }
    writes.add(unexecutedPortal);
    unexecutedPortal = null;
    return true;
  }
}
