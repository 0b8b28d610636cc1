package dev.convoy.server.statement;

import com.google.common.math.LongMath;
import dev.convoy.cluster.Sequences;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.plan.catalog.RelationDescriptor.Sequence;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SequencePipeline;
import dev.convoy.types.SqlException;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One statement's requests for the counters of sequences. It counts them, and bounds their number
 * for each sequence, however many rows call it. Not thread-safe.
 */
final class SequenceRequests {
  /**
   * A statement reads, sets, and takes a block of a sequence so many times before it saves such
   * requests. The blocks of a large sequence have reached their full size by then.
   */
  private static final int MAX_PLAIN_COUNT = 24;

  private static final int MIN_RESERVED_COUNT = 8;

  /**
   * A reservation has this fraction of the earlier ones' values. Its unused values are lost to the
   * other nodes if one of them has taken later ones.
   */
  private static final int RESERVATION_DIVISOR = 16;

  /** Twelve reservations double the total, which leaves 64 for halving the remaining values. */
  private static final int MAX_BLOCK_COUNT = MAX_PLAIN_COUNT + 12 * Long.SIZE;

  /** A change of a counter, and the check of the locks that follows it. */
  private static final int REQUESTS_PER_CHANGE = 2;

  /** The blocks, the positions that are set, the last of each in {@link #finish}, and the reads. */
  private static final int MAX_REQUEST_COUNT =
      REQUESTS_PER_CHANGE * (MAX_BLOCK_COUNT + MAX_PLAIN_COUNT + 2) + MAX_PLAIN_COUNT;

  private final StatementContext context;
  private final Map<Sequence, Usage> usages = new LinkedHashMap<>();
  private boolean hasRowOrder;
  private boolean hasUnorderedSetval;

  private enum CallKind {
    NEXTVAL,
    SETVAL
  }

  private static final class Usage {
    int blockCount;
    int setCount;
    int readCount;
    long totalReservedCount;
    boolean hasReservation;
    @Nullable CallKind lastKind;
    final Set<CallKind> repeatedKinds = EnumSet.noneOf(CallKind.class);

    /** The position as the statement last saw or set it; null if it must be read. */
    @Nullable SequencePosition position;

    /** Whether {@link #finish} must still send {@code position}. */
    boolean isPositionDeferred;
  }

  SequenceRequests(StatementContext context) {
    this.context = context;
  }

  /** Takes the order of the statement's calls from its plan {@code root}. */
  void startPlan(PlanNode root) {
    hasRowOrder |= SequencePipeline.isPipeline(root);
    hasUnorderedSetval |= SequencePipeline.hasUnorderedSetval(root);
  }

  long allocateValue(Sequence sequence) {
    Usage usage = recordCall(sequence, CallKind.NEXTVAL);
    if (usage.isPositionDeferred && usage.position != null) {
      usage.position = usage.position.advance(sequence, 1);
      return usage.position.lastValue();
    }
    long reservedCount =
        usage.blockCount < MAX_PLAIN_COUNT
            ? 0
            : Math.max(MIN_RESERVED_COUNT, usage.totalReservedCount / RESERVATION_DIVISOR);
    long value =
        getCounters()
            .allocateValue(
                sequence,
                reservedCount,
                () -> {
                  usage.blockCount++;
                  usage.totalReservedCount =
                      LongMath.saturatedAdd(usage.totalReservedCount, reservedCount);
                  usage.hasReservation |= reservedCount > 0;
                  finishChange();
                },
                this::checkCancellation);
    usage.position = usage.readCount < MAX_PLAIN_COUNT ? null : new SequencePosition(value, true);
    return value;
  }

  SequencePosition readPosition(Sequence sequence) {
    Usage usage = getUsage(sequence);
    if (usage.position == null) {
      usage.readCount++;
      context.trace().addSequenceRequests(1);
      usage.position = getCounters().readPosition(sequence, this::checkCancellation);
    }
    return usage.position;
  }

  /** Later calls take effect together, in {@link #finish}. */
  void setPosition(Sequence sequence, SequencePosition position) {
    Usage usage = recordCall(sequence, CallKind.SETVAL);
    if (hasUnorderedSetval && usage.setCount > 0) {
      throw SqlException.createUnsupported(
          "setval of sequence \"" + sequence.name() + "\" in several query levels");
    }
    usage.position = position;
    usage.isPositionDeferred = usage.setCount >= MAX_PLAIN_COUNT;
    if (!usage.isPositionDeferred) {
      usage.setCount++;
      sendPosition(sequence, position);
    }
  }

  /** Sends the deferred positions, and gives back the reserved values that are unused. */
  void finish() {
    usages.forEach(
        (sequence, usage) -> {
          boolean hasReservation = usage.hasReservation;
          usage.hasReservation = false;
          if (usage.isPositionDeferred && usage.position != null) {
            // After a failure the outcome is unknown, and a repetition could undo later calls.
            usage.isPositionDeferred = false;
            sendPosition(sequence, usage.position);
          } else if (hasReservation) {
            context
                .trace()
                .addSequenceRequests(
                    getCounters().releaseValues(sequence, this::checkCancellation));
          }
        });
  }

  private void sendPosition(Sequence sequence, SequencePosition position) {
    getCounters().setPosition(sequence, position, this::checkCancellation);
    finishChange();
  }

  private void finishChange() {
    context.trace().addSequenceRequests(REQUESTS_PER_CHANGE);
    context.transaction().getLocks().requireHeldLocks();
  }

  /**
   * PostgreSQL alternates the calls of two expressions row by row, whereas a batch makes all calls
   * of one first. Unless the plan is a {@link SequencePipeline}, raises 0A000 once both kinds of
   * call have been repeated without the other.
   */
  private Usage recordCall(Sequence sequence, CallKind kind) {
    Usage usage = getUsage(sequence);
    if (kind == usage.lastKind) {
      usage.repeatedKinds.add(kind);
    }
    usage.lastKind = kind;
    if (usage.repeatedKinds.size() > 1 && !hasRowOrder) {
      throw SqlException.createUnsupported(
          "calling both nextval and setval of sequence \""
              + sequence.name()
              + "\" for each of several rows");
    }
    return usage;
  }

  private Usage getUsage(Sequence sequence) {
    Usage usage = usages.get(sequence);
    if (usage == null) {
      usage = new Usage();
      usages.put(sequence, usage);
      context.trace().raiseSequenceRequestBound((long) MAX_REQUEST_COUNT * usages.size());
    }
    return usage;
  }

  private Sequences getCounters() {
    return context.node().cluster().getSequences();
  }

  private void checkCancellation() {
    context.session().getCanceller().checkCancellation();
  }
}
