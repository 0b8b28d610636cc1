package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.runtime.DurableFiles;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An ext4 image with a copy of a directory, mounted over that directory in a mount namespace of its
 * own. The mount ends with this process at the latest.
 */
final class LoopVolume {
  private final Path directory;
  private final Path image;
  private Process holder;
  private int mountCount;

  LoopVolume(Path directory) throws IOException {
    this.directory = directory.toAbsolutePath();
    image = Path.of(this.directory + ".img");
    CommandResult.run(
            Map.of(),
            List.of("mkfs.ext4", "-q", "-d", directory.toString(), image.toString(), "8G"))
        .getCheckedOutput();
    mountImage();
  }

  /** Returns why this machine cannot mount an image, if it cannot. */
  static Optional<String> findUnavailabilityReason() {
    try {
      Path probe = Files.createTempDirectory("loop-probe");
      CommandResult result =
          CommandResult.run(
              Map.of(),
              List.of(
                  "sh",
                  "-c",
                  "cd \"$0\" && mkdir mount && python3 -c '' && mkfs.ext4 -q image 8M && unshare --mount mount -o loop image mount",
                  probe.toString()));
      DurableFiles.deleteDirectory(probe);
      return result.exitStatus() == 0
          ? Optional.empty()
          : Optional.of("this machine allows no ext4 loop device: " + result.output().strip());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void mountImage() throws IOException {
    holder =
        new ProcessBuilder(
                "unshare",
                "--mount",
                "python3",
                "-c",
                Resources.readText("/history/loop_volume.py"),
                image.toString(),
                directory.toString(),
                Integer.toString(mountCount++))
            .redirectErrorStream(true)
            .start();
    String line = holder.inputReader().readLine();
    if (!"mounted".equals(line)) {
      holder.getOutputStream().close();
      throw new IOException(
          "cannot mount " + image + ": " + line + holder.inputReader().readAllAsString());
    }
  }

  /** Returns the start of a command line whose program sees the volume. */
  List<String> getCommandPrefix() {
    return List.of("nsenter", "--mount", "--target=" + holder.pid(), "--wd");
  }

  /** Drops the unsynced writes, and mounts the volume again. No process may be using it. */
  void cutPower() throws IOException, InterruptedException {
    unmountImage("cut");
    mountImage();
  }

  /** Replaces the directory by the content of the volume, and deletes the volume. */
  void moveContentBack() throws IOException, InterruptedException {
    Path copy = Path.of(directory + ".copy");
    CommandResult.run(
            Map.of(),
            List.of("cp", "-a", "/proc/" + holder.pid() + "/root" + directory, copy.toString()))
        .getCheckedOutput();
    unmountImage("unmount");
    Files.delete(image);
    DurableFiles.deleteDirectory(directory);
    Files.move(copy, directory);
  }

  private void unmountImage(String request) throws IOException, InterruptedException {
    try (Writer writer = holder.outputWriter()) {
      writer.write(request + "\n");
    }
    String output = holder.inputReader().readAllAsString();
    assertThat(holder.waitFor()).as(output).isZero();
  }
}
