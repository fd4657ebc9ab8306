package skytile.feed;

import java.util.List;

/** Tiles that always fare the same. */
public record FixedTiles(List<Report.Replica> replicas, boolean isOverloaded, boolean hasNarrowLink)
    implements LocalTiles {}
