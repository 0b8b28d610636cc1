package dev.convoy.server.activity;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Combines the catalog's records of subscriptions with the progress that their subscribers report.
 */
public record SubscriptionMonitor(Transport transport) {

  public static final Endpoint<ProgressRequest, Progress> PROGRESS =
      new Endpoint<>(
          "subscription.progress", TrafficClass.INTERACTIVE, ProgressRequest.class, Progress.class);

  /**
   * Returns whether the source answers on a connection over which the subscriber has checked its
   * history.
   */
  public static final Endpoint<ProgressRequest, Boolean> SOURCE_CHECK =
      new Endpoint<>(
          "subscription.source_check",
          TrafficClass.INTERACTIVE,
          ProgressRequest.class,
          Boolean.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SOURCE_CHECK_TIMEOUT = Duration.ofSeconds(5);

  /** With {@code startsSubscriber}, the receiver runs the subscription unless it already does. */
  @Tag("SubscriptionProgressRequest")
  public record ProgressRequest(
      String name, long revision, SubscriptionPosition position, boolean startsSubscriber) {}

  /**
   * The counts are those since the subscriber has started on its node.
   *
   * @param failureCount the number of consecutive failed attempts
   */
  @Tag("SubscriptionProgress")
  public record Progress(
      @Nullable Long lagMillis,
      @Nullable Long lagBytes,
      int copiedPercent,
      long copiedRowCount,
      long appliedChangeCount,
      @Nullable String lastError,
      int failureCount,
      List<String> ignoredTables) {
    public static final Progress NONE = new Progress(null, null, 0, 0, 0, null, 0, List.of());
  }

  /** A row of {@code convoy.subscriptions}. */
  public record Status(
      Subscription subscription, String state, SubscriptionPosition position, Progress progress) {
    public @Nullable String getAppliedLsn() {
      return position.lsn() == 0 ? null : SubscriptionPosition.formatLsn(position.lsn());
    }

    /** A message can quote the source's address and values. */
    public @Nullable String getLastError(boolean isSuperuser) {
      String message =
          subscription.failure() != null ? subscription.failure() : progress.lastError();
      return message == null || isSuperuser ? message : "<insufficient privilege>";
    }
  }

  /** Returns copying, streaming, disabled or failed. */
  public static String getState(Subscription subscription, CatalogContents contents) {
    if (!subscription.isRunnable()) {
      return subscription.isEnabled() ? "failed" : "disabled";
    }
    return subscription.needsCopy(contents) ? "copying" : "streaming";
  }

  public List<Status> listStatuses(CatalogContents contents) {
    List<CompletableFuture<Status>> statuses = new ArrayList<>();
    for (Subscription subscription : contents.getMap(CatalogMap.SUBSCRIPTIONS).values()) {
      SubscriptionPosition position = subscription.getPosition(contents);
      CompletableFuture<Progress> progress =
          subscription.isRunnable() && position.nodeId() != 0
              ? requestProgress(position.nodeId(), subscription, position, false)
              : CompletableFuture.completedFuture(Progress.NONE);
      statuses.add(
          progress.thenApply(
              reply ->
                  new Status(subscription, getState(subscription, contents), position, reply)));
    }
    return statuses.stream().map(CompletableFuture::join).toList();
  }

  /** See {@link #SOURCE_CHECK}. Returns false after any failure. */
  public CompletableFuture<Boolean> requestSourceCheck(
      Subscription subscription, SubscriptionPosition position) {
    return transport
        .call(
            position.nodeId(),
            SOURCE_CHECK,
            new ProgressRequest(subscription.name(), subscription.revision(), position, false),
            SOURCE_CHECK_TIMEOUT)
        .exceptionally(_ -> false);
  }

  /** The result does not fail. */
  public CompletableFuture<Progress> requestProgress(
      int nodeId,
      Subscription subscription,
      SubscriptionPosition position,
      boolean startsSubscriber) {
    return transport
        .call(
            nodeId,
            PROGRESS,
            new ProgressRequest(
                subscription.name(), subscription.revision(), position, startsSubscriber),
            TIMEOUT)
        .exceptionally(_ -> Progress.NONE);
  }
}
