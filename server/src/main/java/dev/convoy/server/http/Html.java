package dev.convoy.server.http;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A fragment of markup. Text gets into one only through {@link #of}, which escapes it. */
record Html(String markup) {
  static Html of(@Nullable Object value) {
    if (value instanceof Html html) {
      return html;
    }
    return new Html(
        Objects.toString(value, "")
            .replace("&", "&amp;")
            .replace("<", "&lt;")
            .replace(">", "&gt;")
            .replace("\"", "&quot;"));
  }

  /** Fills the {@code %s} placeholders of a constant template. */
  static Html fill(String template, @Nullable Object... values) {
    return new Html(
        template.formatted(Arrays.stream(values).map(value -> of(value).markup()).toArray()));
  }

  static Html join(Stream<Html> fragments) {
    return new Html(fragments.map(Html::markup).collect(Collectors.joining("\n")));
  }

  static Html createRow(@Nullable Object... cells) {
    return fill("<tr>%s</tr>", join(Arrays.stream(cells).map(cell -> fill("<td>%s</td>", cell))));
  }

  static Html createTable(String title, List<String> header, Stream<Html> rows) {
    return fill(
        "<h2>%s</h2><table><tr>%s</tr>%s</table>",
        title, join(header.stream().map(name -> fill("<th>%s</th>", name))), join(rows));
  }
}
