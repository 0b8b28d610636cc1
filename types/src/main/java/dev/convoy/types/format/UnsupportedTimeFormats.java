package dev.convoy.types.format;

import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Recognizes, among the refused dates and intervals, the spellings that PostgreSQL reads. */
final class UnsupportedTimeFormats {
  private static final int MAX_LENGTH = 256;

  private static final Pattern DATE_TIME =
      Pattern.compile(
          """
          (?x)
            (?:j\\d+ | \\d{4}[.-]\\d{3}) (?:[\\ t.+-].*)?   # a Julian day, or a day of the year
          | y\\d+m\\d+d\\d+ .*                              # labelled fields
          | (?:\\d+[a-z]{3,9} | [a-z]{3,9}\\d+\\ ) \\d+ .*  # a month's name without a separator
          | \\d+:\\d\\d\\S* \\ .* [-/\\ ]\\d+ .*            # the time before the date
          | .* [a-z]{3} .* \\d:\\d\\d .* \\ \\d{4} \\b .*   # the time before the year
          | .* :\\d\\d \\ [+-] \\ \\d .*                    # a space inside the offset
          | .* \\b (?:today|tomorrow|yesterday|allballs|at|on|dst) \\b .*
          """);

  /** The alternative format of ISO 8601, exponents, and rare words. */
  private static final Pattern INTERVAL =
      Pattern.compile(
          "p(?:\\d{4}(?:-\\d\\d.*)?|t\\d\\d(?::\\d\\d)?|.*\\de\\d.*)|.*\\d ?millenniums.*|.* ago .*\\d.*");

  private static final Set<String> ZONE_ABBREVIATIONS =
      Set.of(
          """
          acsst act acwst aesst aft almst almt amst amt anast anat arst art awsst azost azot azst
          azt bdst bdt bnt bort bot bra brst btt cadt cast cct cetdst chadt chast chut ckt clst
          clt cxt davt ddut easst east eetdst egst egt fet fjst fjt fkst fkt fnst fnt galt gamt
          gest get gft gilt gyt iot irkst irkt irt jayt kdt kgst kgt kost krast krat lhdt lhst
          ligt lint lkt magst magt mart mawt metdst mht mmt mpt msd must mut mvt nft novst novt
          npt nut nzt omsst omst petst pett pgt pkst pmdt pmst pont pwt pyst pyt ret sadt sct taht
          tft tjt tkt tmt tot trut tvt ulast ulat uyst uyt uzst uzt vet vlast vlat volt vut wadt
          wakt wast wdt wetdst wft wgst wgt xjt yakst yakt yapt yekst yekt
          """
              .split("\\s"));

  private UnsupportedTimeFormats() {}

  static boolean containsText(SqlType type, String text) {
    if (text.length() > MAX_LENGTH) {
      return false;
    }
    String input = text.strip().toLowerCase(Locale.ROOT);
    if (type.kind() == TypeKind.INTERVAL) {
      return INTERVAL.matcher(input).matches();
    }
    int spaceIndex = input.lastIndexOf(' ');
    return (input.chars().anyMatch(Character::isDigit) && DATE_TIME.matcher(input).matches())
        || (input.contains(":") && ZONE_ABBREVIATIONS.contains(input.substring(spaceIndex + 1)));
  }
}
