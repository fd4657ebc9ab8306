package skytile.adql;

import java.util.Optional;
import java.util.function.Consumer;
import skytile.alert.ObjectRows;

/** The rows of a table, as of one moment. Conditions and orders are in the language of filters. */
public interface TableRows {
  long count(Optional<String> where);

  /** Gives at most so many of the rows that pass, in order, a batch at a time. */
  void forEach(
      Optional<String> where, Optional<String> orderBy, long limit, Consumer<ObjectRows> taker);
}
