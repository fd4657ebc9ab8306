package skytile.table.fits;

import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.table.FileFormat;
import skytile.table.FileText;
import uk.ac.starlink.fits.FitsUtil;

/** The text of a FITS header. It is read raw, because STIL drops a comment's indentation. */
final class FitsCards {
  private static final int KEY_CHARS = 8;
  private static final String COMMENT = "COMMENT ";
  private static final String YAML_MARK = "-ASTROPY-SERIALIZED-COLUMNS--";

  /** Sums are random letters, and the time of a file's writing is always in UTC. */
  private static final Pattern OF_THE_WRITER = Pattern.compile("CHECKSUM|DATASUM |DATE( |-HDU)");

  /** These values are a column's title and declarations, so only their comments are free text. */
  private static final Pattern OF_A_COLUMN =
      Pattern.compile("(HIERARCH XT )?T(TYPE|UNIT|CUNI|UCD|FORM|DISP)[0-9]+ *= *'([^']|'')*'");

  /** A card about one column, with that column's number. */
  private static final Pattern NUMBERED =
      Pattern.compile("T(TYPE|UNIT|UCD|FORM|DISP|COMM|DESC|DOC)([0-9]+) *= *'([^']*)");

  private FitsCards() {}

  /** Gives the text all cards but those that hold Astropy's YAML, which is returned. */
  static String read(MemorySegment cards, FileText text) {
    StringBuilder yaml = new StringBuilder();
    boolean isInYaml = false;
    String last = "";
    Map<String, String> titles = new HashMap<>();
    for (long at = 0; at < cards.byteSize(); at += FitsUtil.CARD_LENG) {
      String card = FileFormat.start(cards.asSlice(at), FitsUtil.CARD_LENG).stripTrailing();
      String line = card.substring(Math.min(KEY_CHARS, card.length()));
      if (card.startsWith(COMMENT) && line.endsWith(YAML_MARK)) {
        isInYaml = line.contains("BEGIN");
      } else if (card.startsWith(COMMENT.strip()) && isInYaml) {
        // A backslash marks a line that goes on.
        yaml.append(line.endsWith("\\") ? line.substring(0, line.length() - 1) : line + "\n");
      } else if (!OF_THE_WRITER.matcher(card).lookingAt()) {
        if (!card.startsWith("CONTINUE")) {
          text.speakOf(columnOf(card, titles));
        }
        Matcher declaration = OF_A_COLUMN.matcher(card);
        text.add(declaration.lookingAt() ? card.substring(declaration.end()) : card);
        // A long comment or value is cut anywhere, even within a word.
        if (card.startsWith("CONTINUE")) {
          text.add(last.replaceFirst("&'.*", "") + line.substring(line.indexOf('\'') + 1));
        } else if (last.length() == FitsUtil.CARD_LENG
            && last.regionMatches(0, card, 0, KEY_CHARS)) {
          text.add(last + line);
        }
      }
      last = card;
    }
    text.speakOf("");
    return yaml.toString();
  }

  /** Empty for a card that is about no column, or one whose title is still to come. */
  private static String columnOf(String card, Map<String, String> titles) {
    Matcher numbered = NUMBERED.matcher(card);
    if (!numbered.lookingAt()) {
      return "";
    } else if (numbered.group(1).equals("TYPE")) {
      titles.put(numbered.group(2), numbered.group(3));
    }
    return titles.getOrDefault(numbered.group(2), "");
  }
}
