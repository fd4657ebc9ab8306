package skytile.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads what format 1 stored. It had no tags, so its layouts are fixed here, under the tags that
 * {@link Wire} reads.
 *
 * <p>It is little-endian. Bytes, strings and lists begin with a 4-byte count, and an optional with
 * a boolean. An enum is its name, and a command is its name and then its components.
 */
final class Format1 {
  /** A record's tag, then its components in order. "*" marks a list, and "?" an optional. */
  private static final String LAYOUTS =
      """
      LogEntry attempt:long chunk:bytes seal:?Seal
      Seal command:Command chunks:int crc:int
      Found map:ClusterMap
      Remap map:ClusterMap
      Save exposure:ExposureRecord previous:long jump:boolean maxBacklog:int
      Decide after:long through:long
      Publish through:long
      Trim through:long
      Snapshot map:?ClusterMap marks:Marks register:*ExposureRecord
      Marks lastSaved:long lastDecided:long lastPublished:long backlog:int
      FoundingBulk exposures:*ExposureRecord
      ClusterMap version:long charter:Charter members:*Member voters:*int replicas:**int
      Charter tileOrder:int matchRadiusArcsec:double shards:int replicas:int
      Member id:int host:string port:int zone:string holdsTiles:boolean
      ExposureRecord id:long mjd:double band:string detections:int hash:ContentHash \
      footprint:Footprint recipe:int
      ContentHash high:long low:long
      Footprint ra:double dec:double radiusDeg:double
      Owner cluster:string node:int starts:long floor:LogPosition
      LogSnapshot position:LogPosition conf:bytes state:bytes
      LogPosition term:long index:long
      HighWaterMark folder:string starts:long term:long held:LogPosition committed:LogPosition
      BackupContents charter:Charter fromId:long register:*ExposureRecord
      """;

  private record Component(String tag, String type) {}

  private static final Map<String, List<Component>> RECORDS = new HashMap<>();

  static {
    for (String line : LAYOUTS.lines().toList()) {
      List<String> words = List.of(line.split(" ", -1));
      Stream<String[]> components = words.stream().skip(1).map(word -> word.split(":", -1));
      RECORDS.put(
          words.getFirst(), components.map(pair -> new Component(pair[0], pair[1])).toList());
    }
  }

  private Format1() {}

  static <T> T decode(Class<T> type, byte[] bytes, int offset) {
    ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(offset);
    try {
      Object tagged = read(Wire.tagOf(type), in);
      if (in.hasRemaining()) {
        throw new Wire.Malformed(in.remaining() + " bytes follow a " + type.getName());
      }
      return Wire.decode(type, Wire.encode(Object.class, tagged));
    } catch (BufferUnderflowException e) {
      throw new Wire.Malformed("a " + type.getName() + " is cut short");
    }
  }

  private static Object read(String type, ByteBuffer in) {
    if (type.startsWith("?")) {
      return in.get() == 0 ? Optional.empty() : read(type.substring(1), in);
    }
    if (type.startsWith("*")) {
      List<Object> list = new ArrayList<>();
      for (int left = in.getInt(); left > 0; left--) {
        list.add(read(type.substring(1), in));
      }
      return list;
    }
    return switch (type) {
      case "boolean" -> in.get() != 0;
      case "int" -> in.getInt();
      case "long" -> in.getLong();
      case "double" -> in.getDouble();
      case "bytes" -> NumberArray.BYTES.read(in, in.getInt());
      case "string" -> new String((byte[]) read("bytes", in), UTF_8);
      case "Command" -> {
        String name = (String) read("string", in);
        yield Map.of(name, record(name, in));
      }
      default -> record(type, in);
    };
  }

  private static Map<String, Object> record(String type, ByteBuffer in) {
    List<Component> components = RECORDS.get(type);
    if (components == null) {
      throw new Wire.Malformed("format 1 has no " + type);
    }
    Map<String, Object> values = new LinkedHashMap<>();
    components.forEach(component -> values.put(component.tag(), read(component.type(), in)));
    return values;
  }
}
