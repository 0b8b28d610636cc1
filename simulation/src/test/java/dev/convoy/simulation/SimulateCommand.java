package dev.convoy.simulation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds in several JVMs. */
@Command(name = "bin/simulate", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class SimulateCommand implements Callable<Integer> {
  /** A killed node's threads that wait for a monitor stay in the heap. */
  private static final int MAX_SEEDS_PER_JVM = 50;

  private static final Pattern RESULT =
      Pattern.compile("seed (\\d+) (\\w+): (\\d+) transactions.*");

  @Option(names = "--seed", description = "The first seed")
  private long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of seeds, each of 500 or more transactions")
  private int seedCount = 1;

  @Option(names = "--jobs", description = "The number of JVMs, each of about 1.5 GiB")
  private int jobCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--no-faults", description = "Inject no fault")
  private boolean omitsFaults;

  @Option(names = "--logs", description = "Also save the logs of the seeds that pass")
  private boolean savesAllLogs;

  @Option(names = "--jvm-option", description = "A further option of the JVMs")
  private List<String> jvmOptions = new ArrayList<>();

  private final List<Long> failedSeeds = new ArrayList<>();
  private long transactionCount;
  private int finishedCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    jvmOptions.add("-D" + SeedRunner.OMITS_FAULTS + "=" + omitsFaults);
    jvmOptions.add("-D" + SeedRunner.SAVES_ALL_LOGS + "=" + savesAllLogs);
    int jvmCount = jobCount * Math.ceilDiv(seedCount, jobCount * MAX_SEEDS_PER_JVM);
    int seedsPerJvm = Math.ceilDiv(seedCount, jvmCount);
    long endSeed = firstSeed + seedCount;
    try (ExecutorService jobs = Executors.newFixedThreadPool(jobCount)) {
      List<Future<?>> runs = new ArrayList<>();
      for (long seed = firstSeed; seed < endSeed; seed += seedsPerJvm) {
        List<String> seeds =
            LongStream.range(seed, Math.min(endSeed, seed + seedsPerJvm))
                .mapToObj(Long::toString)
                .toList();
        runs.add(jobs.submit(() -> runSeeds(seeds)));
      }
      for (Future<?> run : runs) {
        run.get();
      }
    }
    System.out.printf(
        "%d of %d seeds passed, with %d checked transactions; failed: %s%n",
        finishedCount - failedSeeds.size(),
        seedCount,
        transactionCount,
        failedSeeds.stream().sorted().toList());
    return failedSeeds.isEmpty() && finishedCount == seedCount ? 0 : 1;
  }

  private int runSeeds(List<String> seeds) throws IOException, InterruptedException {
    List<String> details = new ArrayList<>();
    int status =
        SimulationJvm.run(
            SeedRunner.class,
            jvmOptions,
            seeds,
            line -> {
              details.add(line);
              if (!line.startsWith(" ")) {
                handleLines(details);
              }
            });
    handleLines(details);
    return status;
  }

  /** Keeps the lines of one seed together. */
  private synchronized void handleLines(List<String> lines) {
    lines.forEach(this::handleLine);
    lines.clear();
  }

  private void handleLine(String line) {
    System.out.println(line);
    Matcher result = RESULT.matcher(line);
    if (result.matches()) {
      finishedCount++;
      transactionCount += Long.parseLong(result.group(3));
      if (!result.group(2).equals("passed")) {
        failedSeeds.add(Long.parseLong(result.group(1)));
      }
    }
  }
}
