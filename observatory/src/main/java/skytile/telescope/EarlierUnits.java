package skytile.telescope;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOFunction;
import skytile.table.Mapping;
import skytile.world.BadInput;

/**
 * The same files under units that the survey stated before. An exposure that was saved under those
 * is a repeat only if it is read so again. The files are read once for each that is needed.
 */
final class EarlierUnits implements Closeable {
  private final IOFunction<Mapping, Staged> reader;
  private final Map<Mapping, Optional<Staged>> readings = new HashMap<>();
  private final Map<SpooledExposure, Integer> tried = new HashMap<>();
  private final Map<SpooledExposure, Twin> chosen = new HashMap<>();

  /** The same exposure in another reading. */
  record Twin(Staged staged, SpooledExposure group) {}

  EarlierUnits(IOFunction<Mapping, Staged> reader) {
    this.reader = reader;
  }

  /** Moves one of these groups on to the next of the mappings. Returns false if none is left. */
  boolean tryNext(SpooledExposure group, List<SpooledExposure> all, List<Mapping> mappings)
      throws IOException {
    for (int at; (at = tried.merge(group, 1, Integer::sum) - 1) < mappings.size(); ) {
      if (choose(group, all, mappings.get(at))) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if the files cannot be read under that mapping. */
  boolean choose(SpooledExposure group, List<SpooledExposure> all, Mapping mapping)
      throws IOException {
    Optional<Staged> staged = read(mapping).filter(it -> it.groups().size() == all.size());
    staged.ifPresent(it -> chosen.put(group, new Twin(it, it.groups().get(all.indexOf(group)))));
    return staged.isPresent();
  }

  /** Takes the group back to its first reading. */
  void forget(SpooledExposure group) {
    chosen.remove(group);
    tried.remove(group);
  }

  private Optional<Staged> read(Mapping mapping) throws IOException {
    if (!readings.containsKey(mapping)) {
      try {
        readings.put(mapping, Optional.of(reader.apply(mapping)));
      } catch (BadInput notUnderThose) {
        readings.put(mapping, Optional.empty());
      }
    }
    return readings.getOrDefault(mapping, Optional.empty());
  }

  /** Empty unless the group has been moved on. The twin is to be sent as the group is. */
  Optional<Twin> twinOf(SpooledExposure group) {
    Optional<Twin> found = Optional.ofNullable(chosen.get(group));
    found.ifPresent(
        twin -> {
          twin.group.restore(group.savedMjd.orElse(group.stamp.mjd()), group.missingChips);
          twin.group.limits = group.limits;
          twin.group.isAPart = group.isAPart;
        });
    return found;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(readings.values().stream().flatMap(Optional::stream).toArray(Closeable[]::new));
  }
}
