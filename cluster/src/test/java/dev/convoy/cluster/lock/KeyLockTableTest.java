package dev.convoy.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.lock.KeyLockTable.Claim;
import dev.convoy.storage.TransactionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyLockTableTest {
  private final List<String> grants = new ArrayList<>();
  private final List<String> contentions = new ArrayList<>();
  private final KeyLockTable<String> table =
      new KeyLockTable<>(
          new KeyLockTable.Listener<>() {
            @Override
            public void handleGrant(Claim<String> claim) {
              grants.add(claim.getAttachment());
            }

            @Override
            public void handleContention(Claim<String> holder, long waiterRank) {
              contentions.add(holder.getAttachment() + "<" + waiterRank);
            }
          });

  /** The first letter of {@code name} is the transaction, and the last its number. */
  private static Claim<String> createClaim(String name, long rank, long... keys) {
    return new Claim<>(
        new TransactionId(1, name.charAt(0)), name.charAt(name.length() - 1), rank, keys, name);
  }

  private Claim<String> addClaim(String name, long rank, long... keys) {
    Claim<String> claim = createClaim(name, rank, keys);
    table.addClaim(claim);
    return claim;
  }

  @Test
  void grantsOneKeyInTheOrderOfRanks() {
    List<Claim<String>> claims =
        List.of(addClaim("a", 1, 7), addClaim("b", 2, 7), addClaim("d", 4, 7), addClaim("c", 3, 7));
    for (int index : new int[] {0, 1, 3, 2}) {
      assertThat(grants).last().isEqualTo(claims.get(index).getAttachment());
      table.removeClaim(claims.get(index));
    }
    assertThat(grants).containsExactly("a", "b", "c", "d");
    assertThat(table.isEmpty()).isTrue();
  }

  @Test
  void reportsNothingButGrantsForDistinctKeys() {
    addClaim("a", 1, 1, 2);
    addClaim("b", 2, 3, 4);
    assertThat(grants).containsExactly("a", "b");
    assertThat(contentions).isEmpty();
  }

  @Test
  void reportsTheFirstWaiterAndEachLowerRank() {
    Claim<String> holder = addClaim("a", 5, 1);
    addClaim("b", 7, 1);
    addClaim("c", 8, 1);
    addClaim("d", 2, 1);
    table.removeClaim(holder);
    assertThat(contentions).containsExactly("a<7", "a<2", "d<7");
  }

  @Test
  void keepsFreeKeysForAWaitingClaim() {
    Claim<String> holder = addClaim("a", 1, 1);
    Claim<String> waiter = addClaim("b", 2, 1, 2);
    Claim<String> later = addClaim("c", 3, 2);
    assertThat(table.listBlockers(later, 8)).containsExactly(new KeyLockTable.Blocker<>(waiter, 2));
    table.removeClaim(holder);
    assertThat(grants).containsExactly("a", "b");
  }

  @Test
  void takesKeysFromAWaitingClaimWithAHigherRank() {
    Claim<String> holder = addClaim("a", 1, 1);
    addClaim("c", 3, 1, 2);
    Claim<String> earlier = addClaim("b", 2, 2);
    table.removeClaim(holder);
    assertThat(grants).containsExactly("a", "b");
    table.removeClaim(earlier);
    assertThat(grants).containsExactly("a", "b", "c");
  }

  @Test
  void takesKeysFromAGrantedClaimOnlyWhenThatIsRequeued() {
    Claim<String> later = addClaim("b", 2, 1, 2);
    Claim<String> earlier = addClaim("a", 1, 1);
    addClaim("c", 3, 2);
    assertThat(grants).containsExactly("b");
    table.requeueClaim(later, 2);
    assertThat(grants).containsExactly("b", "a");
    table.removeClaim(earlier);
    assertThat(grants).containsExactly("b", "a", "b");
  }

  @Test
  void sharesKeysWithinATransaction() {
    Claim<String> first = addClaim("a1", 1, 1);
    addClaim("b", 2, 1);
    Claim<String> second = addClaim("a2", 3, 1);
    table.removeClaim(first);
    assertThat(grants).containsExactly("a1", "a2");
    table.removeClaim(second);
    assertThat(grants).containsExactly("a1", "a2", "b");
  }

  @Test
  void passesOnTheKeysThatAreNotRetained() {
    Claim<String> holder = addClaim("a", 1, 1, 2);
    addClaim("b", 2, 1);
    addClaim("c", 3, 2);
    table.retainKeys(holder, new long[] {1});
    assertThat(grants).containsExactly("a", "c");
  }

  @Test
  void withdrawsAGrantForAPendingPrepare() {
    Claim<String> granted = addClaim("a", 1, 1, 2);
    Claim<String> prepare = createClaim("p1", 9, 2);
    table.imposeClaim(prepare);
    assertThat(granted.isGranted()).isFalse();
    Claim<String> update = addClaim("p2", 10, 2);
    table.removeClaim(prepare);
    table.removeClaim(update);
    assertThat(grants).containsExactly("a", "p1", "p2", "a");
  }

  @Test
  void passesTheOtherKeysOfAWithdrawnGrantToALowerRank() {
    addClaim("b", 2, 1, 2);
    addClaim("a1", 1, 2);
    table.imposeClaim(createClaim("a2", 0, 1));
    assertThat(grants).containsExactly("b", "a2", "a1");
  }

  @Test
  void namesThePendingPrepareAmongTheClaimsOfAHolder() {
    Claim<String> waiter = addClaim("b", 1, 1);
    addClaim("a1", 2, 1);
    Claim<String> prepare = createClaim("a0", 0, 1);
    table.imposeClaim(prepare);
    assertThat(table.listBlockers(waiter, 8))
        .containsExactly(new KeyLockTable.Blocker<>(prepare, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10, 100})
  void neverGrantsAKeyTwiceAndAlwaysServesTheLowestRank(int keyCount) {
    SplittableRandom random = new SplittableRandom(keyCount);
    Map<Claim<String>, Long> ranks = new HashMap<>();
    List<Claim<String>> claims = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      long rank = random.nextLong();
      int choice = claims.isEmpty() ? 0 : random.nextInt(claims.size() < 12 ? 0 : 2, 5);
      Claim<String> claim = choice < 2 ? null : claims.get(random.nextInt(claims.size()));
      if (claim == null) {
        long[] keys =
            RowKeys.sortDistinct(random.longs(random.nextInt(1, 5), 0, keyCount).toArray());
        claims.add(addClaim(Character.toString('a' + random.nextInt(8)), rank, keys));
        ranks.put(claims.getLast(), rank);
      } else if (choice == 2) {
        table.requeueClaim(claim, rank);
        ranks.put(claim, rank);
      } else if (choice == 3 && claim.isGranted()) {
        table.retainKeys(claim, new long[] {random.nextInt(keyCount)});
      } else {
        table.removeClaim(claim);
        claims.remove(claim);
      }
      checkClaims(claims, ranks);
    }
    claims.forEach(table::removeClaim);
    assertThat(table.isEmpty()).isTrue();
  }

  private void checkClaims(List<Claim<String>> claims, Map<Claim<String>, Long> ranks) {
    for (Claim<String> claim : claims) {
      assertThat(table.listBlockers(claim, 1).isEmpty()).isEqualTo(claim.isGranted());
      for (long key : claim.isGranted() ? claim.getKeys() : new long[0]) {
        assertThat(table.findHolder(key)).isEqualTo(claim.getTransaction());
      }
    }
    claims.stream()
        .filter(claim -> !claim.isGranted())
        .min(Comparator.comparing(ranks::get))
        .ifPresent(
            first ->
                assertThat(table.listBlockers(first, 100))
                    .allMatch(blocker -> blocker.holder().isGranted()));
  }
}
