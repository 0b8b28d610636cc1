package dev.convoy.cli.transfer.csv;

import dev.convoy.cli.transfer.table.DateNormalizer;
import dev.convoy.cli.transfer.table.DateNormalizer.DateOrder;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The date order and the decimal separator that the values of one column of a file prove: the only
 * one under which all of them can be read.
 */
final class ColumnConventions {
  private final Set<DateOrder> dateOrders = EnumSet.allOf(DateOrder.class);
  private final Set<DecimalSeparator> separators = EnumSet.allOf(DecimalSeparator.class);
  private final boolean isPointAmbiguous;
  private boolean acceptsComma;

  /**
   * @param acceptsComma false between commas, where "1,2" may as well be a list
   */
  ColumnConventions(boolean isPointAmbiguous, boolean acceptsComma) {
    this.isPointAmbiguous = isPointAmbiguous;
    this.acceptsComma = acceptsComma;
  }

  void addValue(String value) {
    dateOrders.removeIf(order -> !DateNormalizer.canRead(value, order));
    // A value without a separator, such as 1e+05 or NaN, occurs under both conventions.
    if (value.contains(".") || value.contains(",")) {
      separators.removeIf(separator -> !separator.canRead(value));
    }
    // Such a value is read as a fraction without a look at the others.
    acceptsComma &= isPointAmbiguous || value.contains(",") || !DecimalSeparator.hasGroups(value);
  }

  @Nullable DateOrder findDateOrder() {
    return dateOrders.size() == 1 ? dateOrders.iterator().next() : null;
  }

  @Nullable DecimalSeparator findSeparator() {
    return separators.size() == 1 && (acceptsComma || separators.contains(DecimalSeparator.POINT))
        ? separators.iterator().next()
        : null;
  }
}
