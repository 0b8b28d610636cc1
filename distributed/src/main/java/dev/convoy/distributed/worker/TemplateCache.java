package dev.convoy.distributed.worker;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.plan.template.PlanDigest;
import dev.convoy.plan.template.PlanTemplate;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import org.jspecify.annotations.Nullable;

/**
 * The decoded templates that other coordinators have sent to this node, by digest. A template
 * depends on nothing but its encoding, so no entry is ever outdated. Thread-safe.
 */
public final class TemplateCache {
  // A larger template usually has literal rows, and is not sent again.
  private static final int MAX_ENCODED_BYTES = 32 << 10;

  private final Cache<PlanDigest, Entry> entries;

  private record Entry(PlanTemplate template, int heapBytes) {}

  TemplateCache(long capacityBytes) {
    entries =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(capacityBytes)
            .<PlanDigest, Entry>weigher((_, entry) -> entry.heapBytes())
            .build();
  }

  /** Returns whether a node keeps a template with {@code encoding}. */
  public static boolean isCacheable(byte[] encoding) {
    return encoding.length <= MAX_ENCODED_BYTES;
  }

  public void evictAll() {
    entries.invalidateAll();
  }

  /** Raises {@link SqlState#CACHED_PLAN_EVICTED} if the request must bring its template. */
  AttemptStart.Program loadProgram(AttemptStart request) {
    PlanTemplate template = getTemplate(request.digest(), request.encodedTemplate());
    return RecordCodec.decode(request.encodedInvocation(), Invocation.class)
        .createProgram(template);
  }

  private PlanTemplate getTemplate(PlanDigest digest, byte @Nullable [] encoding) {
    Entry entry = entries.getIfPresent(digest);
    if (entry != null) {
      return entry.template();
    }
    if (encoding == null) {
      throw new SqlException(SqlState.CACHED_PLAN_EVICTED, "this node has no plan with " + digest);
    }
    PlanTemplate template = PlanTemplate.decode(encoding);
    if (isCacheable(encoding)) {
      entries.put(digest, new Entry(template, (int) PlanTemplate.estimateHeapBytes(encoding)));
    }
    return template;
  }
}
