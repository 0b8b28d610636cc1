package dev.convoy.runtime;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Gets the JDK's AES-GCM compiled. Only fully optimized code uses the CPU's instructions for it,
 * and TLS alone calls it often enough for that only after some 100 MB
 * (journal/decisions/execution/large_results.md).
 */
public final class CipherWarmUp {
  private static final int RECORD_COUNT = 40_000;
  private static final int MAX_RECORD_BYTES = 16 << 10;
  private static final int SMALL_RECORD_BYTES = 200;
  private static final int FULL_RECORD_PERIOD = 50;
  private static final int TAG_BITS = 128;
  private static final int NONCE_BYTES = 12;

  private CipherWarmUp() {}

  public static void encryptAndDecryptRecords() {
    try {
      Cipher encryption = Cipher.getInstance("AES/GCM/NoPadding");
      Cipher decryption = Cipher.getInstance(encryption.getAlgorithm());
      SecretKeySpec key = new SecretKeySpec(new byte[32], "AES");
      ByteBuffer buffer = ByteBuffer.allocate(2 * MAX_RECORD_BYTES);
      for (int index = 0; index < RECORD_COUNT; index++) {
        GCMParameterSpec nonce =
            new GCMParameterSpec(TAG_BITS, ByteBuffer.allocate(NONCE_BYTES).putInt(index).array());
        buffer
            .clear()
            .limit(
                1
                    + (index % FULL_RECORD_PERIOD == 0
                        ? MAX_RECORD_BYTES
                        : index % SMALL_RECORD_BYTES));
        encryption.init(Cipher.ENCRYPT_MODE, key, nonce);
        transformInPlace(encryption, buffer);
        decryption.init(Cipher.DECRYPT_MODE, key, nonce);
        transformInPlace(decryption, buffer);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  private static void transformInPlace(Cipher cipher, ByteBuffer buffer)
      throws GeneralSecurityException {
    cipher.updateAAD(new byte[5]);
    ByteBuffer input = buffer.duplicate();
    cipher.doFinal(input, buffer.clear());
    buffer.flip();
  }
}
