package skytile.save.ledger;

import java.util.List;
import skytile.save.files.FileName;
import skytile.save.files.QuorumWrites;
import skytile.save.files.Receipt;

/** A payload as a command carries it: with the receipts for it, if it is a file. */
public record Stored(Payload payload, List<Receipt> receipts) {
  public static Stored inline(byte[] content) {
    return new Stored(new Payload.Inline(content), List.of());
  }

  public static Stored inFile(FileName name, int bytes, QuorumWrites.Synced synced) {
    return new Stored(new Payload.InFile(name, bytes, synced.home()), synced.receipts());
  }

  public static Stored inFile(FileName name, int bytes, List<Receipt> receipts) {
    return new Stored(new Payload.InFile(name, bytes), receipts);
  }
}
