package dev.convoy.simulation;

import dev.convoy.simulation.environment.Agent;
import dev.convoy.simulation.network.UnboundHttpServerProvider;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;

/** Starts a JVM with the {@link Agent}, and with the options on which a trace depends. */
final class SimulationJvm {
  private static final List<String> OPTIONS =
      List.of(
          "-ea:dev.convoy...",
          // Nodes derive their budgets and thread counts from these.
          "-Xmx2g",
          "-XX:+UseSerialGC",
          "-XX:ActiveProcessorCount=2",
          // Every identity hash code is 1, so the order of a HashMap follows from its history.
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:hashCode=2",
          "-Xshare:off",
          // Less inlining saves much of the compiler's time.
          "-XX:FreqInlineSize=70",
          "-XX:MaxInlineLevel=5",
          "-XX:InlineSmallCode=500",
          "-XX:-OmitStackTraceInFastThrow",
          "-Duser.timezone=UTC",
          // The threads of a killed process must be collected.
          "-Djdk.trackAllThreads=false",
          "-Dio.netty.transport.noNative=true",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dcom.sun.net.httpserver.HttpServerProvider="
              + UnboundHttpServerProvider.class.getName(),
          "-Dorg.slf4j.simpleLogger.showDateTime=false",
          "-Dorg.slf4j.simpleLogger.showThreadName=false",
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  private SimulationJvm() {}

  /**
   * Runs {@code mainClass}, passes each line of its output to {@code output}, and returns its exit
   * status.
   */
  static int run(
      Class<?> mainClass, List<String> options, List<String> arguments, Consumer<String> output)
      throws IOException, InterruptedException {
    Path agent = Files.createTempFile("convoy-simulation-agent", ".jar");
    try {
      writeAgent(agent);
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.addAll(OPTIONS);
      command.addAll(List.of("-Xbootclasspath/a:" + agent, "-javaagent:" + agent));
      command.addAll(options);
      command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
      command.addAll(arguments);
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
      try (BufferedReader reader = process.inputReader()) {
        reader.lines().forEach(output);
      }
      return process.waitFor();
    } finally {
      Files.delete(agent);
    }
  }

  private static void writeAgent(Path jar) throws IOException {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Premain-Class", Agent.class.getName());
    attributes.putValue("Can-Retransform-Classes", "true");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest);
        Stream<Path> files =
            Files.list(Path.of(Agent.class.getResource("Agent.class").toURI()).getParent())) {
      for (Path file : files.toList()) {
        output.putNextEntry(
            new JarEntry(
                Agent.class.getPackageName().replace('.', '/') + "/" + file.getFileName()));
        Files.copy(file, output);
      }
    } catch (URISyntaxException e) {
      throw new IOException("cannot locate the classes of the agent", e);
    }
  }
}
