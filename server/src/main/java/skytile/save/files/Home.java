package skytile.save.files;

import java.util.List;

/**
 * A shard whose replicas are to keep a file in place of the voters. All of them must sync it.
 *
 * @param replicas the receipt that each would give, with incarnations that were read before the
 *     write
 */
public record Home(int shard, List<Receipt> replicas) {}
