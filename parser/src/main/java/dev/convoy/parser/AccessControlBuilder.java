package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresBaseVisitor;
import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.GrantTarget;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.Statement;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Builds the statements about roles, owners and privileges from a parse tree. */
final class AccessControlBuilder extends PostgresBaseVisitor<Statement> {
  @Override
  public Statement visitCreateRole(PostgresParser.CreateRoleContext context) {
    Stream<Option> implied =
        context.USER() != null ? Stream.of(new Option("login", List.of())) : Stream.empty();
    return new Statement.CreateRole(
        Lexemes.getName(context.identifier()),
        Stream.concat(implied, context.roleOption().stream().map(OptionBuilder::buildRoleOption))
            .toList());
  }

  @Override
  public Statement visitAlterRole(PostgresParser.AlterRoleContext context) {
    return new Statement.AlterRole(
        getRoleName(context.roleName()),
        context.roleOption().stream().map(OptionBuilder::buildRoleOption).toList());
  }

  @Override
  public Statement visitAlterRoleSetting(PostgresParser.AlterRoleSettingContext context) {
    String role = context.role == null ? null : getRoleName(context.role);
    String database = Lexemes.findName(context.database);
    String tag =
        "ALTER " + context.getChild(1).getText().toUpperCase(Locale.ROOT).replace("USER", "ROLE");
    if (context.RESET() != null) {
      return new Statement.AlterRoleSetting(
          role, database, OptionBuilder.findSettingName(context.settingName()), null, tag);
    }
    Statement.SetSetting setting = OptionBuilder.buildSetting(context.setting(), false);
    return new Statement.AlterRoleSetting(role, database, setting.name(), setting.value(), tag);
  }

  @Override
  public Statement visitDropRole(PostgresParser.DropRoleContext context) {
    return new Statement.DropRole(
        Lexemes.getNames(context.identifiers()), context.ifExists() != null);
  }

  @Override
  public Statement visitGrantRole(PostgresParser.GrantRoleContext context) {
    return new Statement.GrantRole(
        Lexemes.getNames(context.identifiers()),
        getRoleNames(context.roleNames()),
        context.REVOKE() != null);
  }

  @Override
  public Statement visitGrant(PostgresParser.GrantContext context) {
    return new Statement.Grant(
        getPrivileges(context.privileges()),
        buildTarget(context.grantTarget()),
        getRoleNames(context.roleNames()),
        context.REVOKE() != null);
  }

  @Override
  public Statement visitAlterDefaultPrivileges(
      PostgresParser.AlterDefaultPrivilegesContext context) {
    GrantTarget target =
        new GrantTarget.FutureRelations(
            context.owners == null
                ? List.of(Statement.AccessControl.CURRENT_USER)
                : getRoleNames(context.owners),
            context.identifiers() == null ? List.of() : Lexemes.getNames(context.identifiers()));
    return new Statement.Grant(
        getPrivileges(context.privileges()),
        target,
        getRoleNames(context.grantees),
        context.REVOKE() != null);
  }

  @Override
  public Statement visitAlterOwner(PostgresParser.AlterOwnerContext context) {
    return new Statement.AlterOwner(
        Lexemes.getObjectKind(context.objectKind()),
        Lexemes.getObjectName(Lexemes.getObjectKind(context.objectKind()), context.qualifiedName()),
        context.ifExists() != null,
        getRoleName(context.roleName()));
  }

  @Override
  public Statement visitReassignOwned(PostgresParser.ReassignOwnedContext context) {
    return new Statement.ReassignOwned(
        getRoleNames(context.roleNames()), getRoleName(context.roleName()));
  }

  @Override
  public Statement visitDropOwned(PostgresParser.DropOwnedContext context) {
    return new Statement.DropOwned(getRoleNames(context.roleNames()), context.CASCADE() != null);
  }

  private static GrantTarget buildTarget(PostgresParser.GrantTargetContext context) {
    if (context.qualifiedNames() != null) {
      return new GrantTarget.Relations(
          context.qualifiedNames().qualifiedName().stream()
              .map(Lexemes::getQualifiedName)
              .toList());
    }
    List<String> names = Lexemes.getNames(context.identifiers());
    if (context.ALL() != null) {
      return new GrantTarget.AllRelations(names, context.SEQUENCES() != null);
    }
    return context.SCHEMA() != null
        ? new GrantTarget.Schemas(names)
        : new GrantTarget.Databases(names);
  }

  private static List<Statement.PrivilegeItem> getPrivileges(
      PostgresParser.PrivilegesContext context) {
    return context.ALL() != null
        ? List.of(new Statement.PrivilegeItem(null, Lexemes.getNames(context.identifierList())))
        : context.privilege().stream()
            .map(
                item ->
                    new Statement.PrivilegeItem(
                        Lexemes.getTokenName(item.getStart()),
                        Lexemes.getNames(item.identifierList())))
            .toList();
  }

  static List<String> getRoleNames(PostgresParser.RoleNamesContext context) {
    return context.roleName().stream().map(AccessControlBuilder::getRoleName).toList();
  }

  static String getRoleName(PostgresParser.RoleNameContext context) {
    if (context.SESSION_USER() != null) {
      return Statement.AccessControl.SESSION_USER;
    }
    return context.identifier() == null
        ? Statement.AccessControl.CURRENT_USER
        : Lexemes.getName(context);
  }
}
