package skytile.serve.http;

import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import skytile.world.BadInput;

/**
 * The URL at which a request's client reaches this server, by what its proxies say. It needs no
 * trust: it goes only into that client's own answer, which no cache may keep.
 */
public final class PublicUrl {
  private static final Pattern SOUND =
      Pattern.compile("https?://[-\\w.:\\[\\]]+(/[-\\w.~%/@+:=]*)?");

  private PublicUrl() {}

  /** With no slash at its end. */
  public static String of(Call call) {
    var connection = call.caller().connection();
    String scheme =
        forwarded(call, "Proto")
            .orElse(connection.pipeline().get(SslHandler.class) == null ? "http" : "https");
    String host =
        forwarded(call, "Host")
            .or(() -> call.header("Host"))
            .orElseGet(
                () -> NetUtil.toSocketAddressString((InetSocketAddress) connection.localAddress()));
    String url =
        scheme.toLowerCase(Locale.ROOT) + "://" + host + forwarded(call, "Prefix").orElse("");
    BadInput.require(
        SOUND.matcher(url).matches(), "the headers Host and X-Forwarded-* make no URL: " + url);
    return url.replaceFirst("/$", "");
  }

  /** What the first of the proxies says, in either kind of header. */
  private static Optional<String> forwarded(Call call, String part) {
    Pattern pair = Pattern.compile("(?i)^(?:[^,]*;)? ?" + part + "=\"?([^\";,]+)");
    return Optional.of(call.listed("X-Forwarded-" + part).split(",", 2)[0])
        .filter(first -> !first.isEmpty())
        .or(
            () ->
                pair.matcher(call.listed("Forwarded"))
                    .results()
                    .map(found -> found.group(1))
                    .findFirst())
        .map(String::strip);
  }
}
