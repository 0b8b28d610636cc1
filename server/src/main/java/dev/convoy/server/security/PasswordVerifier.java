package dev.convoy.server.security;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** What the server keeps of a SCRAM-SHA-256 password (RFC 5802). */
public record PasswordVerifier(
    int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  static final int ITERATION_COUNT = 4096;
  static final int SALT_BYTES = 16;
  private static final int KEY_BITS = 256;
  private static final int MAX_ITERATION_COUNT = 100_000;
  private static final int MAX_SALT_BYTES = 1024;

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final String BASE64 = "([A-Za-z0-9+/]+=*)";
  private static final Pattern STORED_FORM =
      Pattern.compile("SCRAM-SHA-256\\$([1-9]\\d{0,8}):" + BASE64 + "\\$" + BASE64 + ":" + BASE64);
  private static final Pattern MD5_FORM = Pattern.compile("md5[0-9a-f]{32}");

  /** Returns the verifier of a password, or decodes one that is in PostgreSQL's stored form. */
  public static PasswordVerifier parse(String passwordOrStoredForm) {
    if (MD5_FORM.matcher(passwordOrStoredForm).matches()) {
      throw SqlException.createUnsupported(
          "a password in MD5 form instead of SCRAM-SHA-256 or text");
    }
    Matcher matcher = STORED_FORM.matcher(passwordOrStoredForm);
    if (!matcher.matches()) {
      return derive(passwordOrStoredForm, createRandomBytes(SALT_BYTES), ITERATION_COUNT);
    }
    return new PasswordVerifier(
        Integer.parseInt(matcher.group(1)),
        decodeField("salt", matcher.group(2)),
        decodeField("stored key", matcher.group(3)),
        decodeField("server key", matcher.group(4)));
  }

  /** Raises 22023 if checking a password against this verifier would take long. */
  public void checkCost() {
    if (iterationCount > MAX_ITERATION_COUNT || salt.length > MAX_SALT_BYTES) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the password verifier has %d iterations and %d bytes of salt; the limits are %d and %d, except for a superuser"
              .formatted(iterationCount, salt.length, MAX_ITERATION_COUNT, MAX_SALT_BYTES));
    }
  }

  private static byte[] decodeField(String fieldName, String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException failure) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the " + fieldName + " of the password verifier is not valid Base64",
          failure);
    }
  }

  public String toStoredForm() {
    Base64.Encoder encoder = Base64.getEncoder();
    return "SCRAM-SHA-256$%d:%s$%s:%s"
        .formatted(
            iterationCount,
            encoder.encodeToString(salt),
            encoder.encodeToString(storedKey),
            encoder.encodeToString(serverKey));
  }

  public boolean matchesPassword(String password) {
    return !password.isEmpty() && isDerivedFrom(password);
  }

  boolean isDerivedFrom(String password) {
    return MessageDigest.isEqual(storedKey, derive(password, salt, iterationCount).storedKey());
  }

  static byte[] createRandomBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  private static PasswordVerifier derive(String password, byte[] salt, int iterationCount) {
    byte[] salted;
    try {
      salted =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(
                  new PBEKeySpec(
                      SaslPrep.preparePassword(password).toCharArray(),
                      salt,
                      iterationCount,
                      KEY_BITS))
              .getEncoded();
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("could not derive a SCRAM key", failure);
    }
    return new PasswordVerifier(
        iterationCount,
        salt,
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted)),
        ScramFunctions.serverKey(MECHANISM, salted));
  }
}
