package dev.convoy.plan.catalog;

import dev.convoy.types.EnumType;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.Tag;

/** An enum type in the catalog. */
@Tag("EnumDescriptor")
public record EnumDescriptor(EnumType type) implements RelationDescriptor.TypeOrFunction {
  @Override
  public long relationId() {
    return type.typeId();
  }

  @Override
  public String schema() {
    return type.schema();
  }

  @Override
  public String name() {
    return type.name();
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.TYPE;
  }

  @Override
  public EnumDescriptor withName(String newSchema, String newName) {
    return new EnumDescriptor(
        new EnumType(relationId(), newSchema, newName, type.labels(), type.sortKeys()));
  }

  @Override
  public EnumDescriptor withId(long relationId) {
    return new EnumDescriptor(
        new EnumType(relationId, schema(), name(), type.labels(), type.sortKeys()));
  }
}
