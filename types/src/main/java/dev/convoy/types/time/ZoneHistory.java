package dev.convoy.types.time;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.joda.time.DateTimeZone;
import org.joda.time.tz.DateTimeZoneBuilder;

/**
 * The offsets and abbreviations of a zone over time. They come from Joda-Time's zone database,
 * because the JDK's has no historical abbreviations, and gives zones that agree since 1970 one
 * history (Oslo has Berlin's). Instants are seconds since 1970.
 */
public final class ZoneHistory {
  private static final long SECONDS_PER_DAY = 86_400;

  /**
   * Stands for the abbreviation MSK, whose offset has changed. No zone name resolves to this id.
   */
  static final ZoneId MOSCOW_STANDARD_TIME = ZoneId.ofOffset("UT", ZoneOffset.ofHours(3));

  private static final Map<ZoneId, DateTimeZone> REGIONS =
      new ConcurrentHashMap<>(Map.of(MOSCOW_STANDARD_TIME, createMoscowStandardTime()));

  private ZoneHistory() {}

  static Set<String> getRegionNames() {
    return Set.copyOf(DateTimeZone.getAvailableIDs());
  }

  /** Returns the seconds by which {@code zone} is ahead of UTC at {@code second}. */
  public static int getOffset(ZoneId zone, long second) {
    return zone instanceof ZoneOffset offset
        ? offset.getTotalSeconds()
        : getRegion(zone).getOffset(second * 1000) / 1000;
  }

  /**
   * Returns the offset of a local time. A skipped or repeated one gets the offset that gives the
   * later instant.
   */
  static int getOffsetOfLocal(ZoneId zone, long localSecond) {
    long earlier = localSecond - SECONDS_PER_DAY;
    long transition = findNextTransition(zone, earlier);
    boolean isAfter =
        transition != Long.MAX_VALUE && localSecond - getOffset(zone, transition) >= transition;
    int offset = getOffset(zone, isAfter ? transition : earlier);
    // An abbreviation has the offset that it stands for at the resulting instant.
    return zone.equals(MOSCOW_STANDARD_TIME) ? getOffset(zone, localSecond - offset) : offset;
  }

  /** Returns the first change of offset after {@code second}; Long.MAX_VALUE if there is none. */
  public static long findNextTransition(ZoneId zone, long second) {
    long next =
        zone instanceof ZoneOffset ? second : getRegion(zone).nextTransition(second * 1000) / 1000;
    return next == second ? Long.MAX_VALUE : next;
  }

  /**
   * Returns the abbreviation of a region at {@code second}, such as {@code CEST} or {@code -03}.
   */
  static String getAbbreviation(String regionName, long second) {
    return DateTimeZone.forID(regionName).getNameKey(second * 1000);
  }

  private static DateTimeZone createMoscowStandardTime() {
    int hourMillis = 3_600_000;
    return new DateTimeZoneBuilder()
        .setStandardOffset(3 * hourMillis)
        .setFixedSavings("+03", 0)
        .addCutover(2011, 'w', 3, 27, 0, false, 2 * hourMillis)
        .setStandardOffset(4 * hourMillis)
        .setFixedSavings("+04", 0)
        .addCutover(2014, 'w', 10, 26, 0, false, 2 * hourMillis)
        .setStandardOffset(3 * hourMillis)
        .setFixedSavings("+03", 0)
        .toDateTimeZone("MSK", true);
  }

  private static DateTimeZone getRegion(ZoneId zone) {
    return REGIONS.computeIfAbsent(zone, key -> DateTimeZone.forID(key.getId()));
  }
}
