package io.crosswind.testbed.differential;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * SQL text that knows how to become simpler.
 *
 * @param texts the text before, between and after the children
 * @param reductions replacements that keep the answer determined, though not always the SQL valid
 */
record Fragment(List<String> texts, List<Fragment> children, List<Fragment> reductions) {
  static final Fragment EMPTY = of("");

  static Fragment of(String text) {
    return new Fragment(List.of(text), List.of(), List.of());
  }

  /** Replaces each {@code {}} with an argument, which is a fragment or plain text. */
  static Fragment fill(String template, Object... arguments) {
    List<String> texts = Splitter.on("{}").splitToList(template);
    Preconditions.checkArgument(texts.size() == arguments.length + 1, "arity of %s", template);
    List<Fragment> children =
        Stream.of(arguments)
            .map(argument -> argument instanceof Fragment child ? child : of(argument.toString()))
            .toList();
    return new Fragment(texts, children, List.of());
  }

  static Fragment join(String separator, List<Fragment> fragments) {
    return fill(
        String.join(separator, Collections.nCopies(fragments.size(), "{}")), fragments.toArray());
  }

  Fragment withReductions(Fragment... replacements) {
    return new Fragment(
        texts, children, Stream.concat(Stream.of(replacements), reductions.stream()).toList());
  }

  Fragment makeOptional() {
    return withReductions(EMPTY);
  }

  /** Returns every fragment that one reduction leads to, outermost reductions first. */
  List<Fragment> listSimplifications() {
    List<Fragment> simplifications = new ArrayList<>(reductions);
    for (int index = 0; index < children.size(); index++) {
      for (Fragment simplerChild : children.get(index).listSimplifications()) {
        List<Fragment> newChildren = new ArrayList<>(children);
        newChildren.set(index, simplerChild);
        simplifications.add(new Fragment(texts, newChildren, reductions));
      }
    }
    return simplifications;
  }

  /** Applies reductions for as long as one of them keeps {@code isFailing} true. */
  Fragment shrinkWhile(Predicate<String> isFailing, int maxAttemptCount) {
    Fragment smallest = this;
    Set<String> attempts = new HashSet<>();
    int index = 0;
    boolean hasShrunk = false;
    List<Fragment> candidates = listSimplifications();
    while (attempts.size() < maxAttemptCount && (index < candidates.size() || hasShrunk)) {
      if (index >= candidates.size()) {
        index = 0;
        hasShrunk = false;
        continue;
      }
      String sql = candidates.get(index).toString();
      if (sql.length() < smallest.toString().length() && attempts.add(sql) && isFailing.test(sql)) {
        smallest = candidates.get(index);
        candidates = smallest.listSimplifications();
        hasShrunk = true;
      } else {
        index++;
      }
    }
    return smallest;
  }

  @Override
  public String toString() {
    var text = new StringBuilder(texts.getFirst());
    for (int index = 0; index < children.size(); index++) {
      text.append(children.get(index)).append(texts.get(index + 1));
    }
    return text.toString();
  }
}
