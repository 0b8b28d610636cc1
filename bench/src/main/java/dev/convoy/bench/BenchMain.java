package dev.convoy.bench;

import static java.util.Objects.requireNonNull;

import dev.convoy.bench.freight.LoadCommand;
import dev.convoy.bench.freight.QuestionsCommand;
import dev.convoy.bench.freight.ReportCommand;
import dev.convoy.bench.freight.RunCommand;
import dev.convoy.bench.freight.VerifyCommand;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code convoy bench}. */
@Command(
    name = "convoy bench",
    description = "Runs a benchmark against a cluster.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = BenchMain.Freight.class)
public final class BenchMain {
  @Command(
      name = "freight",
      description =
          "Correlated dashboard queries over shipments and invoices, with concurrent writes.",
      subcommands = {
        LoadCommand.class,
        RunCommand.class,
        VerifyCommand.class,
        QuestionsCommand.class,
        ReportCommand.class
      })
  static final class Freight {}

  private BenchMain() {}

  public static void main(String[] arguments) {
    System.exit(executeCommand(arguments));
  }

  /** Runs one command and returns its exit status. */
  public static int executeCommand(String... arguments) {
    return new CommandLine(new BenchMain())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(
            (failure, commandLine, _) -> {
              Throwable cause =
                  failure instanceof ExecutionException
                      ? requireNonNull(failure.getCause())
                      : failure;
              if (cause instanceof SQLException
                  || cause instanceof IllegalArgumentException
                  || cause instanceof IOException) {
                commandLine
                    .getErr()
                    .println(
                        "error: " + (cause instanceof IOException ? cause : cause.getMessage()));
                return 1;
              }
              throw failure;
            })
        .execute(arguments);
  }
}
