package skytile.table.fits;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.table.AstropyHeader;
import skytile.table.Conversion;
import skytile.table.Declaration.Aspect;
import skytile.table.FileFormat;
import skytile.table.FileText;
import skytile.table.FormatErrors;
import skytile.table.ReadBudget;
import skytile.table.SegmentStream;
import skytile.table.Table;
import skytile.table.Table.Column;
import skytile.table.Table.Parameter;
import skytile.world.BadInput;
import uk.ac.starlink.fits.FitsHeader;
import uk.ac.starlink.fits.FitsUtil;
import uk.ac.starlink.fits.ParsedCard;

/**
 * Walks the units of a FITS file, and holds each declared size against the bytes that are there.
 */
public final class FitsFile {
  /** What a byte of a header can take as parsed cards. */
  private static final int HEADER_COST = 16;

  private static final Pattern LONG_KEY = Pattern.compile("HIERARCH [ -<>-~]++=");

  /** STIL tells of its routine work on standard error. A logger's level lasts while it is held. */
  private static final Logger STIL_LOG = Logger.getLogger("uk.ac.starlink");

  static {
    STIL_LOG.setLevel(Level.SEVERE);
  }

  private FitsFile() {}

  public static List<Table> tables(MemorySegment bytes, ReadBudget budget) {
    if (bytes.byteSize() % FitsUtil.BLOCK_LENG != 0) {
      throw new BadInput("the FITS file is cut short: its size is not a multiple of 2880 bytes");
    }
    List<Table> tables = new ArrayList<>();
    List<Parameter> primary = List.of();
    FileText text = new FileText();
    long promised = 0;
    long extensions = 0;
    SegmentStream in = new SegmentStream(bytes);
    try {
      while (in.available() > 0) {
        long headerStart = in.position();
        String first = FileFormat.start(bytes.asSlice(headerStart), 8);
        // The standard lets other records follow the last unit.
        if (headerStart > 0 && first.matches("[\0 ]+")) {
          BadInput.require(
              in.available() == FitsUtil.BLOCK_LENG
                  || first.isBlank()
                  || (promised > 0 && extensions == promised),
              "the FITS file has blocks of zeros where an extension could be, so it may be"
                  + " damaged");
          in.skip(FitsUtil.BLOCK_LENG);
          continue;
        }
        FitsHeader header = FitsUtil.readHeader(charged(in, budget));
        long start = in.position();
        MemorySegment cards = bytes.asSlice(headerStart, start - headerStart);
        header = withLongKeys(header, cards);
        long size = header.getDataByteCount();
        if (in.skip(size) != size) {
          throw new EOFException();
        }
        FitsSums.check(header, cards, bytes.asSlice(start, size));
        String yaml = FitsCards.read(cards, text);
        // Files that are joined each begin with a primary header.
        if (headerStart == 0 || first.equals("SIMPLE  ")) {
          requireAll(promised, extensions);
          promised = Objects.requireNonNullElse(header.getLongValue("NEXTEND"), 0L);
          extensions = 0;
          primary = keywords(header);
          continue;
        }
        extensions++;
        if (Objects.toString(header.getValue("XTENSION")).matches("(BIN)?TABLE")) {
          budget.spend(ReadBudget.TABLE_BYTES);
          AstropyHeader astropy = AstropyHeader.parse(yaml, text, budget);
          tables.add(
              new FitsTable(header, astropy, bytes.asSlice(start, size), primary, text, budget));
        }
      }
    } catch (IOException | RuntimeException e) {
      throw FormatErrors.of("FITS", e);
    }
    requireAll(promised, extensions);
    return tables;
  }

  private static void requireAll(long promised, long extensions) {
    BadInput.require(
        extensions >= promised,
        "the FITS file is cut short: its NEXTEND counts %s extensions, and it has %s. If it is whole, correct or remove NEXTEND"
            .formatted(promised, extensions));
  }

  /** STIL passes over a long key with small letters, which is how Astropy writes its meta. */
  private static FitsHeader withLongKeys(FitsHeader header, MemorySegment cards)
      throws IOException {
    String text = FileFormat.start(cards, Math.toIntExact(cards.byteSize()));
    StringBuilder capitals = new StringBuilder(text);
    for (int at = 0; at < text.length(); at += FitsUtil.CARD_LENG) {
      Matcher key = LONG_KEY.matcher(text).region(at, at + FitsUtil.CARD_LENG);
      if (key.lookingAt()) {
        capitals.replace(at, key.end(), key.group().toUpperCase(Locale.ROOT));
      }
    }
    return text.contentEquals(capitals)
        ? header
        : FitsUtil.readHeader(
            new ByteArrayInputStream(capitals.toString().getBytes(StandardCharsets.ISO_8859_1)));
  }

  static List<Parameter> keywords(FitsHeader header) {
    List<Parameter> cards = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    for (ParsedCard<?> card : Arrays.asList(header.getCards()).reversed()) {
      String key = card.getKey();
      if (key != null && card.getValue() != null) {
        // STIL answers for a key's last card, with the cards that continue it.
        String whole = seen.add(key) ? header.getStringValue(key) : null;
        String value = Objects.requireNonNullElse(whole, card.getValue().toString());
        Column column =
            Column.titled(key.replaceFirst("^HIERARCH ", ""))
                .with(Aspect.FITS_TIME, key.equals("MJD-AVG") ? key : null);
        cards.add(new Parameter(column, List.of(value.strip())));
      }
    }
    List<Parameter> keywords = new ArrayList<>(Parameter.ofOneHeader(cards.reversed()));
    // This is the equinox's older name. SExtractor writes 0 there, whatever the image's is.
    if (header.getValue("EPOCH") != null
        && Conversion.number(header.getStringValue("EPOCH")) != 0) {
      keywords.add(Parameter.of("EQUINOX", header.getStringValue("EPOCH")));
    }
    return keywords;
  }

  private static InputStream charged(InputStream header, ReadBudget budget) {
    return new FilterInputStream(header) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        budget.spend((long) HEADER_COST * length);
        return super.read(into, offset, length);
      }
    };
  }
}
