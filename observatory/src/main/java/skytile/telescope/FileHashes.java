package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.security.DigestInputStream;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Optional;
import skytile.exposure.ContentHash;
import skytile.world.BadInput;

/** Tells whether a file has the bytes that a manifest gives, and whether it has changed. */
final class FileHashes {
  /** A file is not what its manifest lists, as it is not until its copy is complete. */
  static final class Mismatch extends BadInput {
    Mismatch(String message) {
      super(message);
    }
  }

  /** What changes when a file is written or replaced, or a folder gains or loses a name. */
  record Version(Optional<Object> key, long size, FileTime modified, boolean isFolder) {
    /** Empty if it is not there. */
    static Optional<Version> of(Path path) throws IOException {
      try {
        BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
        return Optional.of(
            new Version(
                Optional.ofNullable(file.fileKey()),
                file.size(),
                file.lastModifiedTime(),
                file.isDirectory()));
      } catch (NoSuchFileException _) {
        return Optional.empty();
      }
    }
  }

  private FileHashes() {}

  static String of(Path file) throws IOException {
    return copyAndHash(file, OutputStream.nullOutputStream());
  }

  /** One hash for a set of files, as the log of a watcher of release 4 has for a seal. */
  static String digestOf(Collection<String> hashes) {
    String all = String.join("", hashes.stream().sorted().toList());
    return HexFormat.of().formatHex(ContentHash.sha256().digest(all.getBytes(ISO_8859_1)), 0, 16);
  }

  /** Copies a file, and throws unless the bytes that were copied have this hash. */
  static void copy(Path file, String hash, OutputStream to) throws IOException {
    if (!copyAndHash(file, to).equals(hash)) {
      throw new Mismatch(
          file
              + " does not have the bytes that its manifest gives; copy it again, or seal it anew");
    }
  }

  private static String copyAndHash(Path file, OutputStream to) throws IOException {
    try (var in = new DigestInputStream(Files.newInputStream(file), ContentHash.sha256())) {
      in.transferTo(to);
      return HexFormat.of().formatHex(in.getMessageDigest().digest());
    }
  }
}
