package skytile.publish.stream;

import java.util.HashMap;
import java.util.Map;
import skytile.filter.Filter;

/**
 * Names the filters that would slow the sift, and so run in their clients' own time. Equal ones
 * have one name, under which whoever comes first stores the hits for all. Any thread may use it.
 */
final class CostlyFilters {
  /** It keeps no filter alive. */
  static final class Name {
    private int streams;
  }

  private final Map<Filter, Name> names = new HashMap<>();

  /** Each call is to be matched by one of {@link #remove}. */
  synchronized Name add(Filter filter) {
    Name name = names.computeIfAbsent(filter, _ -> new Name());
    name.streams++;
    return name;
  }

  synchronized void remove(Filter filter) {
    names.computeIfPresent(filter, (_, name) -> --name.streams == 0 ? null : name);
  }
}
