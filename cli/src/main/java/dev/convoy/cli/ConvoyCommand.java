package dev.convoy.cli;

import static java.util.Objects.requireNonNull;

import dev.convoy.cli.transfer.ImportCommand;
import dev.convoy.cli.transfer.backup.BackupCommand;
import dev.convoy.cli.transfer.backup.RestoreCommand;
import dev.convoy.cluster.NodeBuild;
import dev.convoy.types.SqlException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. The launcher passes {@code bench} to another program. */
@Command(
    name = "convoy",
    description = "A sharded, replicated SQL database.",
    version = "Convoy " + NodeBuild.LOCAL_VERSION,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    scope = ScopeType.INHERIT,
    usageHelpAutoWidth = true,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      NodeCommand.class,
      CredentialsCommand.class,
      AdminCommand.class,
      ImportCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      RepositoryCommand.class,
      ConvoyCommand.BenchCommand.class
    })
public final class ConvoyCommand {
  @Command(name = "bench", description = "Generate, run and verify the freight benchmark.")
  static final class BenchCommand {}

  private ConvoyCommand() {}

  public static void main(String[] arguments) {
    // The default locale selects the digits of %d, which also formats SQL and file names.
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    System.exit(executeCommand(arguments));
  }

  /** Returns the exit status. */
  public static int executeCommand(String... arguments) {
    CommandLine commandLine = new CommandLine(new ConvoyCommand());
    limitHostArguments(commandLine);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command))
        .execute(arguments);
  }

  /**
   * Makes --hosts take one argument, so that it does not consume the positional parameters after
   * it.
   */
  private static void limitHostArguments(CommandLine command) {
    CommandLine.Model.OptionSpec hosts = command.getCommandSpec().findOption("--hosts");
    if (hosts != null) {
      command.getCommandSpec().remove(hosts).addOption(hosts.toBuilder().arity("1").build());
    }
    command.getSubcommands().values().forEach(ConvoyCommand::limitHostArguments);
  }

  private static int reportFailure(Exception failure, CommandLine command) throws Exception {
    Throwable cause =
        failure instanceof ExecutionException ? requireNonNull(failure.getCause()) : failure;
    String message =
        switch (cause) {
          case java.nio.file.NoSuchFileException exception ->
              "no such file or directory: " + exception.getFile();
          case java.nio.file.FileSystemException exception -> exception.toString();
          case IOException _, SQLException _, SqlException _, IllegalArgumentException _ ->
              String.valueOf(cause.getMessage());
          default -> throw failure;
        };
    command.getErr().println("convoy: " + message);
    return 1;
  }
}
