package dev.convoy.server.session;

import dev.convoy.parser.syntax.Statement;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the statements that control the transaction and the settings. */
record ControlStatementRunner(
    TransactionState transactions,
    Settings initialSettings,
    ClientChannel client,
    BooleanSupplier isSuperuser,
    Consumer<Settings> roleCheck) {
  /** A session retains several copies of its settings, without a reservation. */
  private static final int MAX_VALUE_LENGTH = 10_000;

  StatementResult beginBlock(Statement.Begin begin) {
    if (transactions.getStatus() == TransactionStatus.IN_BLOCK) {
      client.sendNotice(
          SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    }
    setModes(begin.modes(), false);
    transactions.beginBlock();
    return new StatementResult.Command(begin.commandTag());
  }

  StatementResult endBlock(boolean isCommit, StatementTrace trace) {
    if (transactions.getStatus() == TransactionStatus.IDLE) {
      client.sendNotice(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    if (!isCommit || transactions.getStatus() == TransactionStatus.FAILED) {
      if (isCommit) {
        trace.setFailure(
            new SqlException(
                SqlState.IN_FAILED_SQL_TRANSACTION,
                "the transaction had failed, and is rolled back"));
      }
      transactions.rollBack();
      return new StatementResult.Command("ROLLBACK");
    }
    trace.measurePhase(Phase.COMMIT, transactions::commit).ifPresent(trace::setCommitVersion);
    return new StatementResult.Command("COMMIT");
  }

  void setModes(Statement.TransactionModes modes, boolean isSessionDefault) {
    if (modes.isolationLevel() != null) {
      transactions.changeSetting(
          isSessionDefault ? Setting.DEFAULT_TRANSACTION_ISOLATION : Setting.TRANSACTION_ISOLATION,
          modes.isolationLevel(),
          !isSessionDefault);
    }
    if (modes.isReadOnly() != null) {
      transactions.changeSetting(
          isSessionDefault ? Setting.DEFAULT_TRANSACTION_READ_ONLY : Setting.TRANSACTION_READ_ONLY,
          modes.isReadOnly().toString(),
          !isSessionDefault);
    }
  }

  /** A null {@code value} restores the session's initial value. */
  void changeSetting(String name, @Nullable String value, boolean isLocal) {
    if (value != null && value.length() > MAX_VALUE_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the value of parameter \"%s\" has %d characters; the limit is %d"
              .formatted(name, value.length(), MAX_VALUE_LENGTH));
    }
    if (Settings.isCustomName(name)) {
      transactions.changeCustomSetting(
          name, value == null ? initialSettings.findCustomValue(name).orElse("") : value, isLocal);
      return;
    }
    Setting setting = Setting.getByName(name);
    if (value != null) {
      initialSettings.checkLimit(setting, value, isSuperuser);
      if (setting == Setting.ROLE) {
        roleCheck.accept(initialSettings.withValue(setting, value));
      }
    }
    transactions.changeSetting(
        setting, value == null ? initialSettings.getValue(setting) : value, isLocal);
  }

  /** A null {@code name} resets all settings. */
  void resetSetting(@Nullable String name) {
    if (name == null) {
      transactions.resetSettings(initialSettings);
    } else {
      changeSetting(name, null, false);
    }
  }

  StatementResult.Rows showSetting(Statement.ShowSetting show) {
    if (show.name() == null) {
      return StatementResult.Rows.of(
          ResultColumns.ofText("name", "setting", "description"),
          Arrays.stream(Setting.values())
              .map(setting -> List.of(setting.getParameterName(), getShownValue(setting), ""))
              .toList(),
          "SHOW");
    }
    String name =
        Settings.isCustomName(show.name())
            ? show.name()
            : Setting.getByName(show.name()).getParameterName();
    return StatementResult.Rows.of(
        ResultColumns.ofText(name), List.of(List.of(getShownValue(name))), "SHOW");
  }

  /** Raises 42704 if the parameter {@code name} is not defined. */
  String getShownValue(String name) {
    return transactions
        .getSettings()
        .findCustomValue(name)
        .orElseGet(() -> getShownValue(Setting.getByName(name)));
  }

  private String getShownValue(Setting setting) {
    return transactions.getSettings().getShownValue(setting, transactions::readLatestSnapshot);
  }
}
