package dev.convoy.simulation.network;

import dev.convoy.simulation.environment.Scheduler;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Counts the frames between nodes, and repeats some requests. */
public final class FrameMonitor {
  // The header of dev.convoy.transport.Frame.
  private static final int KIND_OFFSET = 4;
  private static final int ENDPOINT_OFFSET = 5;
  private static final int REQUEST_ID_OFFSET = 9;
  private static final int REQUEST = 1;
  private static final int MESSAGE = 4;

  private static final long MAX_REPETITION_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<Integer, String> endpointNames = new HashMap<>();
  private final Map<String, Integer> countsByEndpoint = new TreeMap<>();
  private double repetitionProbability;

  FrameMonitor(Scheduler scheduler, SplittableRandom random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  public void addEndpoint(String name) {
    endpointNames.put(name.hashCode(), name);
  }

  /**
   * Delivers this share of the requests to leaders a second time, up to seconds later, as if their
   * sender had given up on a first copy.
   */
  public void setRepetitionProbability(double probability) {
    repetitionProbability = probability;
  }

  /** Returns the number of requests and one-way messages since the last call, by endpoint. */
  public Map<String, Integer> takeCounts() {
    Map<String, Integer> counts = new TreeMap<>(countsByEndpoint);
    countsByEndpoint.clear();
    return counts;
  }

  void sendFrame(Link link, byte[] frame) {
    link.send(frame);
    int kind = frame[KIND_OFFSET];
    if (kind != REQUEST && kind != MESSAGE) {
      return;
    }
    String name = endpointNames.getOrDefault(wrap(frame).getInt(ENDPOINT_OFFSET), "unknown");
    countsByEndpoint.merge(name, 1, Integer::sum);
    if (kind == REQUEST && isIdempotent(name) && random.nextDouble() < repetitionProbability) {
      // No request has the id 0, so nobody reads the reply.
      byte[] copy = frame.clone();
      wrap(copy).putLong(REQUEST_ID_OFFSET, 0);
      long delayNanos = random.nextLong(MAX_REPETITION_DELAY_NANOS) >> random.nextInt(12);
      var _ = scheduler.schedule(delayNanos, () -> link.send(copy));
    }
  }

  /** Returns whether LeaderClient sends the requests of {@code endpointName}. */
  private static boolean isIdempotent(String endpointName) {
    return endpointName.matches("(shard|metadata|index)\\..*");
  }

  private static ByteBuffer wrap(byte[] frame) {
    return ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN);
  }
}
