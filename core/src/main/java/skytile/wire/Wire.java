package skytile.wire;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MutableConfigOverride;
import com.fasterxml.jackson.dataformat.cbor.CBORGenerator;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import skytile.world.Enclosure;

/**
 * Values to bytes and back, for messages, log entries and small files. A value is the lengths of
 * its two parts (4 bytes each, little-endian), then CBOR, then its {@link Attachments}.
 *
 * <p>A record is a map from its components' {@linkplain Tag tags}, and a member of a sealed
 * interface is wrapped in a map from its own. A reader skips a component that it does not know. One
 * that is missing reads as zero, false or empty, so a record can gain a number, a string, an array,
 * a list or an optional. An unknown member of a sealed interface is refused.
 */
public final class Wire {
  /** Bytes that are no value of the type. */
  public static final class Malformed extends RuntimeException {
    public Malformed(String message) {
      super(message);
    }
  }

  private record Codec(ObjectWriter writer, ObjectReader reader) {}

  static final int LENGTHS_BYTES = 2 * Integer.BYTES;

  private static final ObjectMapper CBOR =
      CBORMapper.builder()
          .enable(CBORGenerator.Feature.STRINGREF) // a list of records spells each tag once
          .enable(CBORGenerator.Feature.LENIENT_UTF_ENCODING) // an error may quote half a character
          .annotationIntrospector(new TagIntrospector())
          .visibility(PropertyAccessor.GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .addModules(new Jdk8Module(), Attachments.module(), Enclosures.module())
          .withConfigOverride(List.class, Wire::emptyIfMissing)
          .withConfigOverride(String.class, Wire::emptyIfMissing)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private static final Map<Type, Codec> CODECS = new ConcurrentHashMap<>();

  private Wire() {}

  public static String tagOf(Class<?> type) {
    Tag tag = type.getAnnotation(Tag.class);
    return tag == null ? type.getSimpleName() : tag.value();
  }

  /** Inspects a type now, which would otherwise delay its first message. */
  public static void prepare(Type type) {
    codec(type);
  }

  public static byte[] encode(Type type, Object value) {
    return encode(new byte[0], type, value);
  }

  /** The header, and then the value, in one array. */
  public static byte[] encode(byte[] header, Type type, Object value) {
    return encode(header, type, value, List.of());
  }

  /** The same for a value that may have enclosures, which are added to the list. */
  public static byte[] encode(byte[] header, Type type, Object value, List<Enclosure> enclosures) {
    Attachments attachments = new Attachments();
    byte[] cbor;
    try {
      cbor =
          codec(type)
              .writer()
              .withAttribute(Attachments.class, attachments)
              .withAttribute(Enclosure.class, enclosures)
              .writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer out =
        ByteBuffer.allocate(
                Math.toIntExact(header.length + LENGTHS_BYTES + cbor.length + attachments.bytes()))
            .order(ByteOrder.LITTLE_ENDIAN);
    attachments.writeTo(
        out.put(header).putInt(cbor.length).putInt((int) attachments.bytes()).put(cbor));
    return out.array();
  }

  public static <T> T decode(Class<T> type, byte[] bytes) {
    return type.cast(decode(type, bytes, 0));
  }

  /** Reads the value that fills the array from the offset on. */
  public static Object decode(Type type, byte[] bytes, int offset) {
    return decode(type, bytes, offset, List.of());
  }

  public static Object decode(Type type, byte[] bytes, int offset, List<Enclosure> enclosures) {
    ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(offset);
    int cborBytes = in.remaining() < LENGTHS_BYTES ? -1 : in.getInt();
    if (cborBytes < 0 || cborBytes + Integer.toUnsignedLong(in.getInt()) != in.remaining()) {
      throw new Malformed("a " + type.getTypeName() + " is not as long as it says");
    }
    int cborAt = in.position();
    try {
      Object value =
          codec(type)
              .reader()
              .withAttribute(Attachments.class, in.position(cborAt + cborBytes).slice())
              .withAttribute(Enclosure.class, enclosures)
              .readValue(bytes, cborAt, cborBytes);
      if (value == null) {
        throw new Malformed("a " + type.getTypeName() + " is null");
      }
      return value;
    } catch (IOException | IllegalArgumentException e) {
      throw new Malformed("not a " + type.getTypeName() + ": " + e.getMessage());
    }
  }

  private static Codec codec(Type type) {
    return CODECS.computeIfAbsent(
        type,
        _ ->
            new Codec(
                CBOR.writerFor(CBOR.constructType(type)),
                CBOR.readerFor(CBOR.constructType(type))));
  }

  private static void emptyIfMissing(MutableConfigOverride type) {
    type.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));
  }
}
