package skytile.bench;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.Optional;
import java.util.function.IntFunction;
import javax.net.ssl.HttpsURLConnection;
import skytile.client.Subscription.Body;

/**
 * One request over HTTP. Each client names itself as a proxy would, so the node counts them apart.
 *
 * @param path of each client, by its number
 */
record HttpFlooder(IntFunction<String> path, String accept, Optional<Body> body, boolean isLive)
    implements Flooder {
  private static final ThreadLocal<byte[]> BUFFER =
      ThreadLocal.withInitial(() -> new byte[128 << 10]);

  @Override
  public boolean ask(int client, Target target) throws IOException {
    var request =
        (HttpURLConnection) URI.create(target.node() + path.apply(client)).toURL().openConnection();
    if (request instanceof HttpsURLConnection secured) {
      secured.setSSLSocketFactory(target.tls());
    }
    request.setRequestProperty("Accept", accept);
    request.setRequestProperty(
        "X-Forwarded-For", "198.18.%s.%s".formatted(client / 256, client % 256));
    if (body.isPresent()) {
      send(body.get(), request);
    }
    int status = request.getResponseCode();
    target.statuses().accept(status);
    try (InputStream in = status < 400 ? request.getInputStream() : request.getErrorStream()) {
      for (int count; in != null && (count = in.read(BUFFER.get())) >= 0; ) {
        target.bytes().accept(count);
      }
    }
    return status < 400;
  }

  private static void send(Body body, HttpURLConnection request) throws IOException {
    request.setDoOutput(true);
    request.setRequestProperty("Content-Type", body.contentType());
    request.setFixedLengthStreamingMode(body.bytes().length);
    try (OutputStream out = request.getOutputStream()) {
      out.write(body.bytes());
    }
  }
}
