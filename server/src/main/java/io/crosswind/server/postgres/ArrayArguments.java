package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.schema.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;

/**
 * The parameter values of one statement, as text or as {@link PackedArray}s.
 *
 * <p>A statement with a packed array is prepared, and run by {@code EXECUTE}, whose arguments may
 * be expressions. The server therefore plans with the expanded array as a constant, as if it had
 * been bound: it estimates from its values, hashes it and prunes partitions by it. {@code EXECUTE}
 * holds the whole result before it sends the first row.
 */
public final class ArrayArguments {
  private static final String STATEMENT_NAME = "crosswind_stage";

  private sealed interface Argument {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Text(byte[] value) implements Argument {}

  private record Packed(PackedArray array) implements Argument {}

  private final List<Argument> arguments = new ArrayList<>();

  public void addText(byte[] value) {
    arguments.add(new Text(value));
  }

  public void addPacked(PackedArray array) {
    arguments.add(new Packed(array));
  }

  public boolean hasPackedArray() {
    return arguments.stream().anyMatch(Packed.class::isInstance);
  }

  /**
   * Returns the commands that must precede the statement in its transaction, and that each tell
   * {@code secondsListener} their duration at the server.
   */
  public List<Command> createDecoders(DoubleConsumer secondsListener) {
    List<Command> commands = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      if (arguments.get(index) instanceof Packed(PackedArray array)) {
        commands.add(
            array
                .createDecoder(formatSettingName(index))
                .withResultListener(
                    result -> secondsListener.accept(result.getFirstRow().getDouble(0))));
      }
    }
    return commands;
  }

  /**
   * Passes the values to {@code select}, and returns it.
   *
   * @param comment starts the text that the server shows for an {@code EXECUTE}
   */
  public Command bindValues(Command select, String comment) {
    if (!hasPackedArray()) {
      arguments.forEach(argument -> select.withParameter(((Text) argument).value()));
      return select;
    }
    List<String> expressions = new ArrayList<>();
    for (Argument argument : arguments) {
      expressions.add(
          switch (argument) {
            case Text(byte[] value) -> SqlText.quoteLiteral(new String(value, UTF_8));
            case Packed(PackedArray array) ->
                array.formatReference(formatSettingName(expressions.size()));
          });
    }
    return select.withExecution(
        STATEMENT_NAME,
        "%sEXECUTE %s(%s)".formatted(comment, STATEMENT_NAME, String.join(", ", expressions)));
  }

  private static String formatSettingName(int index) {
    return "crosswind.argument_" + index;
  }
}
