package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;

/** A typed scalar expression. */
public sealed interface Expression
    permits Column,
        Constant,
        Parameter,
        Call,
        Cast,
        Comparison,
        And,
        Or,
        Not,
        IsNull,
        InList,
        Case,
        Coalesce {
  SqlType type();

  List<Expression> getOperands();

  /** Returns this expression over other operands, given in the order of {@link #getOperands}. */
  Expression withOperands(List<Expression> newOperands);
}
