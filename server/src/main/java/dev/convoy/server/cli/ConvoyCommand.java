package dev.convoy.server.cli;

import java.io.IOException;
import java.sql.SQLException;
import dev.convoy.types.SqlException;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. The launcher passes {@code bench} to another program. */
@Command(name = "convoy", description = "A sharded, replicated SQL database.", version = "Convoy 0.1.0", mixinStandardHelpOptions = true,
    showDefaultValues = true, sortOptions = false, scope = ScopeType.INHERIT, usageHelpAutoWidth = true,
    subcommands = {ClusterCommand.class, NodeCommand.class, CredentialsCommand.class, ConvoyCommand.BenchCommand.class})
public final class ConvoyCommand {
  @Command(name = "bench", description = "Generate, run and verify the freight benchmark.")
  static final class BenchCommand {}

  private ConvoyCommand() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ConvoyCommand()).setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command)).execute(arguments));
  }

  private static int reportFailure(Exception failure, CommandLine command) throws Exception {
    String message = switch (failure) {
      case java.nio.file.FileSystemException exception -> exception.toString();
      case IOException _, SQLException _, SqlException _, IllegalArgumentException _ -> String.valueOf(failure.getMessage());
      default -> throw failure;
    };
    command.getErr().println("convoy: " + message);
    return 1;
  }
}
