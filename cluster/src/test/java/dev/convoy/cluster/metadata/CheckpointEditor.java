package dev.convoy.cluster.metadata;

import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;

/** Changes the stored checkpoint of a stopped metadata replica. */
public final class CheckpointEditor {
  private CheckpointEditor() {}

  public static void setClusterVersion(Path imageFile, ClusterVersion version) throws IOException {
    MetadataCheckpoint.Image image = MetadataCheckpoint.readImage(imageFile.getParent());
    DurableFiles.writeFile(
        imageFile,
        RecordCodec.encode(
            new MetadataCheckpoint.Image(
                image.index(),
                image.topology(),
                image.epochs(),
                image.commitLog(),
                image.catalog(),
                image.archive(),
                image.rewrites(),
                version,
                image.locks(),
                image.sequences(),
                image.resharding())));
  }
}
