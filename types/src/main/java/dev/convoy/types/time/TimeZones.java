package dev.convoy.types.time;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Resolves time zone names. A zone whose offset never changes is a {@link ZoneOffset}. */
public final class TimeZones {
  private static final Pattern OFFSET =
      Pattern.compile("([a-z]{3,}|<[^>]+>)?([+-]?)(\\d{1,2})(?::?(\\d\\d))?(?::?(\\d\\d))?");
  private static final Map<String, Integer> ABBREVIATION_MINUTES =
      Map.ofEntries(
          Map.entry("utc", 0),
          Map.entry("gmt", 0),
          Map.entry("z", 0),
          Map.entry("wet", 0),
          Map.entry("bst", 60),
          Map.entry("cet", 60),
          Map.entry("cest", 120),
          Map.entry("eet", 120),
          Map.entry("eest", 180),
          Map.entry("msk", 180),
          Map.entry("sgt", 480),
          Map.entry("hkt", 480),
          Map.entry("jst", 540),
          Map.entry("kst", 540),
          Map.entry("aest", 600),
          Map.entry("aedt", 660),
          Map.entry("nzst", 720),
          Map.entry("nzdt", 780),
          Map.entry("hst", -600),
          Map.entry("pst", -480),
          Map.entry("pdt", -420),
          Map.entry("mst", -420),
          Map.entry("mdt", -360),
          Map.entry("cst", -360),
          Map.entry("cdt", -300),
          Map.entry("est", -300),
          Map.entry("edt", -240));

  /** Loads the zone database on first use. */
  private static final class Regions {
    static final Map<String, String> NAMES =
        ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toMap(name -> name.toLowerCase(Locale.ROOT), name -> name));
  }

  private TimeZones() {}

  /**
   * Resolves a region, an abbreviation or a POSIX offset, in which {@code UTC+3} is west of
   * Greenwich. Raises 22023.
   */
  public static ZoneId resolveZone(String name) {
    return resolve(name, false);
  }

  /** Resolves the zone in a timestamp literal, in which a bare {@code +03} is east of Greenwich. */
  public static ZoneId resolveLiteralZone(String name) {
    return resolve(name, true);
  }

  private static ZoneId resolve(String name, boolean isLiteral) {
    String key = name.toLowerCase(Locale.ROOT);
    Integer minutes = ABBREVIATION_MINUTES.get(key);
    if (minutes != null) {
      return ZoneOffset.ofTotalSeconds(minutes * 60);
    }
    Matcher offset = OFFSET.matcher(key);
    try {
      if (offset.matches()) {
        int seconds = 0;
        for (int group = 3; group <= 5; group++) {
          seconds =
              seconds * 60
                  + (offset.group(group) == null ? 0 : Integer.parseInt(offset.group(group)));
        }
        boolean isEast = offset.group(2).equals("-") != (isLiteral && offset.group(1) == null);
        return ZoneOffset.ofTotalSeconds(isEast ? seconds : -seconds);
      }
      return ZoneId.of(Regions.NAMES.getOrDefault(key, name)).normalized();
    } catch (DateTimeException e) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized", e);
    }
  }
}
