package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A ranking, value or aggregate function over a window. */
public record WindowCall(
    Column output,
    String name,
    List<Column> arguments,
    @Nullable Column filter,
    WindowFrame frame) {}
