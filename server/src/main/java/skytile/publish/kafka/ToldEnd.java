package skytile.publish.kafka;

import java.util.List;

/**
 * Where a broker says that a partition ends.
 *
 * <p>Records are lost only in a restart or an election, and either raises the epoch. So an end that
 * falls short is an old one, unless its epoch is above one in which the partition was whole.
 *
 * @param offset of the next record
 * @param epoch in which that broker takes itself to lead the partition; or -1 if it does not say
 */
record ToldEnd(long offset, int epoch) {
  static List<Long> offsets(List<ToldEnd> ends) {
    return ends.stream().map(ToldEnd::offset).toList();
  }

  boolean isOlderThan(long knownOffset, int wholeEpoch) {
    return offset < knownOffset && epoch >= 0 && epoch <= wholeEpoch;
  }
}
