package skytile.save.files;

import skytile.wire.Tag;

/**
 * A node's word that it has synced something.
 *
 * @param incarnation how often the log had recorded the node's rejoining, read before the node gave
 *     its word. The receipt is void once the log records another
 */
public record Receipt(int node, @Tag("floor") long incarnation) {}
