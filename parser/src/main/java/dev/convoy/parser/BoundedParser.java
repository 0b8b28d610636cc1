package dev.convoy.parser;

import static java.util.Objects.requireNonNull;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.types.Cancellation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** The generated parser, with a recursion limit and SQL errors. */
final class BoundedParser extends PostgresParser {
  /**
   * A level of parentheses enters four rules, and a subquery fewer than four per level that it
   * counts as.
   */
  private static final int MAX_RULE_DEPTH = 4 * NestingLimit.MAX_DEPTH;

  // Trimming takes time, and saves over a third of the memory of the tree.
  private static final int MIN_TRIMMED_TOKEN_COUNT = 10_000;

  private int ruleDepth;

  private BoundedParser(List<CommonToken> tokens, PredictionMode mode) {
    super(new CommonTokenStream(new ListTokenSource(tokens)));
    setTrimParseTree(tokens.size() >= MIN_TRIMMED_TOKEN_COUNT);
    removeErrorListeners();
    setErrorHandler(new BailErrorStrategy());
    getInterpreter().setPredictionMode(mode);
  }

  /** Parses with the fast SLL prediction, and repeats with full LL prediction if that fails. */
  static <T> T parse(List<CommonToken> tokens, Function<PostgresParser, T> rule) {
    try {
      return rule.apply(new BoundedParser(tokens, PredictionMode.SLL));
    } catch (ParseCancellationException _) {
      try {
        return rule.apply(new BoundedParser(tokens, PredictionMode.LL));
      } catch (ParseCancellationException failure) {
        Token token =
            ((RecognitionException) requireNonNull(failure.getCause())).getOffendingToken();
        throw SyntaxErrors.createFailure(tokens, token).withPosition(token.getStartIndex() + 1);
      }
    }
  }

  /** Returns the rule nodes of {@code tree} in preorder. */
  static List<ParserRuleContext> listNodes(ParserRuleContext tree) {
    List<ParserRuleContext> nodes = new ArrayList<>();
    // Not recursive: a chain of operators makes a tree as deep as the chain is long.
    Deque<ParserRuleContext> stack = new ArrayDeque<>(List.of(tree));
    while (!stack.isEmpty()) {
      ParserRuleContext node = stack.pop();
      nodes.add(node);
      for (int i = node.getChildCount() - 1; i >= 0; i--) {
        if (node.getChild(i) instanceof ParserRuleContext child) {
          stack.push(child);
        }
      }
    }
    return nodes;
  }

  @Override
  public void enterRule(ParserRuleContext context, int state, int ruleIndex) {
    countRuleEntry();
    super.enterRule(context, state, ruleIndex);
  }

  @Override
  public void exitRule() {
    ruleDepth--;
    super.exitRule();
  }

  @Override
  public void enterRecursionRule(
      ParserRuleContext context, int state, int ruleIndex, int precedence) {
    countRuleEntry();
    super.enterRecursionRule(context, state, ruleIndex, precedence);
  }

  @Override
  public void unrollRecursionContexts(ParserRuleContext parentContext) {
    ruleDepth--;
    super.unrollRecursionContexts(parentContext);
  }

  private void countRuleEntry() {
    Cancellation.checkCancellation();
    if (++ruleDepth > MAX_RULE_DEPTH) {
      throw NestingLimit.createFailure();
    }
  }
}
