package dev.convoy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DocumentLinkTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final Set<String> SKIPPED_DIRECTORY_NAMES = Set.of("target", ".git");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```.*?```");
  private static final Pattern CODE_SPAN = Pattern.compile("`[^`\n]*`");
  private static final Pattern LINK = Pattern.compile("]\\(([^)\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
  private static final Pattern DOCUMENT_PATH =
      Pattern.compile("\\b((?:journal|docs)/[\\w/-]+\\.md(?:#[\\w-]+)?)");

  @Test
  void resolvesEveryLinkAndAnchor() throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (Path document : listFiles("**.md")) {
      for (String link : findMatches(LINK, CODE_SPAN.matcher(readProse(document)).replaceAll(""))) {
        if (!isResolvable(document.toUri().resolve(link))) {
          brokenLinks.add(ROOT.relativize(document) + ": " + link);
        }
      }
    }
    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void findsEveryDocumentThatASourceNames() throws IOException {
    List<String> missingDocuments = new ArrayList<>();
    for (Path source : listFiles("{**.java,bin/*}")) {
      for (String path : findMatches(DOCUMENT_PATH, Files.readString(source))) {
        if (!isResolvable(ROOT.toUri().resolve(path))) {
          missingDocuments.add(ROOT.relativize(source) + ": " + path);
        }
      }
    }
    assertThat(missingDocuments).isEmpty();
  }

  @Test
  void listsEveryJournalEntryInAnIndex() throws IOException {
    List<Path> unlistedEntries = new ArrayList<>();
    for (Path entry : listFiles("journal/*/*/*.md")) {
      Path directory = entry.getParent().getParent();
      if (!Files.readString(directory.resolve("README.md"))
          .contains("(" + directory.relativize(entry) + ")")) {
        unlistedEntries.add(ROOT.relativize(entry));
      }
    }
    assertThat(unlistedEntries).isEmpty();
  }

  /** A link to another site is not checked. */
  private static boolean isResolvable(URI link) throws IOException {
    if (!link.getScheme().equals("file")) {
      return true;
    }
    Path target = Path.of(link.getPath());
    return Files.exists(target)
        && (link.getFragment() == null || listAnchors(target).contains(link.getFragment()));
  }

  private static List<String> listAnchors(Path document) throws IOException {
    return findMatches(HEADING, readProse(document)).stream()
        .map(
            heading ->
                heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String readProse(Path document) throws IOException {
    return CODE_BLOCK.matcher(Files.readString(document)).replaceAll("");
  }

  private static List<String> findMatches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }

  private static List<Path> listFiles(String glob) throws IOException {
    var matcher = ROOT.getFileSystem().getPathMatcher("glob:" + glob);
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        ROOT,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return SKIPPED_DIRECTORY_NAMES.contains(directory.getFileName().toString())
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (matcher.matches(ROOT.relativize(file))) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    assertThat(files).as("files that match %s", glob).isNotEmpty();
    return files;
  }
}
