package skytile.world;

/**
 * A value in a reply between nodes that lies outside the heap, and travels beside the reply's
 * bytes. Whoever replies gives it up, and whoever gets the reply releases it.
 */
public interface Enclosure {
  void release();
}
