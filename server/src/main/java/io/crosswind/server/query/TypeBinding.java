package io.crosswind.server.query;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The imported type or collation that a name stood for when a view or temporary table was defined.
 *
 * @param key the object's kind and logical name
 * @param sourceNames by source, the type's name there
 * @param labels the labels of an enum, in order
 * @param memberTypes by attribute of a composite type, its type; by the empty name, a domain's base
 * @param labelsById by an ID that a rename does not change, the labels at the first source, or the
 *     attributes that are used
 */
public record TypeBinding(
    String key,
    long definitionHash,
    Map<String, String> sourceNames,
    List<String> labels,
    Map<String, String> memberTypes,
    Map<String, String> labelsById) {
  public TypeBinding withIds(Map<String, String> namesById) {
    return new TypeBinding(key, definitionHash, sourceNames, labels, memberTypes, namesById);
  }

  public long countCharacters() {
    return Stream.of(
            List.of(key),
            sourceNames.keySet(),
            sourceNames.values(),
            labels,
            memberTypes.keySet(),
            memberTypes.values(),
            labelsById.keySet(),
            labelsById.values())
        .flatMap(Collection::stream)
        .mapToLong(String::length)
        .sum();
  }
}
