package skytile.save.ledger;

import skytile.save.files.Receipt;

/**
 * A node's statement that it holds the files whose home is this shard, as far as they are among the
 * first {@code filesKept} that were logged, and above the watermark.
 */
public record HomeReceipt(Receipt receipt, int shard, long filesKept) {}
