package dev.convoy.simulation.environment;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.reflect.AccessFlag;
import java.util.function.Consumer;

/** Rewrites the methods of one class. {@link InstructionRewriter} handles single instructions. */
final class ClassRewriter {
  private static final ClassFile CLASS_FILES =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader())
                  // A class of a library's optional dependency, whose users never run.
                  .orElse(_ -> ClassHierarchyResolver.ClassHierarchyInfo.ofInterface())
                  .cached()));

  private final ClassModel model;
  private final String className;

  private ClassRewriter(ClassModel model) {
    this.model = model;
    className = model.thisClass().asInternalName();
  }

  static synchronized byte[] rewriteClass(byte[] bytes) {
    ClassRewriter rewriter = new ClassRewriter(CLASS_FILES.parse(bytes));
    return CLASS_FILES.transformClass(
        rewriter.model,
        (builder, element) -> {
          if (element instanceof MethodModel method && method.code().isPresent()) {
            rewriter.rewriteMethod(builder, method, method.code().get());
          } else {
            builder.with(element);
          }
        });
  }

  private void rewriteMethod(ClassBuilder builder, MethodModel method, CodeModel code) {
    String name = method.methodName().stringValue();
    InstructionRewriter instructions = new InstructionRewriter(className, name);
    if (name.equals(CLASS_INIT_NAME) && !className.startsWith("java/")) {
      rewriteInitializer(builder, code, instructions);
    } else if (method.flags().has(AccessFlag.SYNCHRONIZED) && Redirects.isPreempted(className)) {
      rewriteSynchronizedMethod(builder, method, instructions);
    } else if (code.elementStream().anyMatch(instructions::needsRewrite)) {
      builder.transformMethod(
          method,
          (methodBuilder, element) -> {
            if (element instanceof CodeModel) {
              methodBuilder.withCode(
                  output -> code.forEach(instruction -> instructions.emit(output, instruction)));
            } else {
              methodBuilder.with(element);
            }
          });
    } else {
      builder.with(method);
    }
  }

  private void rewriteInitializer(
      ClassBuilder builder, CodeModel code, InstructionRewriter instructions) {
    builder.withMethodBody(
        CLASS_INIT_NAME,
        MTD_void,
        ClassFile.ACC_STATIC,
        output -> {
          InstructionRewriter.callHook(output, "enterInitializer");
          emitWithFinally(
              output,
              code,
              instructions,
              () -> InstructionRewriter.callHook(output, "exitInitializer"));
        });
    if (model.fields().stream()
        .anyMatch(
            field ->
                field.flags().has(AccessFlag.STATIC)
                    && ProcessLocalFields.isProcessLocal(
                        className,
                        field.fieldName().stringValue(),
                        field.fieldType().stringValue()))) {
      String name = ProcessLocalFields.INITIALIZER_NAME;
      InstructionRewriter copier = new InstructionRewriter(className, name);
      builder.withMethodBody(
          name,
          MTD_void,
          ClassFile.ACC_STATIC | ClassFile.ACC_PRIVATE | ClassFile.ACC_SYNTHETIC,
          output -> code.forEach(instruction -> copier.emit(output, instruction)));
    }
  }

  /** Turns the method's body into a synchronized block, so that a preemption can precede it. */
  private void rewriteSynchronizedMethod(
      ClassBuilder builder, MethodModel method, InstructionRewriter instructions) {
    int flags = method.flags().flagsMask() & ~ClassFile.ACC_SYNCHRONIZED;
    builder.transformMethod(
        method,
        (methodBuilder, element) -> {
          switch (element) {
            case AccessFlags _ -> methodBuilder.withFlags(flags);
            case CodeModel code ->
                methodBuilder.withCode(createSynchronizedBody(method, code, instructions));
            default -> methodBuilder.with(element);
          }
        });
  }

  private Consumer<CodeBuilder> createSynchronizedBody(
      MethodModel method, CodeModel code, InstructionRewriter instructions) {
    int monitorSlot = ((CodeAttribute) code).maxLocals();
    return output -> {
      InstructionRewriter.callHook(output, "passSynchronizationPoint");
      if (method.flags().has(AccessFlag.STATIC)) {
        output.ldc(model.thisClass());
      } else {
        output.aload(0);
      }
      output.dup().astore(monitorSlot).monitorenter();
      emitWithFinally(output, code, instructions, () -> output.aload(monitorSlot).monitorexit());
    };
  }

  private static void emitWithFinally(
      CodeBuilder output, CodeModel code, InstructionRewriter instructions, Runnable emitExit) {
    Label start = output.newBoundLabel();
    Label exit = output.newLabel();
    ReturnInstruction returnInstruction = null;
    for (CodeElement element : code) {
      if (element instanceof ReturnInstruction instruction) {
        returnInstruction = instruction;
        output.goto_(exit);
      } else {
        instructions.emit(output, element);
      }
    }
    Label handler = output.newBoundLabel();
    output.exceptionCatchAll(start, handler, handler);
    emitExit.run();
    output.athrow();
    if (returnInstruction != null) {
      output.labelBinding(exit);
      emitExit.run();
      output.with(returnInstruction);
    }
  }
}
