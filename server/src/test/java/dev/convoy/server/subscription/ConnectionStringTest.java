package dev.convoy.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionStringTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "host=db dbname= password=secret",
        "host=db user= sslpassword=secret",
        "host=db user=app;password=secret",
        "host=db dbname=postgresql://app:secret@db/app"
      })
  void refusesPasswordInOtherValue(String text) {
    assertThatThrownBy(() -> ConnectionString.parseProperties(text))
        .hasMessageContaining("contains a password")
        .hasMessageNotContaining("secret");
  }

  @Test
  void verifiesCertificateIfRootIsNamed() {
    assertThat(ConnectionString.parseProperties("host=db sslmode=require sslrootcert=ca.crt"))
        .containsEntry("sslmode", "verify-ca");
    assertThat(ConnectionString.parseProperties("host=db sslmode=require"))
        .containsEntry("sslmode", "require");
    assertThat(ConnectionString.parseProperties("host=db sslrootcert=system"))
        .containsEntry("sslmode", "verify-full")
        .containsKey("sslfactory");
    assertThatThrownBy(
            () -> ConnectionString.parseProperties("host=db sslmode=require sslrootcert=system"))
        .hasMessageContaining("verify-full");
  }
}
