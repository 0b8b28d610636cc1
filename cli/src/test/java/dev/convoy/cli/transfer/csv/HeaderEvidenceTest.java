package dev.convoy.cli.transfer.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cli.transfer.table.NewTablePlanner;
import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.cli.transfer.table.ValueOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class HeaderEvidenceTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x,true\ny,false\n",
        "x;FALSE\ny;\n\nz;TRUE\n",
        "true\nfalse\n",
        "email,true\nsms,false\npush,true\n",
        "Private Label,true\nOrganic,false\nFrozen,true\n",
        "Tesco,true\nIBM,false\nSAP,true\n",
        "Broadway,true\n5 Main St,false\n7 Oak Ave,true\n",
        "x,true,false\ny,true,false\n",
        "Hamburg,DE\nLyon,FR\n",
        "Hamburg,DE\n",
        "Hamburg\nLyon\nRome\n",
        "Kansas City;US\nLyon;FR\nRome;IT\n",
        "alice,admin\nbob,user\nCarol,user\nDan,user\n",
        "ann@example.com,Ann\nbob@example.com,Bob\n",
        "Hamburg,2026-01-05T10:00:00Z\nLyon,2026-01-06T10:00:00Z\n",
        "Hamburg,5 Jan 2026\nLyon,6 Jan 2026\n",
        "Hamburg,12a\nLyon,12\nRome,7\n",
        "Hamburg,n/a\nLyon,12\nRome,7\n",
        "Hamburg,A1\nLyon,12\nRome,B3\nOslo,C4\n",
        "Hamburg,unknown\nLyon,FR\nRome,IT\n",
        "title,Titel\nsave,Speichern\nname,Name\n"
      })
  void refusesAFirstRowThatCouldBeData(String content) {
    assertThatThrownBy(() -> readColumnNames(content)).hasMessageContaining("--no-header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "label,true\na,12\n",
        "label,true\na,\n",
        "predicted,true\ntrue,false\n",
        "label,true,false\na,3,4\n",
        "label,active\na,true\n",
        "city,country\nHamburg,DE\n",
        "name,hobby\nAnn,chess\n",
        "carrier_id,remark\nab,late\n",
        "name\nAnn\n",
        "stadt,land\nHamburg,DE\nLyon,FR\nRom,IT\n",
        "ort,plz\nDresden,01067\n",
        "q1,q2\n5,6\n",
        "kunde,adresse\nann,ann@example.com\nbob,bob@example.com\n",
        "stadt,land\nhamburg,DE\nlyon,FR\n"
      })
  void acceptsAHeader(String content) throws Exception {
    assertThat(readColumnNames(content))
        .containsExactly(content.lines().findFirst().orElseThrow().split(",", -1));
  }

  @Test
  void takesAnOnlyRowOfNamesForAHeaderWithoutRows() {
    assertThatThrownBy(() -> readColumnNames("label,true\n")).hasMessageContaining("has no rows");
  }

  @Test
  void acceptsNamesWithLeadingUnderscores() throws Exception {
    assertThat(readColumnNames("_id,_v\n5,6\n")).containsExactly("id", "v");
  }

  @Test
  void acceptsADeclaredHeader() throws Exception {
    assertThat(readColumnNames("Tier,Farbe\nHund,Braun\n", "--header"))
        .containsExactly("tier", "farbe");
  }

  private List<String> readColumnNames(String content, String... options) throws Exception {
    Path file = Files.writeString(directory.resolve("rows.csv"), content);
    CsvFile csv =
        new CsvFile(
            file, CommandLine.populateCommand(new CsvOptions(), options), new ValueOptions());
    return new NewTablePlanner(1, List.of(), false)
        .planColumns(List.of(csv), new HashMap<>()).stream().map(TableColumn::name).toList();
  }
}
