package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.server.batch.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One SQL statement of a pipeline. Each {@code with} method modifies and returns this object. */
public final class Command {
  final String sql;
  final List<byte @Nullable []> parameters = new ArrayList<>();
  List<Integer> parameterTypeOids = List.of();
  List<Boolean> binaryColumns = List.of();
  boolean hasBinaryParameters;

  boolean isDescribeOnly;
  boolean isCached;
  String portalName = "";
  String preparedName = "";
  @Nullable String executionSql;
  @Nullable Command commandBeforeExecution;
  @Nullable Consumer<Batch> output;
  @Nullable Consumer<CommandResult> resultListener;
  @Nullable Consumer<CopyWriter> copyInput;

  /** Receives the data of {@code COPY ... FROM STDIN}, split at arbitrary offsets. */
  public interface CopyWriter {
    void writeBytes(byte[] bytes, int offset, int length);
  }

  private Command(String sql) {
    this.sql = sql;
  }

  /** Returns a command with parameters in text format. */
  public static Command of(String sql, @Nullable String... parameters) {
    Command command = new Command(sql);
    for (String parameter : parameters) {
      command.parameters.add(parameter == null ? null : parameter.getBytes(UTF_8));
    }
    return command;
  }

  /** Returns a command that only resolves the parameter and result types of {@code sql}. */
  public static Command describeStatement(String sql) {
    Command command = new Command(sql);
    command.isDescribeOnly = true;
    return command;
  }

  /** Appends an encoded parameter value. */
  public Command withParameter(byte @Nullable [] value) {
    parameters.add(value);
    return this;
  }

  /** Declares the types of the first parameters. The server infers the others, and OID 0. */
  public Command withParameterTypes(List<Integer> typeOids) {
    parameterTypeOids = typeOids;
    return this;
  }

  public Command withBinaryParameters() {
    hasBinaryParameters = true;
    return this;
  }

  /** Reads columns into typed vectors; see {@link RowReader#selectBinaryColumns}. */
  public Command withBinaryColumns(List<Boolean> isBinary) {
    binaryColumns = isBinary.contains(true) ? isBinary : List.of();
    return this;
  }

  /** Keeps the statement prepared for the life of the connection. Only for constant SQL text. */
  public Command withCaching() {
    isCached = true;
    return this;
  }

  /** Runs in a named portal, which {@code pg_cursors} lists until the transaction ends. */
  public Command withPortal(String name) {
    portalName = name;
    return this;
  }

  /**
   * Runs {@code command}, which must not be cached, after this statement has been parsed and
   * planned and before it is executed. Its result is discarded. A transaction can have one such
   * statement.
   */
  public Command withCommandBeforeExecution(Command command) {
    commandBeforeExecution = command;
    return withPortal("planned");
  }

  /**
   * Prepares this statement as {@code name}, in place of any earlier one, and runs {@code
   * newExecutionSql} instead, which executes it. The command must not be cached.
   */
  Command withExecution(String name, String newExecutionSql) {
    preparedName = name;
    executionSql = newExecutionSql;
    return this;
  }

  /** Streams the rows to {@code batchConsumer} instead of collecting them in the result. */
  public Command withOutput(Consumer<Batch> batchConsumer) {
    output = batchConsumer;
    return this;
  }

  /** Passes the result to {@code listener} before the results of later commands are read. */
  public Command withResultListener(Consumer<CommandResult> listener) {
    resultListener = listener;
    return this;
  }

  /** Supplies the data of {@code COPY ... FROM STDIN} in the same round trip. */
  public Command withCopyInput(Consumer<CopyWriter> producer) {
    copyInput = producer;
    return this;
  }

  public String getSql() {
    return sql;
  }
}
