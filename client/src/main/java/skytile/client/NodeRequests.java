package skytile.client;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import skytile.world.TrustedCertificates;
import skytile.world.Urls;

/**
 * How a request is addressed to a node. A client that trusts only the cluster's own authority asks
 * for the node's own certificate, so it does not notice a public one being added or running out.
 */
public final class NodeRequests {
  /** Nodes know earlier releases, which read tables in another way, by their lack of a number. */
  private static final String AGENT = "skytile/5.1";

  private NodeRequests() {}

  /** Without a file of authorities, it trusts the system's. */
  public static HttpClient client(Optional<Path> ca) {
    HttpClient.Builder http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(5));
    Optional<CaFile> trust = ca.map(CaFile::new);
    trust.map(CaFile::context).ifPresent(http::sslContext);
    if (trust.filter(CaFile::signsOnlyNodes).isPresent()) {
      SSLParameters own = new SSLParameters();
      own.setServerNames(List.of(new SNIHostName(TrustedCertificates.ANY_NODE)));
      http.sslParameters(own);
    }
    return http.build();
  }

  /** The target is a path with its query. */
  public static HttpRequest.Builder to(HttpClient http, URI node, String target) {
    boolean asksForOwn =
        node.getScheme().equals("https") && http.sslParameters().getServerNames() != null;
    return HttpRequest.newBuilder(Urls.below(asksForOwn ? byAddress(node) : node, target))
        .header("User-Agent", AGENT);
  }

  /** The JDK sends a chosen server name only where the URL has no name of its own. */
  private static URI byAddress(URI node) {
    try {
      String address = InetAddress.getByName(node.getHost()).getHostAddress();
      return new URI(node.getScheme(), null, address, node.getPort(), node.getPath(), null, null);
    } catch (UnknownHostException | URISyntaxException _) {
      return node; // and the request says what is wrong with it
    }
  }
}
