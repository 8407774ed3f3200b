package io.crosswind.server.analysis;

import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * An operand of a function or of an automatic I/O conversion cast, in a {@code pg_node_tree}.
 *
 * @param functionOid {@link #AUTOMATIC_CAST} for a cast
 */
public record TypeConversion(long functionOid, long operandTypeOid, long resultTypeOid) {
  public static final long AUTOMATIC_CAST = 0;

  private static final long TO_JSON_OID = 3176;
  private static final Set<Long> RECORD_TYPE_OIDS = Set.of(2249L, 2287L);
  private static final List<String> TYPE_FIELDS =
      List.of(
          "vartype",
          "consttype",
          "funcresulttype",
          "opresulttype",
          "resulttype",
          "refrestype",
          "casetype",
          "coalescetype",
          "minmaxtype",
          "array_typeid",
          "row_typeid",
          "typeId");

  /** An anonymous record counts as an operand of each type that its expression contains. */
  public static Set<TypeConversion> listConversions(String nodeText) {
    Set<TypeConversion> conversions = new HashSet<>();
    for (TreeNode node : listNodes(new TreeReader(nodeText).readTree())) {
      long functionOid;
      switch (node.tag()) {
        case "COERCEVIAIO" -> functionOid = AUTOMATIC_CAST;
        case "FUNCEXPR" -> functionOid = node.getOid("funcid");
        case "OPEXPR" -> functionOid = node.getOid("opfuncid");
        case "JSONCONSTRUCTOREXPR" -> functionOid = TO_JSON_OID;
        default -> {
          continue;
        }
      }
      for (TreeNode operand :
          node.hasField("arg") ? List.of(node.getNode("arg")) : node.getNodes("args")) {
        boolean isRecord =
            functionOid != AUTOMATIC_CAST && RECORD_TYPE_OIDS.contains(getTypeOid(operand));
        for (TreeNode part : isRecord ? listNodes(operand) : List.of(operand)) {
          conversions.add(new TypeConversion(functionOid, getTypeOid(part), getTypeOid(node)));
        }
      }
    }
    return conversions;
  }

  /** Returns 0 for a node whose type is fixed by its tag, and is therefore built in. */
  private static long getTypeOid(TreeNode node) {
    return node.hasTag("COLLATEEXPR")
        ? getTypeOid(node.getNode("arg"))
        : TYPE_FIELDS.stream().filter(node::hasField).mapToLong(node::getOid).findFirst().orElse(0);
  }

  private static List<TreeNode> listNodes(Object root) {
    List<TreeNode> nodes = new ArrayList<>();
    for (Object value :
        Traverser.<Object>forTree(TypeConversion::listChildren).breadthFirst(List.of(root))) {
      if (value instanceof TreeNode node) {
        nodes.add(node);
      }
    }
    return nodes;
  }

  private static Iterable<?> listChildren(Object value) {
    return switch (value) {
      case TreeNode node -> node.fields().values();
      case List<?> elements -> elements.stream().filter(Objects::nonNull).toList();
      default -> List.of();
    };
  }
}
