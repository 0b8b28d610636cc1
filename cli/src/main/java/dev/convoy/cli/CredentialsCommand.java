package dev.convoy.cli;

import dev.convoy.server.security.CredentialsGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "credentials",
    description =
        "Create the certificates and the password of a cluster, or reissue the node certificate.")
final class CredentialsCommand implements Callable<Integer> {
  @Option(names = "--directory", required = true, description = "Where to keep the credentials.")
  private Path directory = Path.of("");

  @Option(
      names = "--hosts",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      paramLabel = "HOST",
      description = "Names and addresses by which clients reach the nodes.")
  private List<String> hosts = new ArrayList<>();

  @Option(names = "--peers-file", description = "Also take the hosts from this list of nodes.")
  private @Nullable Path peersFile;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    if (peersFile != null) {
      PeerList.parse(Files.readString(peersFile)).forEach(peer -> hosts.add(peer.host()));
    }
    CredentialsGenerator generator = new CredentialsGenerator(directory);
    generator.createCredentials(hosts);
    System.out.printf(
        "Copy %s to every node and pass it as --credentials.%n", generator.getNodeDirectory());
    System.out.printf(
        "The password of the role convoy is %s.%n",
        Files.exists(generator.getPasswordFile())
            ? "in " + generator.getPasswordFile()
            : "unchanged");
    System.out.printf(
        "The HTTP port of a node that is not up also accepts the password in %s.%n",
        generator.getRecoveryPasswordFile());
    System.out.printf("Clients verify the nodes with %s.%n", generator.getAuthorityCertificate());
    return 0;
  }
}
