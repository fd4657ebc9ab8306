package skytile.serve.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import skytile.exposure.ContentHash;
import skytile.serve.coordinator.CommitCopy.GroupCommits;
import skytile.wire.Wire;

/**
 * One group's commits, which only somebody who names that group can find or read. A mirror has no
 * token, so whatever it may fetch, a stranger may too. And a promotion has only what the mirror
 * had, so the id {@code LOGIN/ID} is the one secret that the group's consumers bring back.
 *
 * @param tag a hash of the id
 * @param box a nonce, and the commits in AES-GCM under another hash of the id
 */
public record SealedCommits(String tag, byte[] box) {
  private static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;

  static String tagOf(String group) {
    return HexFormat.of().formatHex(hash("tag", group, new byte[0]), 0, TAG_BYTES);
  }

  /** The nonce is a hash of the content, so the same commits give the same bytes on every node. */
  static SealedCommits of(GroupCommits group) {
    byte[] plain = Wire.encode(GroupCommits.class, group);
    byte[] nonce = Arrays.copyOf(hash("nonce", group.id(), plain), NONCE_BYTES);
    byte[] sealed = crypt(Cipher.ENCRYPT_MODE, group.id(), nonce, plain);
    return new SealedCommits(
        tagOf(group.id()),
        ByteBuffer.allocate(NONCE_BYTES + sealed.length).put(nonce).put(sealed).array());
  }

  /** For the group whose tag it has. */
  GroupCommits open(String group) {
    byte[] nonce = Arrays.copyOf(box, NONCE_BYTES);
    byte[] sealed = Arrays.copyOfRange(box, NONCE_BYTES, box.length);
    return Wire.decode(GroupCommits.class, crypt(Cipher.DECRYPT_MODE, group, nonce, sealed));
  }

  private static byte[] crypt(int mode, String group, byte[] nonce, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      var key = new SecretKeySpec(hash("key", group, new byte[0]), "AES");
      cipher.init(mode, key, new GCMParameterSpec(128, nonce));
      return cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] hash(String purpose, String group, byte[] content) {
    MessageDigest digest = ContentHash.sha256();
    digest.update((purpose + " " + group).getBytes(UTF_8));
    return digest.digest(content);
  }
}
