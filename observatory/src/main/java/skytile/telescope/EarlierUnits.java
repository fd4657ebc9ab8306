package skytile.telescope;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.IOUtils;
import skytile.table.Mapping;
import skytile.world.BadInput;

/**
 * The same files under units that the survey stated before. An exposure that was saved under those
 * is a repeat only if it is read so again. The files are read once for each that is needed.
 */
final class EarlierUnits implements Closeable {
  interface Reader {
    Staged read(Mapping mapping, List<SpooledExposure> some) throws IOException;
  }

  private final Reader reader;
  private final List<Staged> opened = new ArrayList<>();
  private final Map<Mapping, Map<SpooledExposure, Twin>> readings = new HashMap<>();
  private final Map<SpooledExposure, Integer> tried = new HashMap<>();
  private final Map<SpooledExposure, Twin> chosen = new HashMap<>();

  /** The same exposure in another reading. */
  record Twin(Staged staged, SpooledExposure group) {}

  EarlierUnits(Reader reader) {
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
    if (!readings.containsKey(mapping)) {
      readings.put(mapping, readWhatCanBe(mapping, all));
    }
    Optional<Twin> twin = Optional.ofNullable(readings.getOrDefault(mapping, Map.of()).get(group));
    twin.ifPresent(it -> chosen.put(group, it));
    return twin.isPresent();
  }

  /** Takes the group back to its first reading. */
  void forget(SpooledExposure group) {
    chosen.remove(group);
    tried.remove(group);
  }

  /** An exposure that was saved under other units may be unreadable under these. */
  private Map<SpooledExposure, Twin> readWhatCanBe(Mapping mapping, List<SpooledExposure> all)
      throws IOException {
    List<SpooledExposure> some = all;
    Optional<Staged> staged = read(mapping, all);
    if (staged.isEmpty() && all.size() > 1) {
      some = new ArrayList<>();
      for (SpooledExposure group : all) {
        Optional<Staged> alone = read(mapping, List.of(group));
        if (alone.isPresent()) {
          alone.get().close();
          some.add(group);
        }
      }
      staged = some.isEmpty() ? Optional.empty() : read(mapping, some);
    }
    Map<SpooledExposure, Twin> twins = new HashMap<>();
    if (staged.isPresent()) {
      opened.add(staged.get());
      List<SpooledExposure> groups = staged.get().groups();
      for (int at = 0; at < groups.size(); at++) {
        twins.put(some.get(at), new Twin(staged.get(), groups.get(at)));
      }
    }
    return twins;
  }

  private Optional<Staged> read(Mapping mapping, List<SpooledExposure> some) throws IOException {
    try {
      Staged staged = reader.read(mapping, some);
      if (staged.groups().size() == some.size()) {
        return Optional.of(staged);
      }
      staged.close();
    } catch (BadInput _) {
      // Then they were not all saved under those.
    }
    return Optional.empty();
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
    IOUtils.close(opened.toArray(Closeable[]::new));
  }
}
