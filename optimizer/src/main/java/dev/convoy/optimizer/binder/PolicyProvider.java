package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Selects the row policies that apply to the role of a statement. */
@FunctionalInterface
public interface PolicyProvider {
  PolicyProvider NONE = (_, _, _) -> Optional.empty();

  /**
   * Returns nothing if row security does not apply. An empty list hides all rows. The parameters
   * are those of {@link ReadListener#handleRead}.
   */
  Optional<List<RowPolicy>> findPolicies(
      String schema, String name, @Nullable ViewDescriptor enclosingView);
}
