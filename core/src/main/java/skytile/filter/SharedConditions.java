package skytile.filter;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import skytile.filter.Term.Condition;

/**
 * Has equal lists and regions share one copy. A {@link FilterIndex} keeps the first of equal checks
 * for all their filters, so a second copy would outlast the stream whose share paid for it.
 */
final class SharedConditions {
  private static final Map<Form, WeakReference<Condition>> ALIVE = new WeakHashMap<>();

  private SharedConditions() {}

  /** One of the same form that is still in use, or else this one. */
  static synchronized Condition share(Condition fresh) {
    WeakReference<Condition> earlier = ALIVE.remove(fresh.form());
    Condition known = earlier == null ? null : earlier.get();
    Condition shared = known == null ? fresh : known;
    ALIVE.put(shared.form(), new WeakReference<>(shared));
    return shared;
  }
}
