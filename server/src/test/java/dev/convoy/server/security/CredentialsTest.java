package dev.convoy.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CredentialsTest {
  private CredentialsGenerator generator;
  private Path verifierFile;

  @BeforeEach
  void createCredentials(@TempDir Path directory) throws Exception {
    generator = new CredentialsGenerator(directory);
    generator.createCredentials(List.of());
    verifierFile = generator.getNodeDirectory().resolve(Credentials.ADMINISTRATOR_VERIFIER);
  }

  @Test
  void refusesAnEmptyPasswordFile() throws Exception {
    String verifier = Files.readString(verifierFile);
    for (String content : List.of("", " \n", "\0\0\0", "\0".repeat(134))) {
      Files.writeString(generator.getPasswordFile(), content);
      assertThatThrownBy(() -> generator.createCredentials(List.of()))
          .hasMessageContaining(generator.getPasswordFile() + " has an empty password");
      assertThat(verifierFile).hasContent(verifier);
    }
  }

  @Test
  void loadsNoVerifierOfAnEmptyPassword() throws Exception {
    for (String content :
        List.of("", "\n", "\0".repeat(134), PasswordVerifier.parse("").toStoredForm())) {
      Files.writeString(verifierFile, content);
      assertThatThrownBy(() -> Credentials.load(generator.getNodeDirectory()))
          .hasMessageContaining(verifierFile + " has an empty password");
    }
    Files.delete(generator.getPasswordFile());
    assertThatThrownBy(() -> generator.createCredentials(List.of()))
        .hasMessageContaining(verifierFile + " has an empty password");
  }

  @Test
  void keepsTheAuthorityAndThePasswordAfterAnInterruptedRun() throws Exception {
    String certificate = Files.readString(generator.getAuthorityCertificate());
    String password = Files.readString(generator.getPasswordFile()).strip();
    Files.writeString(generator.directory().resolve("authority.p12.tmp"), "incomplete");
    Files.writeString(generator.getNodeDirectory().resolve("node.key.tmp"), "incomplete");
    Files.writeString(verifierFile, "");
    generator.createCredentials(List.of());

    Credentials credentials = Credentials.load(generator.getNodeDirectory());
    assertThat(credentials.administratorPassword().matchesPassword(password)).isTrue();
    assertThat(generator.getAuthorityCertificate()).hasContent(certificate);
    assertThat(Files.getPosixFilePermissions(credentials.tlsFiles().privateKey()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }
}
