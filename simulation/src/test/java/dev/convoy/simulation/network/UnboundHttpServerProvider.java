package dev.convoy.simulation.network;

import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import com.sun.net.httpserver.spi.HttpServerProvider;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;

/** Gives the nodes an HTTP server that binds no port, since the simulation has no HTTP client. */
public final class UnboundHttpServerProvider extends HttpServerProvider {
  @Override
  public HttpServer createHttpServer(InetSocketAddress address, int backlogSize) {
    return new HttpServer() {
      @Override
      public void bind(InetSocketAddress unusedAddress, int unusedBacklogSize) {}

      @Override
      public void start() {}

      @Override
      public void stop(int delaySeconds) {}

      @Override
      public void setExecutor(Executor executor) {}

      @Override
      public Executor getExecutor() {
        return null;
      }

      @Override
      public HttpContext createContext(String path, HttpHandler handler) {
        return null;
      }

      @Override
      public HttpContext createContext(String path) {
        return null;
      }

      @Override
      public void removeContext(String path) {}

      @Override
      public void removeContext(HttpContext context) {}

      @Override
      public InetSocketAddress getAddress() {
        return address;
      }
    };
  }

  @Override
  public HttpsServer createHttpsServer(InetSocketAddress address, int backlogSize) {
    throw new UnsupportedOperationException("TLS is not simulated");
  }
}
