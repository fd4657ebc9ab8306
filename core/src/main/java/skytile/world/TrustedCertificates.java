package skytile.world;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;

/** The certificate authorities in a PEM file. There is at least one. */
public record TrustedCertificates(List<X509Certificate> authorities) {
  /** Every node's own certificate has this host name, and is shown to a client that asks for it. */
  public static final String ANY_NODE = "node.skytile.invalid";

  /** How the name of a cluster's own authority begins. */
  public static final String OWN_AUTHORITY = "CN=skytile ";

  public static TrustedCertificates read(Path file) throws IOException {
    try (InputStream pem = new ByteArrayInputStream(SmallFiles.read(file))) {
      List<X509Certificate> all =
          CertificateFactory.getInstance("X.509").generateCertificates(pem).stream()
              .map(X509Certificate.class::cast)
              .toList();
      BadInput.require(!all.isEmpty(), file + " does not hold PEM certificates: it is empty");
      return new TrustedCertificates(all);
    } catch (CertificateException e) {
      throw new BadInput(file + " does not hold PEM certificates: " + e.getMessage());
    }
  }

  /** Whether these are a cluster's own authorities, which sign nothing but its nodes. */
  public boolean signOnlyNodes() {
    return authorities.stream()
        .allMatch(each -> each.getSubjectX500Principal().getName().startsWith(OWN_AUTHORITY));
  }

  /** Nodes' certificates are checked without the clock, so that no wrong one can stop a survey. */
  public TrustManagerFactory trust() {
    try {
      PKIXBuilderParameters checks =
          new PKIXBuilderParameters(
              authorities.stream()
                  .map(each -> new TrustAnchor(each, null))
                  .collect(Collectors.toSet()),
              null);
      checks.setRevocationEnabled(false);
      if (signOnlyNodes()) {
        checks.setDate(
            Collections.max(authorities.stream().map(X509Certificate::getNotBefore).toList()));
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(new CertPathTrustManagerParameters(checks));
      return trust;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
