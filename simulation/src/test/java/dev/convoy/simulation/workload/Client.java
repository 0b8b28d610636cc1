package dev.convoy.simulation.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.SplittableRandom;

/** Runs transactions until its round is over. */
public final class Client implements Runnable {
  /** During a fault, which lasts seconds, the other nodes would commit thousands. */
  private static final long MAX_FAULT_DELAY_MILLIS = 600;

  private final Database database;
  private final Round round;
  private final SplittableRandom random;

  public Client(Database database, Round round, SplittableRandom random) {
    this.database = database;
    this.round = round;
    this.random = random;
  }

  @Override
  public void run() {
    try (Session session = new Session(database, random)) {
      while (!round.isOver()) {
        session.connect();
        round.addTransaction(new TransactionRun(database, round, session, random).run());
        if (database.isFaulty()) {
          Uninterruptibles.sleepUninterruptibly(
              Duration.ofMillis(random.nextLong(MAX_FAULT_DELAY_MILLIS)));
        }
      }
    }
  }
}
