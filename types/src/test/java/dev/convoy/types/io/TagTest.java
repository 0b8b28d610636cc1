package dev.convoy.types.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.Tag;
import java.util.List;
import org.junit.jupiter.api.Test;

class TagTest {
  sealed interface Original {
    enum Mode {
      SHARED,
      EXCLUSIVE
    }

    record Lock(long tableId, Original.Mode mode) implements Original {}

    record Unlock(long tableId) implements Original {}

    record Entry(List<Original> commands) {}
  }

  sealed interface Renamed {
    enum Mode {
      @Tag("EXCLUSIVE")
      WRITE,
      SHARED
    }

    record Unlock(long tableId) implements Renamed {}

    @Tag("Lock")
    record Acquire(long relationId, Renamed.Mode mode) implements Renamed {}

    record Entry(List<Renamed> commands) {}
  }

  @Test
  void encodesRenamedRecordsAndConstantsUnderTheirTags() {
    byte[] stored =
        RecordCodec.encode(
            new Original.Entry(
                List.of(
                    new Original.Lock(1, Original.Mode.EXCLUSIVE),
                    new Original.Lock(2, Original.Mode.SHARED),
                    new Original.Unlock(1))));
    Renamed.Entry expected =
        new Renamed.Entry(
            List.of(
                new Renamed.Acquire(1, Renamed.Mode.WRITE),
                new Renamed.Acquire(2, Renamed.Mode.SHARED),
                new Renamed.Unlock(1)));

    assertThat(RecordCodec.decode(stored, Renamed.Entry.class)).isEqualTo(expected);
    assertThat(RecordCodec.encode(expected)).isEqualTo(stored);
  }
}
