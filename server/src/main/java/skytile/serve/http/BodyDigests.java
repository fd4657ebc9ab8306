package skytile.serve.http;

import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.world.BadInput;

/** Holds a body, as it was sent, against the hashes that its request states. Most state none. */
final class BodyDigests {
  private static final List<String> HEADERS = List.of("Content-Digest", "Repr-Digest", "Digest");
  private static final Pattern KNOWN =
      Pattern.compile("(?i)(?:^|,) *(md5|sha-256|sha-512)=:?([^,;:]*)");

  private record Claim(String header, MessageDigest digest, String base64) {}

  private final List<Claim> claims = new ArrayList<>();

  BodyDigests(Call call) {
    call.header("Content-MD5").ifPresent(value -> add("Content-MD5", "md5=" + value));
    HEADERS.forEach(name -> call.header(name).ifPresent(value -> add(name, value)));
  }

  private void add(String header, String value) {
    Matcher known = KNOWN.matcher(value);
    BadInput.require(known.find(), header + " has no sha-256, sha-512 or md5; give one of those");
    try {
      MessageDigest digest = MessageDigest.getInstance(known.group(1).toUpperCase(Locale.ROOT));
      claims.add(new Claim(header, digest, known.group(2).strip()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  InputStream hashing(InputStream sent) {
    InputStream in = sent;
    for (Claim claim : claims) {
      in = new DigestInputStream(in, claim.digest);
    }
    return in;
  }

  /** Once all of the body has been read. */
  void check() {
    for (Claim claim : claims) {
      BadInput.require(
          Base64.getEncoder().encodeToString(claim.digest.digest()).equals(claim.base64),
          "the body does not match its " + claim.header + ", which is in base 64; send it again");
    }
  }
}
