package dev.convoy.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerListTest {
  @Test
  void parsesEntriesInIdOrder() {
    assertThat(PeerList.parse("2=db-2.example:6000/data, 1=10.0.0.1 # first\r\n\n3=[::1]/gateway"))
        .containsExactly(
            new NodeDescriptor(1, "10.0.0.1", 5545, List.of(NodeRole.DATA, NodeRole.METADATA)),
            new NodeDescriptor(2, "db-2.example", 6001, List.of(NodeRole.DATA)),
            new NodeDescriptor(3, "::1", 5545, List.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "db1, expected ID=HOST",
    "1=a 1=b, listed twice",
    "0=a, node id 0",
    "1=a:70000, port 70000"
  })
  void refusesInvalidEntries(String text, String messagePart) {
    assertThatThrownBy(() -> PeerList.parse(text)).hasMessageContaining(messagePart);
  }
}
