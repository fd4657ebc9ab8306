package skytile.http;

import java.util.BitSet;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.exposure.Band;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.world.BadInput;

/**
 * What the path and the query say of an exposure.
 *
 * @param chips the parts that the body must have
 */
record IngestParameters(
    Heading heading, long previous, Optional<BitSet> chips, boolean jump, boolean skipBadRows) {
  private static final Pattern CHIP_RANGE = Pattern.compile("([0-9]{1,3})(?:-([0-9]{1,3}))?");

  static IngestParameters of(Call call) {
    long id = call.pathWhole("exposureId", 1, Ids.MAX_EXPOSURE);
    Query query = call.query();
    double mjd = query.decimal("mjd", 15_000, 100_000).orElseThrow(() -> Query.missing("mjd"));
    Band band = Band.parse(query.text("band").orElseThrow(() -> Query.missing("band")));
    return new IngestParameters(
        new Heading(id, mjd, band),
        query.whole("previous", 0, id - 1).orElse(id - 1),
        query.text("chips").map(IngestParameters::parseChips),
        query.flag("jump").orElse(false),
        query.oneOf("badRows", "skip", "refuse").equals(Optional.of("skip")));
  }

  private static BitSet parseChips(String text) {
    BadInput refusal =
        new BadInput(
            "chips '%s' is not a list of chips from 0 to %d, such as 0-199 or 0-3,7"
                .formatted(text, Ids.MAX_CHIP));
    BitSet chips = new BitSet();
    for (String item : text.split(",", -1)) {
      Matcher range = CHIP_RANGE.matcher(item);
      if (!range.matches()) {
        throw refusal;
      }
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (first > last || last > Ids.MAX_CHIP) {
        throw refusal;
      }
      chips.set(first, last + 1);
    }
    return chips;
  }
}
