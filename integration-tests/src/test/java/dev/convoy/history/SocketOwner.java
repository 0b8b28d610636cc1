package dev.convoy.history;

import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the process behind a loopback connection through Linux's /proc, for connections whose bytes
 * are encrypted.
 */
final class SocketOwner {
  private static final int LOCAL_ADDRESS_FIELD = 1;
  private static final int REMOTE_ADDRESS_FIELD = 2;
  private static final int INODE_FIELD = 9;

  private SocketOwner() {}

  /** Returns the key of the process that holds the other end of {@code accepted}. */
  static int findOwner(Socket accepted, Map<Integer, Process> processes) throws IOException {
    Path link = Path.of("socket:[" + findInode(accepted.getPort(), accepted.getLocalPort()) + "]");
    return processes.entrySet().stream()
        .filter(entry -> hasDescriptor(entry.getValue(), link))
        .findFirst()
        .orElseThrow(() -> new IOException("no node holds " + link))
        .getKey();
  }

  private static String findInode(int localPort, int remotePort) throws IOException {
    String localSuffix = ":%04X".formatted(localPort);
    String remoteSuffix = ":%04X".formatted(remotePort);
    for (Path table :
        Stream.of("tcp6", "tcp")
            .map(Path.of("/proc/net")::resolve)
            .filter(Files::exists)
            .toList()) {
      try (Stream<String> lines = Files.lines(table)) {
        Optional<String[]> entry =
            lines
                .filter(line -> line.contains(localSuffix))
                .map(line -> line.strip().split(" +", -1))
                .filter(
                    fields ->
                        fields[LOCAL_ADDRESS_FIELD].endsWith(localSuffix)
                            && fields[REMOTE_ADDRESS_FIELD].endsWith(remoteSuffix))
                .findFirst();
        if (entry.isPresent()) {
          return entry.get()[INODE_FIELD];
        }
      }
    }
    throw new IOException("no socket connects port " + localPort + " to port " + remotePort);
  }

  private static boolean hasDescriptor(Process process, Path link) {
    return Stream.ofNullable(new File("/proc/" + process.pid() + "/fd").listFiles())
        .flatMap(Arrays::stream)
        .anyMatch(
            descriptor -> {
              try {
                return Files.readSymbolicLink(descriptor.toPath()).equals(link);
              } catch (IOException _) {
                // The descriptor was closed meanwhile.
                return false;
              }
            });
  }
}
