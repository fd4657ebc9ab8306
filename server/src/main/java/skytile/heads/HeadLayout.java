package skytile.heads;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;
import skytile.alert.AlertSchema;
import skytile.alert.PreviousDetections.Value;
import skytile.exposure.Band;
import skytile.world.Invariants;

/**
 * The values that a light alert is encoded as, in their order. They follow from its Avro schema
 * alone, so a new recipe or a declared column needs no code here.
 */
record HeadLayout(List<Slot> slots, Map<String, Integer> slotsByName) {
  /** How Avro encodes a value. A boolean, an enum and an empty array all read as varints. */
  enum Encoding {
    VARINT,
    FLOAT,
    DOUBLE
  }

  /**
   * One value of each alert.
   *
   * @param name that of its field; empty for the branch of a union
   * @param isOptional whether it is left out where the slot before it, its branch, is 0
   */
  record Slot(String name, Encoding encoding, boolean isOptional) {}

  private static final List<Value> VALUES = List.of(Value.values());

  /** A survey adds one for each column at most. */
  private static final Map<AlertSchema, HeadLayout> KNOWN = new ConcurrentHashMap<>();

  static HeadLayout of(AlertSchema schema) {
    return KNOWN.computeIfAbsent(
        schema,
        _ -> {
          List<Slot> slots = new ArrayList<>();
          add("", schema.avro(), false, slots);
          Map<String, Integer> byName = new HashMap<>();
          for (int slot = 0; slot < slots.size(); slot++) {
            byName.putIfAbsent(slots.get(slot).name(), slot);
          }
          return new HeadLayout(List.copyOf(slots), byName);
        });
  }

  private static void add(String name, Schema type, boolean isOptional, List<Slot> slots) {
    switch (type.getType()) {
      case RECORD -> type.getFields().forEach(it -> add(it.name(), it.schema(), false, slots));
      case UNION -> {
        Invariants.check(
            type.getTypes().size() == 2 && type.getTypes().getFirst().isNullable(),
            "a union in an alert is of null and one other type");
        slots.add(new Slot("", Encoding.VARINT, false));
        add(name, type.getTypes().getLast(), true, slots);
      }
      case FLOAT -> slots.add(new Slot(name, Encoding.FLOAT, isOptional));
      case DOUBLE -> slots.add(new Slot(name, Encoding.DOUBLE, isOptional));
      case BOOLEAN, INT, LONG, ENUM, ARRAY ->
          slots.add(new Slot(name, Encoding.VARINT, isOptional));
      default -> throw new IllegalArgumentException("a head has no field of the type " + type);
    }
  }

  /** The slot of a field, or -1. */
  int indexOf(String name) {
    return slotsByName.getOrDefault(name, -1);
  }

  /** A page has a column for each slot, and then those of the previous detections, by band. */
  int columns() {
    return slots.size() + Band.values().length * VALUES.size();
  }

  int columnOf(Value previous, int band) {
    return slots.size() + band * VALUES.size() + VALUES.indexOf(previous);
  }
}
