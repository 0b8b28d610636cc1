package dev.convoy.simulation.environment;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction.LoadConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Consumer;

/** Replaces the instructions of one method, which it must receive in their order. */
final class InstructionRewriter {
  private static final ClassDesc HOOKS = ClassDesc.of(Hooks.class.getName());
  private static final ClassDesc THREAD = ClassDesc.of(Thread.class.getName());
  private static final ClassDesc EXECUTOR = ClassDesc.of("java.util.concurrent.Executor");

  private final String className;
  private final String methodName;
  private final boolean isPreempted;
  private int replacedAllocationCount;
  private boolean skipsDuplication;

  InstructionRewriter(String className, String methodName) {
    this.className = className;
    this.methodName = methodName;
    isPreempted = Redirects.isPreempted(className);
  }

  static void callHook(CodeBuilder output, String name) {
    output.invokestatic(HOOKS, name, MTD_void);
  }

  boolean needsRewrite(CodeElement element) {
    return findReplacement(element) != null;
  }

  void emit(CodeBuilder output, CodeElement element) {
    Consumer<CodeBuilder> replacement = findReplacement(element);
    if (replacement == null) {
      output.with(element);
    } else {
      replacement.accept(output);
    }
  }

  /** Returns null if {@code element} stays. */
  private Consumer<CodeBuilder> findReplacement(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call -> replaceCall(call);
      case InvokeDynamicInstruction call -> replaceMethodReference(call);
      case FieldInstruction access -> replaceFieldAccess(access);
      case MonitorInstruction lock when isPreempted && lock.opcode() == Opcode.MONITORENTER ->
          addSynchronizationPoint(lock);
      // "new; dup; arguments; invokespecial" becomes "arguments; invokestatic".
      case NewObjectInstruction allocation
          when Redirects.findFactoryName(className, allocation.className().asInternalName())
              != null ->
          _ -> {
            replacedAllocationCount++;
            skipsDuplication = true;
          };
      case StackInstruction _ when skipsDuplication -> _ -> skipsDuplication = false;
      case LoadConstantInstruction load
          when load.constantEntry() instanceof ClassEntry type && isReplaced(type) ->
          output -> output.ldc(getReplacement(type));
      default -> null;
    };
  }

  private Consumer<CodeBuilder> replaceCall(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    if (name.equals(INIT_NAME)) {
      String factoryName = Redirects.findFactoryName(className, owner);
      if (factoryName == null || replacedAllocationCount == 0) {
        return null;
      }
      ClassDesc type = factoryName.equals("newThread") ? THREAD : call.owner().asSymbol();
      return output -> {
        replacedAllocationCount--;
        output.invokestatic(HOOKS, factoryName, call.typeSymbol().changeReturnType(type));
      };
    } else if (Redirects.isRedirected(className, methodName, owner, name)) {
      MethodTypeDesc type =
          call.opcode() == Opcode.INVOKESTATIC
              ? call.typeSymbol()
              : call.typeSymbol().insertParameterTypes(0, getReceiverType(call));
      return output -> output.invokestatic(HOOKS, name, type);
    } else if (isReplaced(call.owner())) {
      return output -> output.invokestatic(getReplacement(call.owner()), name, call.typeSymbol());
    }
    return isPreempted && owner.startsWith("java/util/concurrent/") && !owner.endsWith("TimeUnit")
        ? addSynchronizationPoint(call)
        : null;
  }

  private static ClassDesc getReceiverType(InvokeInstruction call) {
    return switch (call.owner().asInternalName()) {
      case "java/lang/VirtualThread" -> THREAD;
      case "java/util/concurrent/ThreadLocalRandom" -> CD_Object;
      default -> call.owner().asSymbol();
    };
  }

  private Consumer<CodeBuilder> replaceMethodReference(InvokeDynamicInstruction call) {
    if (!call.bootstrapMethod().methodName().equals("metafactory")) {
      return null;
    }
    ConstantDesc[] arguments = call.bootstrapArgs().toArray(ConstantDesc[]::new);
    DirectMethodHandleDesc target = (DirectMethodHandleDesc) arguments[1];
    String descriptor = target.owner().descriptorString();
    String owner = descriptor.substring(1, descriptor.length() - 1);
    if (!Redirects.isRedirected(className, methodName, owner, target.methodName())) {
      return null;
    }
    arguments[1] =
        MethodHandleDesc.ofMethod(
            DirectMethodHandleDesc.Kind.STATIC,
            HOOKS,
            target.methodName(),
            target.invocationType());
    return output ->
        output.invokedynamic(
            DynamicCallSiteDesc.of(
                call.bootstrapMethod(), call.name().stringValue(), call.typeSymbol(), arguments));
  }

  private Consumer<CodeBuilder> replaceFieldAccess(FieldInstruction access) {
    String owner = access.owner().asInternalName();
    String name = access.name().stringValue();
    Opcode opcode = access.opcode();
    if (opcode == Opcode.PUTFIELD
        && owner.equals("java/lang/VirtualThread")
        && name.equals("scheduler")) {
      MethodTypeDesc type = MethodTypeDesc.of(EXECUTOR, EXECUTOR, THREAD);
      return output -> output.aload(0).invokestatic(HOOKS, "createExecutor", type).with(access);
    } else if (opcode != Opcode.GETSTATIC && opcode != Opcode.PUTSTATIC) {
      return null;
    } else if (opcode == Opcode.GETSTATIC && owner.equals("java/util/ImmutableCollections")) {
      // The iteration order of Set.of and Map.of.
      return switch (name) {
        case "SALT32L" -> output -> output.loadConstant(0x5DEECE66L);
        case "REVERSE" -> CodeBuilder::iconst_0;
        default -> null;
      };
    } else if (!methodName.equals(CLASS_INIT_NAME)
        && ProcessLocalFields.isProcessLocal(owner, name, access.type().stringValue())) {
      return output -> emitProcessLocalAccess(output, access);
    } else if (opcode == Opcode.PUTSTATIC
        && methodName.equals(ProcessLocalFields.INITIALIZER_NAME)) {
      return TypeKind.from(access.typeSymbol()).slotSize() == 2
          ? CodeBuilder::pop2
          : CodeBuilder::pop;
    }
    return null;
  }

  private static void emitProcessLocalAccess(CodeBuilder output, FieldInstruction access) {
    ClassDesc type = access.typeSymbol();
    output
        .ldc(access.owner())
        .ldc(
            ProcessLocalFields.getKey(
                access.owner().asInternalName(), access.name().stringValue()));
    if (access.opcode() == Opcode.PUTSTATIC) {
      ClassDesc valueType = type.isPrimitive() ? type : CD_Object;
      output.invokestatic(
          HOOKS, "putStatic", MethodTypeDesc.of(CD_void, valueType, CD_Class, CD_String));
    } else if (type.isPrimitive()) {
      output.invokestatic(HOOKS, "getStaticLong", MethodTypeDesc.of(CD_long, CD_Class, CD_String));
    } else {
      output
          .invokestatic(HOOKS, "getStatic", MethodTypeDesc.of(CD_Object, CD_Class, CD_String))
          .checkcast(type);
    }
  }

  private static Consumer<CodeBuilder> addSynchronizationPoint(CodeElement element) {
    return output -> {
      callHook(output, "passSynchronizationPoint");
      output.with(element);
    };
  }

  private boolean isReplaced(ClassEntry type) {
    return !Redirects.replaceClass(className, type.asInternalName()).equals(type.asInternalName());
  }

  private ClassDesc getReplacement(ClassEntry type) {
    return ClassDesc.ofInternalName(Redirects.replaceClass(className, type.asInternalName()));
  }
}
