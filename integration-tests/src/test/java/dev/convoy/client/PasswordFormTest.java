package dev.convoy.client;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Passwords that a role supplies in a stored form. */
class PasswordFormTest {
  private static final String KEY = "A".repeat(43) + "=";

  private SqlClient administrator;
  private SqlClient user;

  @BeforeEach
  void createRole() throws SQLException {
    administrator = TestCluster.getShared().connectAs(1, "convoy");
    administrator.execute("CREATE USER password_form_user");
    user = TestCluster.getShared().connectAs(1, "password_form_user");
  }

  @AfterEach
  void dropRole() throws SQLException {
    user.close();
    administrator.execute("DROP ROLE password_form_user");
    administrator.close();
  }

  @Test
  void refusesAnMd5Hash() {
    administrator.assertFails("0A000", formatChange("md5" + "0123456789abcdef".repeat(2)));
  }

  @Test
  void limitsTheCostOfAVerifier() throws SQLException {
    user.execute(formatVerifierChange(100_000, "AAAA"));
    user.assertFails("22023", formatVerifierChange(100_001, "AAAA"));
    user.assertFails("22023", formatVerifierChange(99_999_999, "AAAA"));
    user.assertFails("22023", formatVerifierChange(4096, "AAAA".repeat(1000)));
    user.assertFails("22023", formatVerifierChange(4096, "A"));
    administrator.execute(formatVerifierChange(600_000, "AAAA"));
  }

  private static String formatVerifierChange(int iterationCount, String salt) {
    return formatChange("SCRAM-SHA-256$%d:%s$%s:%s".formatted(iterationCount, salt, KEY, KEY));
  }

  private static String formatChange(String password) {
    return "ALTER ROLE password_form_user PASSWORD '" + password + "'";
  }
}
