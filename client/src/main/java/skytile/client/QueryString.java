package skytile.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.util.Map;

/** The query string of a URL. */
public final class QueryString {
  private QueryString() {}

  public static String encode(Map<String, String> parameters) {
    return parameters.entrySet().stream()
        .map(each -> each.getKey() + "=" + escaped(each.getValue()))
        .collect(joining("&"));
  }

  /** A tilde needs no escape, and two long receipts have too many to fit in a request with one. */
  private static String escaped(String value) {
    return URLEncoder.encode(value, UTF_8).replace("%7E", "~");
  }
}
