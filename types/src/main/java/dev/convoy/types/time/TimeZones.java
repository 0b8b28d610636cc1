package dev.convoy.types.time;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Resolves time zone names. A zone whose offset never changes is a {@link ZoneOffset}. */
public final class TimeZones {
  private static final Pattern ISO_OFFSET =
      Pattern.compile(
          "(?<sign>[+-])(?<hours>\\d{1,2})(?:(?::|(?=\\d\\d$))(?<minutes>[0-5]?\\d)(?::(?<seconds>[0-5]?\\d))?)?");
  private static final int MAX_LITERAL_OFFSET_SECONDS = 16 * 3600;
  private static final Pattern POSIX_OFFSET =
      Pattern.compile(
          "(?<abbreviation><[^>]+>|[^\\d,+-]*)(?<sign>[+-]?)(?<hours>\\d{1,2})(?::(?<minutes>[0-5]?\\d)(?::(?<seconds>[0-5]?\\d))?)?");
  private static final Pattern HOUR_COUNT = Pattern.compile("[+-]?\\d{1,2}(?:\\.\\d+)?");

  /** Each line holds an offset and its abbreviations. */
  private static final Map<String, ZoneId> ABBREVIATIONS =
      """
      -10:00 hst
      -09:00 akst
      -08:00 pst akdt
      -07:00 mst pdt
      -06:00 cst mdt
      -05:00 est cdt cot pet
      -04:00 ast edt
      -03:30 nst
      -03:00 adt brt
      -02:30 ndt
      +00:00 utc uct ut gmt z zulu wet
      +01:00 bst cet met mez wat
      +02:00 cest mest mesz eet ist sast
      +03:00 eest eat idt
      +05:00 pkt
      +07:00 ict
      +08:00 awst hkt myt pht
      +09:00 jst kst
      +09:30 acst
      +10:00 aest
      +10:30 acdt
      +11:00 aedt
      +12:00 nzst
      +13:00 nzdt
      """
          .lines()
          .map(line -> List.of(line.split(" ")))
          .flatMap(
              words ->
                  words.stream()
                      .skip(1)
                      .map(name -> Map.entry(name, ZoneOffset.of(words.getFirst()))))
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));

  /** Loads the zone database on first use. */
  private static final class Regions {
    static final Map<String, String> NAMES =
        ZoneId.getAvailableZoneIds().stream()
            .filter(ZoneHistory.getRegionNames()::contains)
            .collect(Collectors.toMap(name -> name.toLowerCase(Locale.ROOT), name -> name));
  }

  private TimeZones() {}

  /**
   * Resolves an abbreviation, a region or a POSIX offset, in which {@code UTC+3} and {@code +3} are
   * west of Greenwich. Raises 22023.
   */
  public static ZoneId resolveZone(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    ZoneId abbreviated = ABBREVIATIONS.get(key);
    if (abbreviated != null) {
      return abbreviated;
    }
    if (key.equals("msk")) {
      return ZoneHistory.MOSCOW_STANDARD_TIME;
    }
    ZoneId region = findRegion(key.equals("sgt") ? "asia/singapore" : key);
    if (region != null) {
      return region;
    }
    Matcher offset = POSIX_OFFSET.matcher(key);
    if (!offset.matches()) {
      throw createUnknownZone(name);
    }
    return createOffset(-getSeconds(offset), name);
  }

  /** Resolves the zone in a timestamp literal, in which a bare {@code +03} is east of Greenwich. */
  public static ZoneId resolveLiteralZone(String name) {
    Matcher offset = ISO_OFFSET.matcher(name);
    if (!name.startsWith("+") && !name.startsWith("-")) {
      return resolveZone(name);
    }
    if (!offset.matches() || Math.abs(getSeconds(offset)) >= MAX_LITERAL_OFFSET_SECONDS) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT,
          "time zone displacement out of range: \"" + name + "\"");
    }
    return createOffset(getSeconds(offset), name);
  }

  /**
   * Resolves the TimeZone setting, in which a number counts hours east of Greenwich, and {@code
   * CET} is the region with daylight saving time.
   */
  public static ZoneId resolveSessionZone(String name) {
    if (name.equals("UTC")) {
      return ZoneOffset.UTC;
    }
    if (HOUR_COUNT.matcher(name).matches()) {
      return createOffset((int) (Double.parseDouble(name) * 3600), name);
    }
    ZoneId region = findRegion(name.toLowerCase(Locale.ROOT));
    return region != null ? region : resolveZone(name).normalized();
  }

  /**
   * Returns the TimeZone setting as PostgreSQL reports it: a region in its own letter case, and a
   * number as a POSIX offset.
   */
  public static String normalizeSessionZone(String name) {
    if (resolveSessionZone(name) instanceof ZoneOffset offset
        && HOUR_COUNT.matcher(name).matches()) {
      String iso = offset.getTotalSeconds() == 0 ? "+00" : offset.getId().replaceFirst(":00$", "");
      return "<" + iso + ">" + (iso.startsWith("-") ? "+" : "-") + iso.substring(1);
    }
    return Regions.NAMES.getOrDefault(name.toLowerCase(Locale.ROOT), name);
  }

  /** Returns the abbreviation of the TimeZone setting {@code name} at a timestamptz. */
  public static String getAbbreviation(String name, long instant) {
    String region = Regions.NAMES.get(name.toLowerCase(Locale.ROOT));
    if (region != null) {
      return ZoneHistory.getAbbreviation(
          region, Math.floorDiv(instant, Timestamps.MICROSECONDS_PER_SECOND));
    }
    Matcher offset = POSIX_OFFSET.matcher(normalizeSessionZone(name));
    return (offset.matches() ? offset.group("abbreviation").replaceAll("[<>]", "") : name)
        .toUpperCase(Locale.ROOT);
  }

  private static @Nullable ZoneId findRegion(String key) {
    String region = Regions.NAMES.get(key);
    return region == null ? null : ZoneId.of(region).normalized();
  }

  private static int getSeconds(Matcher offset) {
    int seconds = 0;
    for (String field : List.of("hours", "minutes", "seconds")) {
      seconds =
          seconds * 60 + Integer.parseInt(Objects.requireNonNullElse(offset.group(field), "0"));
    }
    return offset.group("sign").equals("-") ? -seconds : seconds;
  }

  private static ZoneOffset createOffset(int seconds, String name) {
    if (Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
      throw createUnknownZone(name);
    }
    return ZoneOffset.ofTotalSeconds(seconds);
  }

  private static SqlException createUnknownZone(String name) {
    if (name.matches("(?i)[a-z]{3,}[+-]?[\\d:]+[a-z]{3,}[\\d:+-]*(?:,.*)?")) {
      return SqlException.createUnsupported("the POSIX daylight-saving rule \"" + name + "\"");
    }
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
  }
}
