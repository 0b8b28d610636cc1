package dev.convoy.storage.table;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Collects the patches of rows that move into one new segment, or into new recent rows. */
public final class MovedPatches {
  private final List<Patch> patches = new ArrayList<>();

  private record Patch(int position, RowPatches source, int entry, long version) {}

  /**
   * Moves all of {@code source}, except those for which {@code newPositions} returns a negative
   * number.
   */
  public static RowPatches movePatches(RowPatches source, IntUnaryOperator newPositions) {
    MovedPatches moved = new MovedPatches();
    for (int entry = 0; entry < source.getCount(); entry++) {
      int position = newPositions.applyAsInt(source.getLog().getPosition(entry));
      if (position >= 0) {
        moved.addPatch(position, source, entry);
      }
    }
    return moved.buildPatches();
  }

  /** Omits an aborted patch. Those of one row must be added in their order. */
  public void addPatch(int newPosition, RowPatches source, int entry) {
    if (!source.getStamp(entry).isAborted()) {
      patches.add(new Patch(newPosition, source, entry, source.getStamp(entry).getVersion()));
    }
  }

  public RowPatches buildPatches() {
    patches.sort(Comparator.comparingLong(Patch::version));
    RowPatches.Appender appender = RowPatches.NONE.startAppend(patches.size());
    patches.forEach(patch -> appender.copyPatch(patch.position(), patch.source(), patch.entry()));
    return appender.finishPatches();
  }
}
