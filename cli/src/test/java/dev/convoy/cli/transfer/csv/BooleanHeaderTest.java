package dev.convoy.cli.transfer.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cli.transfer.table.ValueOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BooleanHeaderTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x,true\ny,false\n",
        "x;FALSE\ny;\n\nz;TRUE\n",
        "true\nfalse\n",
        "x,true,false\ny,true,false\n"
      })
  void refusesABooleanAboveBooleans(String content) {
    assertThatThrownBy(() -> readColumnNames(content)).hasMessageContaining("--no-header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "label,true\na,12\n",
        "label,true\n",
        "label,true\na,\n",
        "predicted,true\ntrue,false\n",
        "label,true,false\na,3,4\n",
        "label,active\na,true\n"
      })
  void acceptsAHeader(String content) throws IOException {
    assertThat(readColumnNames(content))
        .containsExactly(content.lines().findFirst().orElseThrow().split(",", -1));
  }

  private List<String> readColumnNames(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("flags.csv"), content);
    return new CsvFile(file, new CsvOptions(), new ValueOptions()).readColumnNames();
  }
}
