package dev.convoy.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM-SHA-256 authentication, without channel binding. */
public final class ScramExchange {
  public static final String MECHANISM_NAME = "SCRAM-SHA-256";

  private static final Pattern CLIENT_FIRST =
      Pattern.compile("([ny],,)(n=[^,]*,r=([^,]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=([^,]+),r=([^,]+)),p=([A-Za-z0-9+/]{43}=)");
  private static final int NONCE_BYTES = 18;
  private static final byte[] MOCK_KEY = PasswordVerifier.createRandomBytes(32);

  private final PasswordVerifier verifier;
  private final String channelBinding;
  private final String clientFirstBare;
  private final String nonce;

  /** With a null {@code verifier} the exchange looks the same to the client, and fails. */
  public ScramExchange(
      String userName, @Nullable PasswordVerifier verifier, String clientFirstMessage) {
    Matcher matcher = matchMessage(CLIENT_FIRST, clientFirstMessage);
    this.verifier = verifier != null ? verifier : createMockVerifier(userName);
    channelBinding = encode(matcher.group(1).getBytes(UTF_8));
    clientFirstBare = matcher.group(2);
    nonce = matcher.group(3) + encode(PasswordVerifier.createRandomBytes(NONCE_BYTES));
  }

  public String getServerFirstMessage() {
    return "r=" + nonce + ",s=" + encode(verifier.salt()) + ",i=" + verifier.iterationCount();
  }

  /** Returns the server's final message, or nothing if the password is wrong. */
  public Optional<String> verifyProof(String clientFinalMessage) {
    Matcher matcher = matchMessage(CLIENT_FINAL, clientFinalMessage);
    String authMessage = clientFirstBare + "," + getServerFirstMessage() + "," + matcher.group(1);
    boolean isValid =
        matcher.group(2).equals(channelBinding)
            && matcher.group(3).equals(nonce)
            && ScramFunctions.verifyClientProof(
                PasswordVerifier.MECHANISM,
                Base64.getDecoder().decode(matcher.group(4)),
                verifier.storedKey(),
                authMessage);
    return isValid
        ? Optional.of(
            "v="
                + encode(
                    ScramFunctions.serverSignature(
                        PasswordVerifier.MECHANISM, verifier.serverKey(), authMessage)))
        : Optional.empty();
  }

  private static PasswordVerifier createMockVerifier(String userName) {
    byte[] salt =
        Arrays.copyOf(
            ScramFunctions.serverSignature(PasswordVerifier.MECHANISM, MOCK_KEY, userName),
            PasswordVerifier.SALT_BYTES);
    return new PasswordVerifier(PasswordVerifier.ITERATION_COUNT, salt, MOCK_KEY, MOCK_KEY);
  }

  private static Matcher matchMessage(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.matches()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return matcher;
  }

  private static String encode(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
