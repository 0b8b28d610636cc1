package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.util.ByteBufferCollector;
import com.codahale.metrics.Metric;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;

final class GroupOptionsTest {
  /**
   * The library reads its properties once, so the test loads a copy that no other test has used.
   */
  @Test
  void turnsOffTheBufferPoolsOfTheRaftLibrary() throws Exception {
    MethodHandles.lookup().ensureInitialized(GroupOptions.class);
    URL[] jars =
        Stream.of(ByteBufferCollector.class, Logger.class, Metric.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    try (URLClassLoader loader = new URLClassLoader(jars, ClassLoader.getPlatformClassLoader())) {
      Class<?> collectorClass = loader.loadClass(ByteBufferCollector.class.getName());
      Method allocation = collectorClass.getMethod("allocateByRecyclers");
      Object first = allocation.invoke(null);
      assertThat(collectorClass.getMethod("recycle").invoke(first)).isEqualTo(false);
      assertThat(allocation.invoke(null)).isNotSameAs(first);
    }
  }
}
