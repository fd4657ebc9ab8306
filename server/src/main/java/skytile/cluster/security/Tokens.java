package skytile.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import skytile.world.BadInput;
import skytile.world.SmallFiles;
import skytile.world.Unavailable;

/**
 * The bearer tokens in a folder: a file for each role, with a token on each line, the newest first.
 * Every check reads the file, so a rotation needs no restart. No message here holds a token.
 */
public final class Tokens {
  /** Neither role's token opens the other's routes. */
  public enum Role {
    INGEST,
    ADMIN;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final String SCHEME = "Bearer ";
  private static final int MIN_LENGTH = 16;

  private final Path folder;

  public Tokens(Path folder) {
    this.folder = folder;
  }

  /** Writes a new token for each role. */
  public static Tokens create(Path folder) throws IOException {
    Tokens tokens = new Tokens(folder);
    for (Role role : Role.values()) {
      tokens.replace(role, List.of(generate()));
    }
    return tokens;
  }

  public static String generate() {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  /** Whether a request's Authorization header, if it has one, carries a token of this role. */
  public boolean allows(Role role, @Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return false;
    }
    byte[] offered = authorization.substring(SCHEME.length()).strip().getBytes(UTF_8);
    boolean known = false;
    for (String token : accepted(role)) {
      // Constant in time, so that timing reveals nothing of the token.
      known |= MessageDigest.isEqual(offered, token.getBytes(UTF_8));
    }
    return known && offered.length >= MIN_LENGTH;
  }

  /** Why no request in this role can be let in, as after a copy that gave the file to root. */
  public Optional<String> problem(Role role) {
    try {
      accepted(role);
      return Optional.empty();
    } catch (Unavailable e) {
      return Optional.ofNullable(e.getMessage());
    }
  }

  /** The tokens that were read last do not stand in, since the new file may retire one. */
  private List<String> accepted(Role role) {
    try {
      return all(role);
    } catch (UncheckedIOException _) {
      throw new Unavailable(
          "this node cannot read its secrets/%s.token; the file must be there, and belong to the node's account"
              .formatted(role));
    }
  }

  /** The token that clients should use. */
  public String current(Role role) {
    return all(role).getFirst();
  }

  /** Every token that is accepted, the newest first. */
  public List<String> all(Role role) {
    return Uncheck.get(() -> in(file(role)));
  }

  /** The tokens of a file in that form. */
  public static List<String> in(Path file) throws IOException {
    return UTF_8
        .newDecoder()
        .decode(ByteBuffer.wrap(SmallFiles.read(file)))
        .toString()
        .replace("\uFEFF", "")
        .lines()
        .map(String::strip)
        .filter(line -> !line.isEmpty())
        .toList();
  }

  public void replace(Role role, List<String> tokens) throws IOException {
    PrivateFiles.write(file(role), String.join("\n", tokens) + "\n");
  }

  /**
   * Refuses token files that are missing, readable by others, too short or the same for both roles.
   */
  public void check() throws IOException {
    for (Role role : Role.values()) {
      check(role);
    }
    if (all(Role.INGEST).stream().anyMatch(all(Role.ADMIN)::contains)) {
      throw new BadInput("the ingest and admin tokens in " + folder + " must differ");
    }
  }

  /** The same for one role's file. */
  public void check(Role role) throws IOException {
    PrivateFiles.require(file(role));
    List<String> tokens;
    try {
      tokens = in(file(role));
    } catch (CharacterCodingException _) {
      throw new BadInput(file(role) + " is damaged: it is not text");
    }
    if (tokens.isEmpty() || tokens.stream().anyMatch(token -> token.length() < MIN_LENGTH)) {
      throw new BadInput(
          "%s must hold a token of at least %s characters on each line"
              .formatted(file(role), MIN_LENGTH));
    }
  }

  public Path file(Role role) {
    return folder.resolve(role + ".token");
  }
}
