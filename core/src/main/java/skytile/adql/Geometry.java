package skytile.adql;

import java.util.List;
import java.util.Optional;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.operators.arithmetic.Multiplication;
import skytile.world.BadInput;

/** Translates CONTAINS and DISTANCE, into a {@code cone} wherever that lets a scan skip the sky. */
final class Geometry {
  private static final String OWN_PLACE = "\"ra\", \"dec\"";
  private static final String ICRS = "(?i)\\s*((ICRS|J2000|UNKNOWN|UNKNOWNFRAME)\\b.*)?";
  private static final List<String> HOLDS = List.of("=1", "<>0", "!=0", ">0", ">=1");
  private static final List<String> FAILS = List.of("=0", "<>1", "!=1", "<1", "<=0");

  private final Translator translator;

  Geometry(Translator translator) {
    this.translator = translator;
  }

  String contains(Expression call) {
    List<Expression> both = Translator.arguments(call);
    BadInput.require(
        both.size() == 2, "write CONTAINS(POINT('ICRS', ra, dec), CIRCLE('ICRS', 10, -5, 0.1))");
    String point = place(both.subList(0, 1));
    List<Expression> circle = coordinates("CIRCLE", both.getLast());
    BadInput.require(circle.size() >= 2, "CIRCLE takes a centre and a radius, in degrees");
    String centre = place(circle.subList(0, circle.size() - 1));
    String radiusDeg = translator.of(circle.getLast());
    if (!Translator.isConstant(radiusDeg)) {
      throw AdqlText.unsupported("a CIRCLE whose radius depends on a column");
    }
    return "cone(%s, 3600 * (%s))".formatted(fixedOf(point, centre), radiusDeg);
  }

  String distance(Expression call) {
    return "(separation(%s) / 3600)".formatted(origin(call));
  }

  /** A comparison, given its plain translation. */
  String comparison(Expression left, String operator, Expression right, String plain) {
    if (isContains(right) && !isContains(left)) {
      return comparison(/* left= */ right, mirrored(operator), /* right= */ left, plain);
    }
    if (isContains(left)) {
      String test = operator + translator.of(Translator.bare(right));
      return HOLDS.contains(test)
          ? contains(left)
          : FAILS.contains(test) ? "(NOT " + contains(left) + ")" : plain;
    }
    return switch (operator) {
      case "<", "<=" -> atMost(left, right, plain);
      case ">", ">=" -> atMost(right, left, plain);
      default -> plain;
    };
  }

  /**
   * A condition that fails where a value is above a bound. The cone is an arcsec wider than that,
   * so the condition alone decides at the rim.
   */
  String atMost(Expression value, Expression bound, String plain) {
    Expression distance = value;
    double unitsInDeg = 1;
    if (Translator.bare(value) instanceof Multiplication product) {
      boolean isFactorFirst = numberOf(product.getLeftExpression()) > 0;
      distance = isFactorFirst ? product.getRightExpression() : product.getLeftExpression();
      unitsInDeg =
          numberOf(isFactorFirst ? product.getLeftExpression() : product.getRightExpression());
    }
    if (unitsInDeg < 1
        || !translator.functionName(distance).equals("DISTANCE")
        || !Translator.isConstant(translator.of(bound))) {
      return plain;
    }
    return "(cone(%s, 1 + %s * abs(%s)) AND %s)"
        .formatted(origin(distance), 3600 / unitsInDeg, translator.of(bound), plain);
  }

  /** 0 if it is no plain number. */
  private static double numberOf(Expression node) {
    return node instanceof LongValue || node instanceof DoubleValue
        ? Double.parseDouble(node.toString())
        : 0;
  }

  private boolean isContains(Expression node) {
    return translator.functionName(node).equals("CONTAINS");
  }

  private static String mirrored(String operator) {
    return switch (operator) {
      case "<", "<=" -> operator.replace('<', '>');
      case ">", ">=" -> operator.replace('>', '<');
      default -> operator;
    };
  }

  /** The place that a DISTANCE is measured from. */
  private String origin(Expression distance) {
    List<Expression> all = Translator.arguments(distance);
    int half = all.size() / 2;
    BadInput.require(
        all.size() == 2 || all.size() == 4, "DISTANCE takes two POINTs, or their four coordinates");
    return fixedOf(place(all.subList(0, half)), place(all.subList(half, all.size())));
  }

  private static String fixedOf(String one, String other) {
    String fixed = one.equals(OWN_PLACE) ? other : one;
    if (!List.of(one, other).contains(OWN_PLACE) || !Translator.isConstant(fixed)) {
      throw AdqlText.unsupported(
          "CONTAINS or DISTANCE, other than between POINT(ra, dec) and a fixed place,");
    }
    return fixed;
  }

  /** Of a POINT, or of two coordinates. */
  private String place(List<Expression> given) {
    List<Expression> both = given.size() == 1 ? coordinates("POINT", given.getFirst()) : given;
    BadInput.require(both.size() == 2, "a POINT, or a CIRCLE's centre, has two coordinates");
    return translator.of(Translator.bare(both.getFirst()))
        + ", "
        + translator.of(Translator.bare(both.getLast()));
  }

  /** A shape's arguments, without the coordinate system that ADQL 2.0 puts first. */
  private List<Expression> coordinates(String shape, Expression node) {
    String name = translator.functionName(node);
    if (!name.equals(shape)) {
      throw AdqlText.unsupported((name.isEmpty() ? "a value" : name) + " in place of a " + shape);
    }
    List<Expression> all = Translator.arguments(node);
    Optional<String> system =
        all.stream()
            .findFirst()
            .flatMap(it -> it instanceof NullValue ? Optional.of("") : translator.string(it));
    if (!system.orElse("").matches(ICRS)) {
      throw AdqlText.unsupported("the coordinate system " + system.orElseThrow() + " (use ICRS)");
    }
    return all.subList(system.isPresent() ? 1 : 0, all.size());
  }
}
