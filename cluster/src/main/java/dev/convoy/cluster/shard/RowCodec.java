package dev.convoy.cluster.shard;

import com.google.common.collect.Lists;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import java.util.List;

/** Encodes the keys and the rows of a lookup. */
public final class RowCodec {
  private RowCodec() {}

  public static byte[] encodeBatch(Batch batch) {
    ByteWriter output = new ByteWriter();
    BatchCodec.write(batch, output);
    return output.toByteArray();
  }

  public static Batch decodeBatch(byte[] bytes, TableDescriptor table, List<Integer> ordinals) {
    return BatchCodec.read(new ByteReader(bytes), listTypes(table, ordinals));
  }

  static List<SqlType> listTypes(TableDescriptor table, List<Integer> ordinals) {
    return Lists.transform(
        ordinals,
        ordinal ->
            ordinal == TableDescriptor.ROW_ID_ORDINAL
                ? SqlType.BIGINT
                : table.columns().get(ordinal).type());
  }
}
