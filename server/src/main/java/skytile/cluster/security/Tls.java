package skytile.cluster.security;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.Mapping;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import skytile.world.BadInput;
import skytile.world.SmallFiles;
import skytile.world.TrustedCertificates;

/** TLS from PEM files. Between nodes it is version 1.3, and each side shows a certificate. */
public final class Tls {
  private static final String BETWEEN_NODES = "TLSv1.3";

  private Tls() {}

  public static SslContext peerServer(NodeIdentity identity) throws IOException {
    return server(identity.certificate(), identity.key())
        .trustManager(TrustedCertificates.read(identity.ca()).trust())
        .clientAuth(ClientAuth.REQUIRE)
        .protocols(BETWEEN_NODES)
        .build();
  }

  public static SslContext peerClient(NodeIdentity identity) throws IOException {
    return SslContextBuilder.forClient()
        .keyManager(pem(identity.certificate()), pem(identity.key()))
        .trustManager(TrustedCertificates.read(identity.ca()).trust())
        .endpointIdentificationAlgorithm(
            null) // the cluster's own authority signs nothing but nodes
        .protocols(BETWEEN_NODES)
        .build();
  }

  public static SslContext https(Path certificateChain, Path key) throws IOException {
    return server(certificateChain, key).build();
  }

  /** Shows the operator's certificate to all but the clients that ask for the node's own. */
  public static Mapping<String, SslContext> https(Path certificateChain, Path key, NodeIdentity own)
      throws IOException {
    SslContext operators = https(certificateChain, key);
    SslContext nodes = https(own.certificate(), own.key());
    return name -> TrustedCertificates.ANY_NODE.equals(name) ? nodes : operators;
  }

  private static SslContextBuilder server(Path certificateChain, Path key) throws IOException {
    PrivateFiles.require(key);
    try {
      SslContextBuilder builder = SslContextBuilder.forServer(pem(certificateChain), pem(key));
      if (!shakesHands(builder.build())) {
        throw new BadInput(
            "a TLS handshake fails with the key %s. It must be the key of the first certificate in %s"
                .formatted(key, certificateChain));
      }
      return builder;
    } catch (IllegalArgumentException e) {
      throw new BadInput(
          "%s and %s cannot be used: %s Certificates are PEM, and keys are PKCS#8 PEM."
              .formatted(certificateChain, key, e.getMessage()));
    }
  }

  private static InputStream pem(Path file) throws IOException {
    return new ByteArrayInputStream(SmallFiles.read(file));
  }

  /**
   * Tries a handshake in memory, because building a context does not compare key and certificate.
   */
  private static boolean shakesHands(SslContext context) throws IOException {
    SslHandler asking =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(UnpooledByteBufAllocator.DEFAULT);
    EmbeddedChannel from = new EmbeddedChannel(asking);
    EmbeddedChannel to = new EmbeddedChannel(context.newHandler(UnpooledByteBufAllocator.DEFAULT));
    try {
      while (!from.outboundMessages().isEmpty()) {
        while (!from.outboundMessages().isEmpty()) {
          to.writeInbound(from.<Object>readOutbound());
        }
        EmbeddedChannel answering = to;
        to = from;
        from = answering;
      }
      return asking.handshakeFuture().isSuccess();
    } catch (DecoderException refused) {
      return false;
    } finally {
      for (EmbeddedChannel end : List.of(from, to)) {
        var _ = end.pipeline().close();
        end.releaseOutbound(); // the notice of the close, which nobody reads
      }
    }
  }
}
