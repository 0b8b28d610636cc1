package dev.convoy.simulation.environment;

import java.util.Map;
import java.util.Set;

/** Lists the calls and classes that the simulation replaces. Names are internal class names. */
final class Redirects {
  /** Methods as {@code owner.name}. {@link Hooks} has each of their overloads that is called. */
  private static final Set<String> METHODS =
      Set.of(
          "java/lang/System.nanoTime",
          "java/lang/System.currentTimeMillis",
          "java/time/Clock.currentInstant",
          "java/lang/Math.random",
          "java/util/Random.seedUniquifier",
          "java/util/concurrent/ThreadLocalRandom.nextSeed",
          "java/security/SecureRandomSpi.engineNextBytes",
          "java/lang/Thread.setDaemon",
          "java/lang/VirtualThread$DelayedTaskSchedulers.schedule");

  private static final Set<String> APPLICATION_METHODS =
      Set.of(
          "dev/convoy/runtime/Limits.getLimit",
          "java/util/Collections.shuffle",
          "java/util/concurrent/CompletableFuture.orTimeout",
          "java/util/concurrent/CompletableFuture.completeOnTimeout",
          "java/util/concurrent/CompletableFuture.delayedExecutor",
          "java/util/concurrent/ForkJoinPool.schedule",
          "java/nio/channels/FileChannel.force",
          "java/nio/channels/FileChannel.tryLock",
          "java/lang/foreign/Arena.ofShared",
          "java/io/File.getUsableSpace",
          "java/io/File.getTotalSpace");

  /** Maps a class whose constructor calls are replaced to the name of its factory in Hooks. */
  private static final Map<String, String> FACTORY_NAMES =
      Map.of(
          "java/lang/Thread", "newThread",
          "io/netty/util/concurrent/FastThreadLocalThread", "newThread",
          "java/io/RandomAccessFile", "newRandomAccessFile");

  private static final Map<String, String> CLASSES =
      Map.of(
          "io/netty/channel/socket/nio/NioSocketChannel",
          "dev/convoy/simulation/network/SimulatedChannel",
          "io/netty/channel/socket/nio/NioServerSocketChannel",
          "dev/convoy/simulation/network/SimulatedServerChannel",
          "io/netty/channel/nio/NioIoHandler",
          "io/netty/channel/local/LocalIoHandler");

  private static final Set<String> PREEMPTED_PACKAGES =
      Set.of("cluster", "distributed", "runtime", "server", "storage", "transport");

  private Redirects() {}

  static boolean isRedirected(String callerClass, String callerMethod, String owner, String name) {
    String method = owner + '.' + name;
    if (callerClass.equals("java/lang/VirtualThread")
        && ((callerMethod.equals("<clinit>") && name.equals("start"))
            || (callerMethod.equals("hashCode") && name.equals("threadId")))) {
      return true;
    }
    return METHODS.contains(method)
        || (callerClass.startsWith("java/lang/ThreadBuilders")
            && method.equals("java/lang/Thread.daemon"))
        || (!callerClass.startsWith("java/") && APPLICATION_METHODS.contains(method));
  }

  /** Returns null if {@code callerClass} keeps its constructor calls of {@code type}. */
  static String findFactoryName(String callerClass, String type) {
    return callerClass.equals("java/lang/Thread") ? null : FACTORY_NAMES.get(type);
  }

  static String replaceClass(String callerClass, String type) {
    return callerClass.startsWith("dev/convoy/") ? CLASSES.getOrDefault(type, type) : type;
  }

  /** Returns whether the threads may be preempted at the synchronization points of a class. */
  static boolean isPreempted(String className) {
    return className.startsWith("dev/convoy/")
        && PREEMPTED_PACKAGES.contains(className.split("/", -1)[2]);
  }
}
