package io.crosswind.server.local.process;

import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.util.List;

/** Runs pipelines in one open transaction of the private PostgreSQL. */
public interface PipelineExecutor {
  List<CommandResult> executePipeline(List<Command> commands);
}
