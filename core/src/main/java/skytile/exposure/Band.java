package skytile.exposure;

import java.util.List;
import java.util.Locale;
import skytile.world.BadInput;

/** The survey's filters. */
public enum Band {
  U(0),
  G(1),
  R(2),
  I(3),
  Z(4),
  Y(5);

  private final String letter = name().toLowerCase(Locale.ROOT);

  private static final List<Band> BY_CODE = List.of(values());
  private final int code;

  Band(int code) {
    this.code = code;
  }

  /** The band's index in the Avro enum, and so its stored form. */
  public int code() {
    return code;
  }

  public String letter() {
    return letter;
  }

  public static Band ofCode(int code) {
    return BY_CODE.get(code);
  }

  public static Band parse(String letter) {
    int code = letter.length() == 1 ? "ugrizy".indexOf(letter) : -1;
    if (code < 0) {
      throw new BadInput("band '" + letter + "' is not one of u, g, r, i, z, y");
    }
    return ofCode(code);
  }
}
