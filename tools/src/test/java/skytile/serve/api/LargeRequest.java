package skytile.serve.api;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;

/** A public request that is within every stated limit, and asks for as much as it may. */
record LargeRequest(String target, String accept, String watchlist) {
  private static final int PATIENCE_MILLIS = 60_000;

  static LargeRequest get(String target) {
    return new LargeRequest(target, "*/*", "");
  }

  /** Sends it. The caller disconnects. */
  HttpURLConnection send(URI server) throws IOException {
    var link = (HttpURLConnection) server.resolve(target).toURL().openConnection();
    link.setReadTimeout(PATIENCE_MILLIS);
    link.setRequestProperty("Accept", accept);
    link.setRequestProperty("Connection", "close");
    if (!watchlist.isEmpty()) {
      link.setDoOutput(true);
      link.setRequestProperty("Content-Type", "multipart/form-data; boundary=cut");
      String body =
          "--cut\r\nContent-Disposition: form-data; name=\"watchlist\"\r\n\r\nra,dec,radius,name\n"
              + watchlist
              + "\r\n--cut--\r\n";
      byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
      link.setFixedLengthStreamingMode(bytes.length);
      link.getOutputStream().write(bytes);
    }
    return link;
  }

  /**
   * The start of its answer, which must not be cut. It waits for room that an earlier one still
   * holds.
   */
  byte[] read(URI server, int mostBytes) throws IOException, InterruptedException {
    HttpURLConnection link = send(server);
    for (int waited = 0; link.getResponseCode() == 503 && waited < PATIENCE_MILLIS; waited += 200) {
      link.disconnect();
      Thread.sleep(200);
      link = send(server);
    }
    try {
      return link.getInputStream().readNBytes(mostBytes);
    } finally {
      link.disconnect();
    }
  }

  @Override
  public String toString() {
    return "%s as %s, with a watchlist of %s".formatted(target, accept, watchlist.length());
  }
}
