package skytile.client;

import java.security.cert.CertificateException;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** A node's certificate that this client does not accept. */
final class Distrust {
  private static final String WORDS = "its certificate is not trusted";

  private Distrust() {}

  /** Any failure in words, which for such a certificate name the cure. */
  static String explain(Throwable failure) {
    return ExceptionUtils.indexOfType(failure, CertificateException.class) < 0
        ? failure.toString()
        : "%s: %s. Give the cluster's ca.pem with --ca, and a host name that the certificate has"
            .formatted(WORDS, ExceptionUtils.getRootCause(failure).getMessage());
  }

  static boolean isCauseOf(Reply reply) {
    return reply.status() == 0 && reply.message().startsWith(WORDS);
  }
}
