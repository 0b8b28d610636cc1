package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.io.ClusterVersion;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * Compiles a later release from edited sources of this one. It supports one more cluster version,
 * at which shard entries have a component that this build cannot decode.
 */
final class NextBuild {
  private static final String VERSION = "next";
  static final int CLUSTER_VERSION = ClusterVersion.LATEST.number() + 1;

  private NextBuild() {}

  /** Returns the class path of the build. */
  static String compileBuild(Path directory) throws IOException {
    Files.createDirectories(directory);
    String classPath = System.getProperty("java.class.path");
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-proc:none",
                "-d",
                directory.toString(),
                "-cp",
                classPath,
                editSource(
                    directory,
                    "types",
                    "io/ClusterVersion",
                    "LATEST = \\w+;",
                    _ -> "LATEST = new ClusterVersion(" + CLUSTER_VERSION + ");"),
                editSource(
                    directory,
                    "cluster",
                    "NodeBuild",
                    "LOCAL_VERSION = \".*?\"",
                    _ -> "LOCAL_VERSION = \"" + VERSION + "\""),
                editSource(
                    directory,
                    "cluster",
                    "shard/ShardEntry",
                    "record ShardEntry\\((.*?)\\) \\{",
                    match -> appendGatedComponent(match.group(1))));
    assertThat(status).as("the exit status of javac").isZero();
    return directory + File.pathSeparator + classPath;
  }

  private static String appendGatedComponent(String components) {
    String names =
        Pattern.compile("\\w+(?=,\\R|$)")
            .matcher(components)
            .results()
            .map(MatchResult::group)
            .collect(Collectors.joining(", "));
    return """
        record ShardEntry(%s, @dev.convoy.types.io.Appended String gated) {
          public ShardEntry(%s) {
            this(%s, clusterVersion.isAtLeast(ClusterVersion.LATEST) ? "gated" : null);
          }
        """
        .formatted(components, components.replace("@Appended", ""), names);
  }

  /** Returns the path of the edited copy. */
  private static String editSource(
      Path directory,
      String module,
      String className,
      String regex,
      Function<MatchResult, String> replacement)
      throws IOException {
    Path source = Path.of("..", module, "src/main/java/dev/convoy", module, className + ".java");
    Matcher matcher = Pattern.compile(regex, Pattern.DOTALL).matcher(Files.readString(source));
    assertThat(matcher.find()).as("whether %s contains %s", source, regex).isTrue();
    return Files.writeString(
            directory.resolve(source.getFileName()), matcher.replaceFirst(replacement))
        .toString();
  }
}
