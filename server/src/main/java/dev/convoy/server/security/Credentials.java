package dev.convoy.server.security;

import dev.convoy.transport.TransportConfiguration.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a node's credentials directory.
 *
 * @param tlsContext serves SQL and HTTP clients
 * @param administratorPassword applies until ALTER ROLE sets another
 * @param recoveryPassword applies on the HTTP port while the node is not up; null if there is none
 */
public record Credentials(
    TlsFiles tlsFiles,
    SSLContext tlsContext,
    PasswordVerifier administratorPassword,
    @Nullable PasswordVerifier recoveryPassword) {
  static final String AUTHORITY_CERTIFICATE = "ca.crt";
  static final String NODE_CERTIFICATE = "node.crt";
  static final String NODE_KEY = "node.key";
  static final String ADMINISTRATOR_VERIFIER = "convoy.scram";
  static final String RECOVERY_VERIFIER = "recovery.scram";

  public static Credentials load(Path directory) throws IOException {
    PasswordVerifier password = readVerifier(directory.resolve(ADMINISTRATOR_VERIFIER));
    TlsFiles files =
        new TlsFiles(
            directory.resolve(AUTHORITY_CERTIFICATE),
            directory.resolve(NODE_CERTIFICATE),
            directory.resolve(NODE_KEY));
    var context =
        (JdkSslContext)
            SslContextBuilder.forServer(files.certificate().toFile(), files.privateKey().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    Path recoveryFile = directory.resolve(RECOVERY_VERIFIER);
    return new Credentials(
        files,
        context.context(),
        password,
        Files.exists(recoveryFile) ? readVerifier(recoveryFile) : null);
  }

  boolean isRecoveryPassword(String password) {
    return recoveryPassword != null && recoveryPassword.matchesPassword(password);
  }

  /** Reads a password or a verifier, and refuses the empty password in either form. */
  static PasswordVerifier readVerifier(Path file) throws IOException {
    String text = Files.readString(file).strip();
    PasswordVerifier verifier = PasswordVerifier.parse(text);
    // A power loss can leave zeros in a file that was not synced.
    if (text.contains("\0") || verifier.isDerivedFrom("")) {
      throw new IOException(
          file
              + " has an empty password or NUL bytes; write a password to the password file of 'convoy credentials', and run that command again");
    }
    return verifier;
  }
}
