package dev.convoy.cli.transfer.backup;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cluster.backup.JobStatus;
import dev.convoy.cluster.backup.RepositoryRequest;
import dev.convoy.server.statement.RepositoryRequests;
import dev.convoy.types.io.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.function.LongConsumer;
import org.postgresql.PGConnection;

/** Runs a request on a node, and again on the next one if that fails. */
record RepositoryClient(ConnectionOptions options) {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final int REPLY_TIMEOUT_MILLIS = 30_000;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Returns the lines of the report. {@code byteListener} gets the processed bytes so far. */
  List<String> runRequest(RepositoryRequest request, LongConsumer byteListener)
      throws SQLException, IOException, InterruptedException {
    for (int attempt = 0; ; attempt++) {
      try (Client client = Client.connectWithFixedSettings(options, attempt)) {
        client.connection().setNetworkTimeout(Runnable::run, REPLY_TIMEOUT_MILLIS);
        RepositoryRequest.Reply reply = sendRequest(client, request);
        while (reply.status().result() == null) {
          byteListener.accept(reply.status().byteCount());
          reply = sendRequest(client, new RepositoryRequest.Poll(reply.jobId()));
        }
        return ((JobStatus.Report) reply.status().result()).lines();
      } catch (SQLException failure) {
        if (attempt + 1 == MAX_ATTEMPT_COUNT
            || !String.valueOf(failure.getSQLState()).matches("08...|57P01")) {
          throw failure;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static RepositoryRequest.Reply sendRequest(Client client, RepositoryRequest request)
      throws SQLException, IOException {
    client.connection().clearWarnings();
    client
        .connection()
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(RepositoryRequests.SQL, new ByteArrayInputStream(RecordCodec.encode(request)));
    SQLWarning notice = client.connection().getWarnings();
    return RecordCodec.decode(
        Base64.getDecoder().decode(notice.getMessage()), RepositoryRequest.Reply.class);
  }
}
