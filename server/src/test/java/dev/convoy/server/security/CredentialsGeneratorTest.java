package dev.convoy.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsGeneratorTest {
  @Test
  void replacesNeitherPasswordNorAuthorityAfterTheyWereMovedAway(@TempDir Path directory)
      throws Exception {
    CredentialsGenerator generator = new CredentialsGenerator(directory);
    generator.createCredentials(List.of());
    Path verifierFile = generator.getNodeDirectory().resolve(Credentials.ADMINISTRATOR_VERIFIER);
    String verifier = Files.readString(verifierFile);
    String authority = Files.readString(generator.getAuthorityCertificate());

    Files.delete(generator.getPasswordFile());
    generator.createCredentials(List.of("node2"));
    assertThat(verifierFile).hasContent(verifier);

    Files.delete(directory.resolve("authority.p12"));
    assertThatThrownBy(() -> generator.createCredentials(List.of("node3")))
        .hasMessageContaining("authority.p12 is missing");
    assertThat(generator.getAuthorityCertificate()).hasContent(authority);
  }
}
