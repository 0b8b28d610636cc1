package dev.convoy.simulation.environment;

import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Rewrites each class of the class path as it loads, and the JDK's classes that read a clock. */
public final class Agent implements ClassFileTransformer {
  /** With their nested classes. */
  private static final Set<String> JDK_CLASS_NAMES =
      Set.of(
          "java.lang.Thread",
          "java.lang.ThreadBuilders",
          "java.lang.VirtualThread",
          "java.security.SecureRandom",
          "java.time.Clock",
          "java.util.Date",
          "java.util.ImmutableCollections",
          "java.util.Random",
          "java.util.concurrent.AbstractExecutorService",
          "java.util.concurrent.CompletableFuture",
          "java.util.concurrent.Exchanger",
          "java.util.concurrent.Executors",
          "java.util.concurrent.FutureTask",
          "java.util.concurrent.LinkedTransferQueue",
          "java.util.concurrent.Phaser",
          "java.util.concurrent.ScheduledThreadPoolExecutor",
          "java.util.concurrent.ThreadLocalRandom",
          "java.util.concurrent.ThreadPerTaskExecutor",
          "java.util.concurrent.locks.AbstractQueuedLongSynchronizer",
          "java.util.concurrent.locks.AbstractQueuedSynchronizer",
          "java.util.concurrent.locks.StampedLock");

  private Agent() {}

  public static void premain(String unusedOptions, Instrumentation instrumentation)
      throws ClassNotFoundException, UnmodifiableClassException {
    // Its static initializer must not run inside a rewritten method of the JDK.
    Class.forName(Hooks.class.getName());
    List<Class<?>> classes = new ArrayList<>();
    for (String name : JDK_CLASS_NAMES) {
      classes.addAll(List.of(Class.forName(name, false, null).getNestMembers()));
    }
    instrumentation.addTransformer(new Agent(), true);
    instrumentation.retransformClasses(classes.toArray(Class<?>[]::new));
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
    if (redefined == null && !ClassLoader.getSystemClassLoader().equals(loader)) {
      return null;
    }
    try {
      return ClassRewriter.rewriteClass(bytes);
    } catch (RuntimeException | LinkageError e) {
      // The JVM would ignore the exception, and run the class in real time.
      System.out.println("Cannot rewrite " + name + ": " + e);
      Runtime.getRuntime().halt(2);
      throw e;
    }
  }
}
