package dev.convoy.server.security;

import com.ongres.stringprep.Tables;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * SASLprep as libpq applies it. Unlike RFC 4013, it maps spaces before it removes characters,
 * checks the text before it normalizes it, and leaves a password that fails the check unchanged.
 */
final class SaslPrep {
  private static final List<IntPredicate> PROHIBITIONS =
      List.of(
          Tables::prohibitionAsciiControl,
          Tables::prohibitionNonAsciiControl,
          Tables::prohibitionPrivateUse,
          Tables::prohibitionNonCharacterCodePoints,
          Tables::prohibitionSurrogateCodes,
          Tables::prohibitionInappropriatePlainText,
          Tables::prohibitionInappropriateCanonicalRepresentation,
          Tables::prohibitionChangeDisplayProperties,
          Tables::prohibitionTaggingCharacters,
          Tables::unassignedCodePoints);

  private SaslPrep() {}

  static String preparePassword(String password) {
    int[] mapped =
        password
            .codePoints()
            .map(codePoint -> Tables.prohibitionNonAsciiSpace(codePoint) ? ' ' : codePoint)
            .filter(codePoint -> !Tables.mapToNothing(codePoint))
            .toArray();
    return isValid(mapped)
        ? Normalizer.normalize(new String(mapped, 0, mapped.length), Normalizer.Form.NFKC)
        : password;
  }

  private static boolean isValid(int[] codePoints) {
    if (codePoints.length == 0
        || PROHIBITIONS.stream()
            .anyMatch(isProhibited -> Arrays.stream(codePoints).anyMatch(isProhibited))) {
      return false;
    }
    return Arrays.stream(codePoints).noneMatch(Tables::bidirectionalPropertyRorAL)
        || (Arrays.stream(codePoints).noneMatch(Tables::bidirectionalPropertyL)
            && Tables.bidirectionalPropertyRorAL(codePoints[0])
            && Tables.bidirectionalPropertyRorAL(codePoints[codePoints.length - 1]));
  }
}
