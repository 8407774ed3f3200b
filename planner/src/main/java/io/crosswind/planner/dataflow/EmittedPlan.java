package io.crosswind.planner.dataflow;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Quantity;
import io.crosswind.planner.cost.QueryCorrections;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A plan with the fragments that its estimates come from. */
public final class EmittedPlan {
  private final Plan plan;
  private final List<Part> parts;
  private final StageWork stageWork;

  record Part(Fragment fragment, List<Stage> stages) {}

  EmittedPlan(Plan plan, List<Part> parts, StageWork stageWork) {
    this.plan = plan;
    this.parts = parts;
    this.stageWork = stageWork;
  }

  public Plan getPlan() {
    return plan;
  }

  /** Returns the shape of each statement that the work model learns from, by its logical key. */
  public Map<Long, Long> mapStatementShapes() {
    Map<Long, Long> shapes = new HashMap<>();
    for (Part part : parts) {
      Fragment fragment = part.fragment();
      if (fragment.engine() == Engine.SOURCE && fragment.shape() != Fragment.UNLEARNED_SHAPE) {
        shapes.put(fragment.logicalKey(), fragment.shape());
      }
    }
    return shapes;
  }

  /** Returns how many earlier queries have timed the least known statement of the plan. */
  public int countSamples() {
    return parts.stream()
        .map(Part::fragment)
        .filter(fragment -> fragment.engine() == Engine.SOURCE)
        .mapToInt(fragment ->
            stageWork.corrections.countSamples(Quantity.Kind.RESULT_ROWS.of(fragment.shape())))
        .min()
        .orElse(0);
  }

  /** {@code observations} are those that the plan was built with. */
  public Map<Long, QueryCorrections.Measurement> listMeasurements(
      CostModel costModel, Observations observations) {
    var feedback = new Feedback(stageWork, costModel, observations);
    parts.forEach(part -> feedback.measureFragment(part.fragment(), part.stages()));
    return feedback.getMeasurements();
  }
}
