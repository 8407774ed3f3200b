package io.crosswind.server.exchange;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.google.common.primitives.Primitives;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.stream.Stream;

/**
 * Generates the {@link MessageLayout} of a record as one class. Reflection took a sixth of a
 * gateway's CPU, because each component has its own chain of method handles to run and to compile.
 * See journal/cpu-per-query.md.
 */
final class RecordLayouts {
  private static final ClassValue<MessageLayout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected MessageLayout computeValue(Class<?> type) {
          try {
            return (MessageLayout)
                MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClass(
                        generateClass(type), true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass()
                    .getConstructor()
                    .newInstance();
          } catch (ReflectiveOperationException failure) {
            throw new IllegalArgumentException("cannot access the record " + type, failure);
          }
        }
      };

  private RecordLayouts() {}

  static MessageLayout getLayout(Class<?> recordType) {
    return LAYOUTS.get(recordType);
  }

  private static byte[] generateClass(Class<?> type) {
    return ClassFile.of()
        .build(
            ClassDesc.of(type.getName() + "$Layout"),
            layout ->
                layout
                    .withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL)
                    .withInterfaceSymbols(describeType(MessageLayout.class))
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "listValues",
                        MethodTypeDesc.of(CD_Object.arrayType(), CD_Object),
                        ClassFile.ACC_PUBLIC,
                        code -> emitListValues(code, type))
                    .withMethodBody(
                        "createMessage",
                        MethodTypeDesc.of(CD_Object, CD_Object.arrayType()),
                        ClassFile.ACC_PUBLIC,
                        code -> emitCreateMessage(code, type)));
  }

  /** Emits {@code return new Object[] {((Type) message).first(), ...}}. */
  private static void emitListValues(CodeBuilder code, Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    code.loadConstant(components.length).anewarray(CD_Object);
    for (int index = 0; index < components.length; index++) {
      Class<?> componentType = components[index].getType();
      code.dup()
          .loadConstant(index)
          .aload(1)
          .checkcast(describeType(type))
          .invokevirtual(
              describeType(type),
              components[index].getName(),
              MethodTypeDesc.of(describeType(componentType)));
      if (componentType.isPrimitive()) {
        ClassDesc box = describeType(Primitives.wrap(componentType));
        code.invokestatic(box, "valueOf", MethodTypeDesc.of(box, describeType(componentType)));
      }
      code.aastore();
    }
    code.areturn();
  }

  /** Emits {@code return new Type((First) values[0], ...)}. */
  private static void emitCreateMessage(CodeBuilder code, Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    code.new_(describeType(type)).dup();
    for (int index = 0; index < components.length; index++) {
      Class<?> componentType = components[index].getType();
      ClassDesc box = describeType(Primitives.wrap(componentType));
      code.aload(1).loadConstant(index).aaload().checkcast(box);
      if (componentType.isPrimitive()) {
        code.invokevirtual(
            box, componentType.getName() + "Value", MethodTypeDesc.of(describeType(componentType)));
      }
    }
    code.invokespecial(
            describeType(type),
            INIT_NAME,
            MethodTypeDesc.of(
                CD_void, Stream.of(components).map(each -> describeType(each.getType())).toList()))
        .areturn();
  }

  private static ClassDesc describeType(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
