package dev.convoy.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Creates a cluster's credentials with the JDK's keytool. The certificate authority and the
 * password are kept if they exist, so that a certificate for more hosts is valid in the running
 * cluster.
 */
public record CredentialsGenerator(Path directory) {
  private static final String VALIDITY_DAYS = "3650";
  private static final int PASSWORD_BYTES = 18;
  // The key store is protected by the permissions of its directory.
  private static final String STORE_PASSWORD = "unprotected";

  /** Returns the directory that every node needs a copy of. */
  public Path getNodeDirectory() {
    return directory.resolve("node");
  }

  public Path getPasswordFile() {
    return directory.resolve("password");
  }

  public Path getRecoveryPasswordFile() {
    return directory.resolve("recovery-password");
  }

  public Path getAuthorityCertificate() {
    return getNodeDirectory().resolve(Credentials.AUTHORITY_CERTIFICATE);
  }

  /** Issues a node certificate that is valid for {@code hosts}, and for loopback. */
  public void createCredentials(List<String> hosts)
      throws IOException, InterruptedException, GeneralSecurityException {
    DurableFiles.createDirectory(getNodeDirectory());
    for (Path secretDirectory : List.of(directory, getNodeDirectory())) {
      Files.setPosixFilePermissions(secretDirectory, PosixFilePermissions.fromString("rwx------"));
    }
    // keytool overwrites its key store in place, so it gets a copy.
    Files.deleteIfExists(getTemporaryStoreFile());
    if (Files.exists(getStoreFile())) {
      Files.copy(getStoreFile(), getTemporaryStoreFile());
    } else {
      if (Files.exists(getAuthorityCertificate())) {
        throw new IOException(
            getStoreFile()
                + " is missing, and running nodes would not trust a new authority; put it back, or use another --directory");
      }
      createKeyPair(
          "authority",
          "-dname",
          "CN=Convoy authority",
          "-ext",
          "bc:critical=ca:true",
          "-ext",
          "ku:critical=keyCertSign");
    }
    createPassword(getPasswordFile(), Credentials.ADMINISTRATOR_VERIFIER);
    createPassword(getRecoveryPasswordFile(), Credentials.RECOVERY_VERIFIER);
    String alias = "node-" + UUID.randomUUID();
    String names =
        Stream.concat(hosts.stream(), Stream.of("localhost", "127.0.0.1"))
            .distinct()
            .map(host -> (host.matches("[\\d.]+|.*:.*") ? "ip:" : "dns:") + host)
            .collect(Collectors.joining(","));
    createKeyPair(
        alias,
        "-signer",
        "authority",
        "-dname",
        "CN=Convoy node",
        "-ext",
        "san=" + names,
        "-ext",
        "eku=serverAuth,clientAuth");
    DurableFiles.publishFile(getTemporaryStoreFile(), getStoreFile());
    KeyStore store = KeyStore.getInstance(getStoreFile().toFile(), STORE_PASSWORD.toCharArray());
    writeCertificate(getAuthorityCertificate(), store.getCertificate("authority"));
    writeCertificate(
        getNodeDirectory().resolve(Credentials.NODE_CERTIFICATE), store.getCertificate(alias));
    writeSecret(
        getNodeDirectory().resolve(Credentials.NODE_KEY),
        formatPem("PRIVATE KEY", store.getKey(alias, STORE_PASSWORD.toCharArray()).getEncoded()));
  }

  /** An operator may have written {@code passwordFile}, or deleted it and kept the verifier. */
  private void createPassword(Path passwordFile, String verifierName) throws IOException {
    Path verifierFile = getNodeDirectory().resolve(verifierName);
    if (!Files.exists(passwordFile) && !Files.exists(verifierFile)) {
      writeSecret(
          passwordFile,
          HexFormat.of().formatHex(PasswordVerifier.createRandomBytes(PASSWORD_BYTES)) + "\n");
    }
    PasswordVerifier verifier =
        Credentials.readVerifier(Files.exists(passwordFile) ? passwordFile : verifierFile);
    writeSecret(verifierFile, verifier.toStoredForm() + "\n");
  }

  private Path getTemporaryStoreFile() {
    return DurableFiles.getTemporaryFile(getStoreFile());
  }

  private Path getStoreFile() {
    return directory.resolve("authority.p12");
  }

  private void createKeyPair(String alias, String... options)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-alias",
                alias,
                "-keyalg",
                "EC",
                "-groupname",
                "secp256r1",
                "-startdate",
                "-1d",
                "-validity",
                VALIDITY_DAYS,
                "-keystore",
                getTemporaryStoreFile().toString(),
                "-storepass",
                STORE_PASSWORD));
    command.addAll(List.of(options));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("keytool failed: " + output.strip());
    }
  }

  private static void writeSecret(Path file, String text) throws IOException {
    DurableFiles.replaceFile(
        file,
        text.getBytes(UTF_8),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  private static void writeCertificate(Path file, Certificate certificate)
      throws IOException, GeneralSecurityException {
    DurableFiles.replaceFile(
        file, formatPem("CERTIFICATE", certificate.getEncoded()).getBytes(UTF_8));
  }

  private static String formatPem(String label, byte[] encoded) {
    return "-----BEGIN "
        + label
        + "-----\n"
        + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded)
        + "\n-----END "
        + label
        + "-----\n";
  }
}
