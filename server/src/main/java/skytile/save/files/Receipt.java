package skytile.save.files;

import skytile.wire.Tag;

/**
 * A node's statement that it has synced something.
 *
 * @param incarnation how often the log had recorded the node's rejoining, as read before the sync.
 *     The receipt is void once the node has a later incarnation
 */
public record Receipt(int node, @Tag("floor") long incarnation) {}
