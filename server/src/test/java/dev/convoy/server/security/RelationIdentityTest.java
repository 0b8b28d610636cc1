package dev.convoy.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The relations of an earlier release, which have no stored identity. */
class RelationIdentityTest {
  private static final CatalogContents ORIGINAL = addRelation(CatalogContents.EMPTY, "ledger");
  private static final RelationIdentity IDENTITY = RelationIdentity.read(ORIGINAL, "ledger");

  @Test
  void findsARelationUnderItsOldAndNewName() {
    assertThat(IDENTITY.findRelation(ORIGINAL, "ledger")).contains(Securable.ofRelation("ledger"));
    assertThat(IDENTITY.findRelation(createSchema("closed", IDENTITY), "ledger"))
        .contains(Securable.ofRelation("closed"));
  }

  @Test
  void findsNothingAfterADrop() {
    assertThat(IDENTITY.findRelation(CatalogContents.EMPTY, "ledger")).isEmpty();
    assertThat(IDENTITY.findRelation(createSchema("ledger", RelationIdentity.create(1)), "ledger"))
        .isEmpty();
  }

  private static CatalogContents createSchema(String name, RelationIdentity identity) {
    return addRelation(CatalogContents.EMPTY, name)
        .applyChanges(
            List.of(new SchemaChange.SetProperty(RelationIdentity.getKey(name), identity.value())));
  }

  private static CatalogContents addRelation(CatalogContents schema, String name) {
    ViewDescriptor view = new ViewDescriptor("public", name, List.of("a"), "SELECT 1", List.of());
    return schema.applyChanges(List.of(new SchemaChange.CreateView(view, false)));
  }
}
