package io.crosswind.server.sql.temporary;

import io.crosswind.server.local.process.PipelineExecutor;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Reads the sequences of a temporary table's copy in one private transaction. */
final class SequenceReader {
  private final PipelineExecutor pipeline;
  private final Map<Long, UUID> storageIdsByFileNode = new HashMap<>();

  /** The copy of {@code table} must have been loaded, and not yet changed. */
  SequenceReader(PipelineExecutor pipeline, TemporaryTable table) {
    this.pipeline = pipeline;
    List<CommandResult.Row> rows = querySequences(table.schema());
    for (int index = 0; index < rows.size(); index++) {
      storageIdsByFileNode.put(
          rows.get(index).getLong(0), table.sequenceStates().get(index).storageId());
    }
  }

  List<SequenceState> readStates(TemporaryTableSchema schema) {
    return querySequences(schema).stream()
        .map(row ->
            new SequenceState(
                storageIdsByFileNode.computeIfAbsent(row.getLong(0), _ -> UUID.randomUUID()),
                row.getLong(1),
                row.getBoolean(2)))
        .toList();
  }

  private List<CommandResult.Row> querySequences(TemporaryTableSchema schema) {
    if (schema.sequences().isEmpty()) {
      return List.of();
    }
    List<Command> commands =
        schema.sequences().stream()
            .map(sequence ->
                Command.of(
                    "SELECT pg_catalog.pg_relation_filenode($1::pg_catalog.regclass), last_value, is_called FROM "
                        + sequence,
                    sequence))
            .toList();
    return pipeline.executePipeline(commands).stream().map(CommandResult::getFirstRow).toList();
  }
}
