package skytile.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import skytile.world.BadInput;

/** TLS from PEM files. Between nodes it is version 1.3, and each side shows a certificate. */
public final class Tls {
  private static final String BETWEEN_NODES = "TLSv1.3";

  private Tls() {}

  public static SslContext peerServer(NodeIdentity identity) throws IOException {
    return server(identity.certificate(), identity.key())
        .trustManager(certificates(identity.ca()))
        .clientAuth(ClientAuth.REQUIRE)
        .protocols(BETWEEN_NODES)
        .build();
  }

  public static SslContext peerClient(NodeIdentity identity) throws IOException {
    return SslContextBuilder.forClient()
        .keyManager(identity.certificate().toFile(), identity.key().toFile())
        .trustManager(certificates(identity.ca()))
        .endpointIdentificationAlgorithm(
            null) // the cluster's own authority signs nothing but nodes
        .protocols(BETWEEN_NODES)
        .build();
  }

  public static SslContext https(Path certificateChain, Path key) throws IOException {
    return server(certificateChain, key).build();
  }

  /** For an HTTPS client that trusts only the certificates in this file. */
  public static SSLContext trusting(Path file) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, certificates(file).getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static SslContextBuilder server(Path certificateChain, Path key) throws IOException {
    PrivateFiles.require(key);
    try {
      return SslContextBuilder.forServer(certificateChain.toFile(), key.toFile());
    } catch (IllegalArgumentException e) {
      throw new BadInput(e.getMessage() + ". Certificates are PEM, and keys are PKCS#8 PEM.");
    }
  }

  private static TrustManagerFactory certificates(Path file) throws IOException {
    try (InputStream pem = Files.newInputStream(file)) {
      KeyStore trusted = KeyStore.getInstance("PKCS12");
      trusted.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        trusted.setCertificateEntry("certificate-" + trusted.size(), each);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(trusted);
      return trust;
    } catch (GeneralSecurityException e) {
      throw new BadInput(file + " does not hold PEM certificates: " + e.getMessage());
    }
  }
}
