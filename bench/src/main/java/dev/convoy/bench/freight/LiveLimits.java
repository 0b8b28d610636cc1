package dev.convoy.bench.freight;

/** The highest p99 latencies at which a change rate counts as sustained. */
enum LiveLimits {
  MACHINE(500, 200, 2000),
  CLUSTER(1000, 500, 5000);

  final int dashboardMilliseconds;
  final int portalMilliseconds;
  final int lagMilliseconds;

  LiveLimits(int dashboardMilliseconds, int portalMilliseconds, int lagMilliseconds) {
    this.dashboardMilliseconds = dashboardMilliseconds;
    this.portalMilliseconds = portalMilliseconds;
    this.lagMilliseconds = lagMilliseconds;
  }
}
