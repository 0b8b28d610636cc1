package dev.convoy.distributed.schedule;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Divides all pairs of a sending and a receiving node into <em>cells</em>, whose messages pass
 * through one node. The larger side, of n nodes, is split into about sqrt(n) rows, and the other
 * side into columns of about a row's size. So 64 x 64 pairs need 64 x 14 messages, and 64 x 8 need
 * 120.
 */
public final class ForwardingGrid {
  private ForwardingGrid() {}

  /** The forwarder is one of the cell's nodes, and forwards no other cell of the grid. */
  @SuppressWarnings("ArrayRecordComponent") // Cells are never compared.
  public record Cell(int forwarderNodeId, int[] senderNodeIds, int[] receiverNodeIds) {
    public boolean hasSender(int nodeId) {
      return containsNode(senderNodeIds, nodeId);
    }

    public boolean hasReceiver(int nodeId) {
      return containsNode(receiverNodeIds, nodeId);
    }

    private static boolean containsNode(int[] nodeIds, int nodeId) {
      for (int candidate : nodeIds) {
        if (candidate == nodeId) {
          return true;
        }
      }
      return false;
    }
  }

  /**
   * Returns the cells, or none if {@code policy} leaves the messages direct. {@code rotation}
   * selects the forwarders within their rows.
   */
  public static List<Cell> createCells(
      int[] senderNodeIds, int[] receiverNodeIds, int rotation, ForwardingPolicy policy) {
    if (!policy.isForwarded(senderNodeIds.length, receiverNodeIds.length)) {
      return List.of();
    }
    boolean hasSenderRows = senderNodeIds.length >= receiverNodeIds.length;
    int[] larger = hasSenderRows ? senderNodeIds : receiverNodeIds;
    int[] smaller = hasSenderRows ? receiverNodeIds : senderNodeIds;
    int rowCount = getMaxGroupCount(larger.length);
    int columnCount =
        Math.clamp(Math.round((double) smaller.length / rowCount), 1, larger.length / rowCount);
    List<Cell> cells = new ArrayList<>();
    int[][] rows = new int[rowCount][];
    Arrays.setAll(
        rows,
        i ->
            Arrays.copyOfRange(
                larger, i * larger.length / rowCount, (i + 1) * larger.length / rowCount));
    // In a square grid of equal sides, each forwarder is then in its own row and its own column.
    int offset = smaller.length == larger.length ? 0 : rotation;
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      int[] column = new int[Math.ceilDiv(smaller.length - columnIndex, columnCount)];
      for (int i = 0; i < column.length; i++) {
        column[i] = smaller[columnIndex + i * columnCount];
      }
      for (int[] row : rows) {
        int forwarderNodeId = row[(offset * columnCount + columnIndex) % row.length];
        cells.add(
            hasSenderRows
                ? new Cell(forwarderNodeId, row, column)
                : new Cell(forwarderNodeId, column, row));
      }
    }
    return cells;
  }

  /** Returns the most rows or columns into which a side of up to {@code nodeCount} is split. */
  static int getMaxGroupCount(int nodeCount) {
    return (int) Math.ceil(Math.sqrt(nodeCount));
  }
}
