package skytile.filter;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.world.BadInput;

/** Reads a MOC from ASCII, as in {@code 3/1-3 5 4/20}, or JSON, as in {@code {"3": [1, 2]}}. */
final class MocText {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern START =
      Pattern.compile("\\uFEFF?\\s*+(?:#MOC(?:ORDER)?+[ =\\d]*+\\R\\s*+)?+s?");
  private static final Pattern ITEM =
      Pattern.compile("[\\s,]*+(?:(\\d{1,2})/|(\\d{1,19}+)(?:-(\\d{1,19}+))?+(?![^\\s,])|\\z)");
  private static final int NO_ORDER = -1;

  private MocText() {}

  static void read(byte[] file, MocCells cells) {
    String text = new String(file, StandardCharsets.UTF_8);
    Matcher start = START.matcher(text);
    int at = start.lookingAt() ? start.end() : 0;
    try {
      if (text.startsWith("{", at)) {
        readJson(text.substring(at), cells);
      } else {
        readAscii(text, at, cells);
      }
    } catch (NumberFormatException e) {
      throw new BadInput("an order or a cell of the MOC is not a whole number of 64 bits");
    } catch (JacksonException e) {
      throw new BadInput("the MOC is not valid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void readAscii(String text, int start, MocCells cells) {
    Matcher item = ITEM.matcher(text);
    int order = NO_ORDER;
    for (int at = start; at < text.length(); at = item.end()) {
      if (!item.region(at, text.length()).lookingAt()) {
        throw notAscii(at);
      }
      if (item.group(1) != null) {
        order = MocCells.checkOrder(Long.parseLong(item.group(1)));
      } else if (item.group(2) != null) {
        if (order == NO_ORDER) {
          throw notAscii(at);
        }
        long first = Long.parseLong(item.group(2));
        cells.add(order, first, item.group(3) == null ? first : Long.parseLong(item.group(3)));
      }
    }
    if (order == NO_ORDER) {
      throw new BadInput("the MOC's file is empty");
    }
  }

  private static BadInput notAscii(int at) {
    return new BadInput(
        "after character %s, this is not a MOC of the sky. Send uncompressed FITS, ASCII such as"
                .formatted(at)
            + " 3/1-3 5 4/20, or JSON such as {\"3\": [1, 2]}");
  }

  private static void readJson(String text, MocCells cells) throws IOException {
    try (JsonParser json = JSON.createParser(text)) {
      json.nextToken();
      json.nextToken();
      if (isField(json, "s")) {
        expect(json.nextToken() == JsonToken.START_OBJECT, json);
        json.nextToken();
        readOrders(json, cells);
        json.nextToken();
        refuseTime(json);
      } else {
        readOrders(json, cells);
      }
      expect(json.currentToken() == JsonToken.END_OBJECT && json.nextToken() == null, json);
    }
  }

  /** Reads from the current field to the end of its object. */
  private static void readOrders(JsonParser json, MocCells cells) throws IOException {
    for (; json.currentToken() == JsonToken.FIELD_NAME; json.nextToken()) {
      refuseTime(json);
      int order = MocCells.checkOrder(Long.parseLong(json.currentName()));
      expect(json.nextToken() == JsonToken.START_ARRAY, json);
      while (json.nextToken() == JsonToken.VALUE_NUMBER_INT) {
        cells.add(order, json.getLongValue(), json.getLongValue());
      }
      expect(json.currentToken() == JsonToken.END_ARRAY, json);
    }
  }

  private static void refuseTime(JsonParser json) throws IOException {
    BadInput.require(!isField(json, "t"), "this is not a MOC of the sky: it has a time axis");
  }

  private static boolean isField(JsonParser json, String name) throws IOException {
    return json.currentToken() == JsonToken.FIELD_NAME && name.equals(json.currentName());
  }

  private static void expect(boolean holds, JsonParser json) {
    if (!holds) {
      throw new BadInput(
          "on line %s: a MOC in JSON is one object that maps orders to lists of whole numbers"
              .formatted(json.currentLocation().getLineNr()));
    }
  }
}
