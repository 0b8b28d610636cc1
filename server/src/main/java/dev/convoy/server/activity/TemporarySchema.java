package dev.convoy.server.activity;

import dev.convoy.parser.syntax.QualifiedName;
import java.util.concurrent.ThreadLocalRandom;

/** The names of the schemas that hold the temporary tables of one session each. */
public final class TemporarySchema {
  private static final String PREFIX = QualifiedName.TEMPORARY_SCHEMA + "_";

  private TemporarySchema() {}

  public static boolean isTemporary(String schema) {
    return schema.startsWith(PREFIX);
  }

  /** Returns a name that no other session has, also after a restart. */
  static String createName(int nodeId) {
    return PREFIX + nodeId + "_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  public static int getNodeId(String schema) {
    return Integer.parseInt(schema, PREFIX.length(), schema.lastIndexOf('_'), 10);
  }
}
