// The PostgreSQL dialect, one statement at a time. StatementTokenizer splits the input, consumes comments and
// dollar-quoted strings, and retypes each parenthesis that opens a query, so no decision needs long lookahead.
grammar Postgres;

options { caseInsensitive = true; }

tokens { QUERY_OPEN, LITERAL_LIST }

singleStatement: statement EOF;
singleExpression: expression EOF;

statement
    : dataStatement # data
    | COPY (qualifiedName identifierList? | subquery) (FROM | TO) (STDIN | STDOUT | string)
      WITH? (optionList | copyOption*) # copy
    | CREATE (UNLOGGED | temporary)? TABLE ifNotExists? qualifiedName OPEN (tableElement (COMMA tableElement)*)? CLOSE_PAREN
      (WITH optionList)? onCommit? # createTable
    | CREATE (UNLOGGED | temporary)? TABLE ifNotExists? qualifiedName identifierList? (WITH optionList)? onCommit?
      AS query (WITH NO? DATA)? # createTableAs
    | CREATE (OR REPLACE)? VIEW qualifiedName identifierList? (WITH optionList)? AS query # createView
    | CREATE UNIQUE? INDEX CONCURRENTLY? (ifNotExists? name=identifier)? ON ONLY? qualifiedName (USING method=identifier)?
      open indexKey (COMMA indexKey)* CLOSE_PAREN (INCLUDE identifierList)? (NULLS DISTINCT)? (WITH optionList)?
      (WHERE expression)? # createIndex
    | DROP INDEX CONCURRENTLY? ifExists? qualifiedNames (CASCADE | RESTRICT)? # dropIndex
    | CREATE MATERIALIZED VIEW ifNotExists? qualifiedName identifierList? (WITH optionList)?
      AS query (WITH NO? DATA)? # createMaterializedView
    | REFRESH MATERIALIZED VIEW CONCURRENTLY? qualifiedName (WITH NO? DATA)? # refresh
    | CREATE SCHEMA ifNotExists? (identifier (AUTHORIZATION roleName)? | AUTHORIZATION roleName) # createSchema
    | CREATE UNLOGGED? SEQUENCE ifNotExists? qualifiedName sequenceOption* # createSequence
    | ALTER SEQUENCE ifExists? qualifiedName sequenceOption+ # alterSequence
    | CREATE TYPE qualifiedName AS ENUM OPEN (string (COMMA string)*)? CLOSE_PAREN (WITH optionList)? # createEnum
    | ALTER TYPE qualifiedName (ADD VALUE ifNotExists? string ((BEFORE | AFTER) string)? | RENAME VALUE string TO string) # alterEnum
    | CREATE DOMAIN qualifiedName AS? typeName columnConstraint* # createDomain
    | ALTER DOMAIN qualifiedName (SET DEFAULT expression | DROP DEFAULT | (SET | DROP) NOT NULL | tableChange) # alterDomain
    | CREATE (OR REPLACE)? FUNCTION qualifiedName parameters=parameterList
      (RETURNS (TABLE columns=parameterList | SETOF? typeName))? functionOption*
      (RETURN expression | BEGIN ATOMIC (query | RETURN expression) SEMICOLON END)? # createFunction
    | DROP objectKind ifExists? qualifiedName parameterList? (COMMA qualifiedName parameterList?)* (CASCADE | RESTRICT)? # drop
    | ALTER (objectKind | INDEX) ifExists? ONLY? qualifiedName parameterList? (RENAME TO | SET SCHEMA) identifier # rename
    | COMMENT ON ((objectKind | INDEX | CONSTRAINT identifier ON) qualifiedName parameterList? | COLUMN identifier (DOT label)+)
      IS (string | NULL) # comment
    | TRUNCATE TABLE? ONLY? qualifiedNames ((RESTART | CONTINUE) IDENTITY)? (CASCADE | RESTRICT)? # truncate
    | LOCK TABLE? lockTarget (COMMA lockTarget)* (IN lockMode MODE)? NOWAIT? # lockTable
    | ALTER objectKind ifExists? ONLY? qualifiedName tableChange (COMMA tableChange)* # alterTable
    | CREATE POLICY name=identifier ON qualifiedName (AS policyKind=identifier)?
      (FOR command=(ALL | SELECT | INSERT | UPDATE | DELETE))? policyClauses # createPolicy
    | ALTER POLICY name=identifier ON qualifiedName (RENAME TO newName=identifier | policyClauses) # alterPolicy
    | DROP POLICY ifExists? name=identifier ON qualifiedName (CASCADE | RESTRICT)? # dropPolicy
    | (ANALYZE | VACUUM) (optionList | (FULL | FREEZE | VERBOSE | ANALYZE)*)
      (qualifiedName identifierList? (COMMA qualifiedName identifierList?)*)? # analyze
    | (BEGIN (WORK | TRANSACTION)? | START TRANSACTION) transactionMode* # begin
    | (COMMIT | END) (WORK | TRANSACTION)? # commit
    | (ROLLBACK | ABORT) (WORK | TRANSACTION)? (TO SAVEPOINT? identifier)? # rollback
    | SAVEPOINT identifier # savepoint
    | RELEASE SAVEPOINT? identifier # release
    | SET (SESSION CHARACTERISTICS AS | SESSION | LOCAL)? TRANSACTION transactionMode+ # setTransaction
    | SET (SESSION | LOCAL)? setting # set
    | RESET (ALL | settingName) # reset
    | SHOW (ALL | settingName) # show
    | DISCARD (ALL | identifier) # discard
    | EXPLAIN (optionList | ANALYZE? VERBOSE?) statement # explain
    | PREPARE identifier (OPEN typeName (COMMA typeName)* CLOSE_PAREN)? AS dataStatement # prepare
    | EXECUTE identifier (open expressions CLOSE_PAREN)? # execute
    | DEALLOCATE PREPARE? (ALL | identifier) # deallocate
    | DECLARE identifier (NO SCROLL)? CURSOR (WITHOUT HOLD)? FOR query # declareCursor
    | (FETCH | MOVE) (NEXT | FORWARD)? (ALL | NUMBER)? (FROM | IN)? identifier # fetch
    | CLOSE (ALL | identifier) # closeCursor
    | UNLISTEN (STAR | identifier) # unlisten
    | subscriptionStatement # subscription
    | accessControlStatement # accessControl
    ;

accessControlStatement
    : CREATE (ROLE | USER | GROUP) identifier WITH? roleOption* # createRole
    | ALTER ((ROLE | USER) (role=roleName | ALL) (IN DATABASE database=identifier)? | DATABASE database=identifier | SYSTEM)
      (SET setting | RESET (ALL | settingName)) # alterRoleSetting
    | ALTER (ROLE | USER) roleName WITH? roleOption+ # alterRole
    | DROP (ROLE | USER | GROUP) ifExists? identifiers # dropRole
    | (GRANT identifiers TO | REVOKE identifiers FROM) roleNames # grantRole
    | (GRANT privileges ON grantTarget TO | REVOKE privileges ON grantTarget FROM) roleNames (CASCADE | RESTRICT)? # grant
    | ALTER DEFAULT PRIVILEGES (FOR (ROLE | USER) owners=roleNames)? (IN SCHEMA identifiers)?
      (GRANT privileges ON TABLES TO | REVOKE privileges ON TABLES FROM) grantees=roleNames # alterDefaultPrivileges
    | ALTER objectKind ifExists? ONLY? qualifiedName parameterList? OWNER TO roleName # alterOwner
    | REASSIGN OWNED BY roleNames TO roleName # reassignOwned
    | DROP OWNED BY roleNames (CASCADE | RESTRICT)? # dropOwned
    ;

objectKind: TABLE | MATERIALIZED? VIEW | SCHEMA | SEQUENCE | TYPE | DOMAIN | FUNCTION;
privileges: ALL PRIVILEGES? identifierList? | privilege (COMMA privilege)*;
privilege: (SELECT | CREATE | REFERENCES | identifier) identifierList?;
grantTarget: ALL (TABLES | SEQUENCES) IN SCHEMA identifiers | (SCHEMA | DATABASE) identifiers | (TABLE | SEQUENCE)? qualifiedNames;
roleNames: GROUP? roleName (COMMA GROUP? roleName)*;
roleName: identifier | CURRENT_USER | CURRENT_ROLE | SESSION_USER;
temporary: (GLOBAL | LOCAL)? (TEMP | TEMPORARY);
onCommit: ON COMMIT (DROP | (PRESERVE | DELETE) ROWS);

ifExists: IF EXISTS;
ifNotExists: IF NOT EXISTS;

subscriptionStatement
    : action=CREATE SUBSCRIPTION name=identifier CONNECTION string
      PUBLICATION publications+=identifier (COMMA publications+=identifier)* (WITH optionList)?
    | ALTER SUBSCRIPTION name=identifier
      ( action=(ENABLE | DISABLE)
      | action=CONNECTION string
      | action=SET optionList
      | REFRESH action=PUBLICATION (WITH optionList)?
      | SET action=PUBLICATION publications+=identifier (COMMA publications+=identifier)* (WITH optionList)?
      )
    | action=DROP SUBSCRIPTION ifExists? name=identifier (CASCADE | RESTRICT)?
    | action=WAIT FOR SUBSCRIPTION name=identifier LSN string
    ;

optionList: OPEN option (COMMA option)* CLOSE_PAREN;
option: label EQUAL? (optionValue | OPEN optionValue (COMMA optionValue)* CLOSE_PAREN)?;
optionValue: string | (PLUS | MINUS)? NUMBER | label | STAR;

copyOption
    : FORCE (QUOTE | NOT NULL | NULL) (STAR | identifiers)
    | (DELIMITER | NULL | QUOTE | ESCAPE | ENCODING) AS? string
    | BINARY | CSV | HEADER | FREEZE
    ;

roleOption
    : ENCRYPTED? PASSWORD (string | NULL)
    | IN (ROLE | GROUP) identifiers
    | CONNECTION LIMIT MINUS? NUMBER
    | VALID UNTIL string
    | IDENTIFIER | INHERIT
    ;

setting
    : (TIME ZONE | ROLE) optionValue
    | settingName (TO | EQUAL) optionValue (COMMA optionValue)*
    ;

settingName: TIME ZONE | TRANSACTION ISOLATION LEVEL | SESSION AUTHORIZATION | identifier (DOT label)*;

transactionMode
    : COMMA? ( ISOLATION LEVEL isolationLevel | READ (ONLY | WRITE) | NOT? DEFERRABLE )
    ;

isolationLevel: SERIALIZABLE | REPEATABLE READ | READ (COMMITTED | UNCOMMITTED);

indexKey: expression operatorClass=qualifiedName? (ASC | DESC)? (NULLS (FIRST | LAST))?;

tableElement: tableConstraint | columnDefinition | LIKE qualifiedName likeOption*;
likeOption: (INCLUDING | EXCLUDING) (ALL | identifier);
tableConstraint: (CONSTRAINT identifier)? (PRIMARY KEY identifierList | unique identifierList (INCLUDE identifierList)? | check notValid?
    | FOREIGN KEY identifierList reference) immediate*;
reference: REFERENCES qualifiedName identifierList? referenceOption* (NOT ENFORCED)? notValid?;
referenceOption: IDENTIFIER (FULL | IDENTIFIER) | NOT? DEFERRABLE | INITIALLY (IMMEDIATE | IDENTIFIER)
    | ON (DELETE | UPDATE) (NO ACTION | RESTRICT | CASCADE | SET (NULL | DEFAULT));
check: CHECK (OPEN expression CLOSE_PAREN | subquery) (NO INHERIT)?;
unique: UNIQUE (NULLS DISTINCT)?;
notValid: NOT VALID;
identity: generation AS IDENTITY (OPEN sequenceOption+ CLOSE_PAREN)?;
generation: GENERATED (ALWAYS | BY DEFAULT);
signedNumber: (PLUS | MINUS)? NUMBER;

sequenceOption
    : AS typeName
    | (INCREMENT BY? | START WITH? | MINVALUE | MAXVALUE | CACHE) signedNumber
    | RESTART (WITH? signedNumber)?
    | NO (MINVALUE | MAXVALUE | CYCLE)
    | CYCLE
    | OWNED BY identifier (DOT label)*
    | SEQUENCE IDENTIFIER qualifiedName
    ;

parameterList: OPEN (parameter (COMMA parameter)*)? CLOSE_PAREN;
parameter: (IN | OUT | INOUT)? (typeName | identifier typeName) ((DEFAULT | EQUAL) expression)?;

// Words such as STABLE and COST are identifiers.
functionOption
    : AS string
    | LANGUAGE optionValue
    | (CALLED | RETURNS NULL) ON NULL INPUT
    | SET setting
    | (NOT | SECURITY)? (IDENTIFIER | ROWS) NUMBER?
    ;

policyClauses: (TO roleNames)? (USING open visible=expression CLOSE_PAREN)? (WITH CHECK open writable=expression CLOSE_PAREN)?;
immediate: NOT DEFERRABLE | INITIALLY IMMEDIATE;
columnDefinition: identifier typeName columnConstraint*;

columnConstraint
    : (CONSTRAINT identifier)? (NOT? NULL | (PRIMARY KEY | unique) immediate* | check | reference | identity | DEFAULT valueExpression | COLLATE qualifiedName)
    ;

tableChange
    : ADD tableConstraint # addConstraint
    | DROP CONSTRAINT ifExists? identifier (CASCADE | RESTRICT)? # dropConstraint
    | RENAME CONSTRAINT identifier TO identifier # renameConstraint
    | VALIDATE CONSTRAINT identifier # validateConstraint
    | (ENABLE | DISABLE | NO? FORCE) ROW LEVEL SECURITY # setRowSecurity
    | ALTER COLUMN? identifier (SET DATA)? TYPE typeName (COLLATE qualifiedName)? (USING expression)? # setType
    | ADD COLUMN? ifNotExists? columnDefinition # addColumn
    | DROP COLUMN? ifExists? identifier (CASCADE | RESTRICT)? # dropColumn
    | RENAME COLUMN? identifier TO identifier # renameColumn
    | ALTER COLUMN? identifier (SET DEFAULT expression | DROP DEFAULT) # setDefault
    | ALTER COLUMN? identifier (SET | DROP) NOT NULL # setNullable
    | ALTER COLUMN? identifier ADD identity # addIdentity
    | ALTER COLUMN? identifier DROP IDENTITY ifExists? # dropIdentity
    | ALTER COLUMN? identifier (SET generation | SET? sequenceOption)+ # setIdentity
    ;

// Queries and writes

dataStatement: withClause? (orderedQuery | insert | update | delete | merge);

insert
    : INSERT INTO qualifiedName (AS identifier)? identifierList? (overriding? query | DEFAULT VALUES) onConflict? returning?
    ;

overriding: OVERRIDING (SYSTEM | USER) VALUE;
onConflict: ON CONFLICT (identifierList | ON CONSTRAINT identifier)? DO (NOTHING | UPDATE setClauses (WHERE expression)?);
update: UPDATE writeTarget setClauses (FROM fromList)? (WHERE expression)? returning?;
delete: DELETE FROM writeTarget (USING fromList)? (WHERE expression)? returning?;
merge: MERGE INTO writeTarget USING tableReference ON expression mergeClause+;
mergeClause
    : WHEN MATCHED (AND expression)? THEN (UPDATE setClauses | DELETE | DO NOTHING)
    | WHEN NOT MATCHED (AND expression)? THEN (INSERT (identifierList? overriding? VALUES valuesRow | DEFAULT VALUES) | DO NOTHING)
    ;
writeTarget: ONLY? qualifiedName (AS? identifier)?;
setClauses: SET setClause (COMMA setClause)*;
setClause: (identifier | identifierList) EQUAL expression;
returning: RETURNING selectItems;

query: withClause? orderedQuery;
subquery: QUERY_OPEN query CLOSE_PAREN;
withClause: WITH RECURSIVE? commonTable (COMMA commonTable)*;
commonTable: identifier identifierList? AS (NOT? MATERIALIZED)? subquery;
orderedQuery: unionChain orderBy? (limit offset? | offset limit?)?;
orderBy: ORDER BY sortItem (COMMA sortItem)*;
sortItem: expression (ASC | DESC | USING (LESS | GREATER))? (NULLS (FIRST | LAST))?;

limit
    : LIMIT (ALL | expression)
    | FETCH (FIRST | NEXT) valueExpression? (ROW | ROWS) (ONLY | WITH TIES)
    ;

offset: OFFSET expression (ROW | ROWS)?;
unionChain: intersectChain (unionOperator intersectChain)*;
unionOperator: (UNION | EXCEPT) (ALL | DISTINCT)?;
intersectChain: queryPrimary (intersectOperator queryPrimary)*;
intersectOperator: INTERSECT (ALL | DISTINCT)?;
queryPrimary: select | VALUES (valuesRow | LITERAL_LIST) (COMMA valuesRow)* | TABLE ONLY? qualifiedName | subquery;
valuesRow: open expressions CLOSE_PAREN;

select
    : SELECT (DISTINCT (ON open expressions CLOSE_PAREN)? selectItems | ALL? selectItems?)
      (FROM fromList)? (WHERE where=expression)? groupBy? (HAVING having=expression)?
      (WINDOW namedWindow (COMMA namedWindow)*)?
    ;

selectItems: selectItem (COMMA selectItem)*;
selectItem: STAR | expression (AS label | identifier)?;
groupBy: GROUP BY (ALL | DISTINCT)? groupingItem (COMMA groupingItem)*;

groupingItem
    : OPEN CLOSE_PAREN
    | (ROLLUP | CUBE) open expressions CLOSE_PAREN
    | GROUPING SETS open groupingItem (COMMA groupingItem)* CLOSE_PAREN
    | expression
    ;

namedWindow: identifier AS windowDefinition;
windowDefinition: OPEN identifier?? (PARTITION BY expressions)? orderBy? frame? CLOSE_PAREN;

frame
    : unit=(ROWS | RANGE | GROUPS) (BETWEEN frameBound AND frameBound | frameBound) (EXCLUDE frameExclusion)?
    ;

frameBound: UNBOUNDED (PRECEDING | FOLLOWING) | CURRENT ROW | valueExpression (PRECEDING | FOLLOWING);
frameExclusion: CURRENT ROW | GROUP | TIES | NO OTHERS;

fromList: tableReference (COMMA tableReference)*;
tableReference: tablePrimary join*;

join
    : CROSS JOIN tablePrimary
    | NATURAL joinType? JOIN tablePrimary
    | joinType? JOIN tableReference (ON expression | USING identifierList (AS identifier)?)
    ;

joinType: INNER | (LEFT | RIGHT | FULL) OUTER?;

tablePrimary
    : LATERAL? subquery alias?
    | LATERAL? functionCall (WITH ORDINALITY)? (alias recordColumns?)?
    | ONLY? qualifiedName alias? tableSample?
    | OPEN tableReference CLOSE_PAREN alias?
    ;

tableSample: TABLESAMPLE identifier open percentage=expression CLOSE_PAREN (REPEATABLE open expression CLOSE_PAREN)?;
alias: AS? identifier identifierList?;
recordColumns: OPEN identifier typeName (COMMA identifier typeName)* CLOSE_PAREN;

// Expressions. Alternatives are in descending order of precedence.

expressions: expression (COMMA expression)*;

expression
    : valueExpression # value
    | expression NOT? BETWEEN (SYMMETRIC | ASYMMETRIC)? valueExpression AND valueExpression # between
    | expression NOT? IN (subquery | OPEN (expressions | LITERAL_LIST) CLOSE_PAREN) # in
    | expression NOT? (LIKE | ILIKE | SIMILAR TO) valueExpression (ESCAPE valueExpression)? # like
    | expression (comparisonOperator | otherOperator | NOT? (LIKE | ILIKE)) (ANY | SOME | ALL)
      (subquery | OPEN expression CLOSE_PAREN) # quantified
    | expression comparisonOperator expression # comparison
    | expression IS NOT? DISTINCT FROM expression # distinctTest
    | expression (IS NOT? (NULL | TRUE | FALSE | UNKNOWN) | ISNULL | NOTNULL) # test
    | NOT expression # negation
    | expression AND expression # conjunction
    | expression OR expression # disjunction
    ;

comparisonOperator: EQUAL | NOT_EQUAL | LESS | LESS_OR_EQUAL | GREATER | GREATER_OR_EQUAL;

otherOperator
    : OTHER_OPERATOR
    | OPERATOR OPEN (identifier DOT)? symbol=~CLOSE_PAREN CLOSE_PAREN
    ;

valueExpression
    : primary # primaryValue
    | valueExpression DOUBLE_COLON typeName # cast
    | valueExpression OPEN_BRACKET lower=expression? (COLON upper=expression?)? CLOSE_BRACKET # subscript
    | symbol=(PLUS | MINUS) valueExpression # signed
    | valueExpression COLLATE qualifiedName # collate
    | valueExpression AT TIME ZONE valueExpression # atTimeZone
    | valueExpression symbol=CARET valueExpression # arithmetic
    | valueExpression symbol=(STAR | SLASH | PERCENT) valueExpression # arithmetic
    | valueExpression symbol=(PLUS | MINUS) valueExpression # arithmetic
    | OTHER_OPERATOR valueExpression # prefixOperation
    | valueExpression otherOperator valueExpression # infixOperation
    | valueExpression OVERLAPS valueExpression # overlaps
    ;

primary
    : (NUMBER | string | TRUE | FALSE | NULL | DEFAULT | PARAMETER) # literal
    | INTERVAL string intervalUnit? # intervalLiteral
    | literalType string # typedLiteral
    | subquery # scalarSubquery
    | OPEN expressions CLOSE_PAREN (DOT label)? # parenthesized
    | ROW open expressions? CLOSE_PAREN # row
    | EXISTS subquery # exists
    | ARRAY (subquery | OPEN_BRACKET expressions? CLOSE_BRACKET) # array
    | CASE operand=expression? (WHEN conditions+=expression THEN results+=expression)+
      (ELSE otherwise=expression)? END # caseWhen
    | CAST OPEN expression AS typeName CLOSE_PAREN # castCall
    | EXTRACT OPEN (identifier | string) FROM expression CLOSE_PAREN # extract
    | POSITION OPEN valueExpression IN valueExpression CLOSE_PAREN # position
    | (SUBSTRING | OVERLAY) OPEN expressions (PLACING placing=expression)?
      ((FROM from=expression)? (FOR length=expression)? | FOR length=expression FROM from=expression) CLOSE_PAREN # substring
    | TRIM open (BOTH | LEADING | TRAILING)? characters=expressions? (FROM source=expressions)? CLOSE_PAREN # trim
    | ( CURRENT_DATE | CURRENT_TIME | CURRENT_TIMESTAMP | LOCALTIME | LOCALTIMESTAMP | CURRENT_USER | CURRENT_ROLE
      | SESSION_USER | USER | CURRENT_CATALOG | CURRENT_SCHEMA (OPEN CLOSE_PAREN)? | (CURRENT_TIMESTAMP | LOCALTIME | LOCALTIMESTAMP) OPEN NUMBER CLOSE_PAREN ) # keywordFunction
    | functionCall (WITHIN GROUP OPEN orderBy CLOSE_PAREN)? (FILTER OPEN WHERE expression CLOSE_PAREN)?
      (OVER (identifier | windowDefinition))? # call
    | identifier (DOT label)* (DOT STAR)? # name
    ;

// The string is the signature of one overload, as convoy.definitions prints it.
functionCall: functionName (USING string)? open (STAR | namedArguments | (ALL | DISTINCT)? expressions (orderBy | COMMA namedArguments)?)? CLOSE_PAREN;
namedArguments: identifier ARROW expression (COMMA identifier ARROW expression)*;
functionName: identifier DOT label | plainIdentifier | LEFT | RIGHT;

// A function's only argument may be a subquery, which makes its parenthesis look like the start of a query.
open: OPEN | QUERY_OPEN;

typeName: baseType (OPEN_BRACKET NUMBER? CLOSE_BRACKET | ARRAY (OPEN_BRACKET NUMBER CLOSE_BRACKET)?)?;

baseType
    : multiWordType
    | INTERVAL intervalUnit
    | qualifiedName typeModifiers?
    ;

literalType: multiWordType | qualifiedName;

multiWordType
    : DOUBLE PRECISION
    | (CHARACTER | CHAR) VARYING typeModifiers?
    | (TIMESTAMP | TIME) typeModifiers? (WITH | WITHOUT) TIME ZONE
    ;

typeModifiers: OPEN NUMBER (COMMA MINUS? NUMBER)? CLOSE_PAREN;
intervalUnit: YEAR | MONTH | DAY | HOUR | MINUTE | SECOND;
string: STRING | ESCAPE_STRING | DOLLAR_STRING;

// Names

qualifiedNames: qualifiedName (COMMA qualifiedName)*;
qualifiedName: identifier (DOT label (DOT label)?)?;
lockTarget: ONLY qualifiedName | qualifiedName STAR?;
lockMode: (ACCESS | ROW)? (SHARE | EXCLUSIVE) | SHARE (UPDATE | ROW) EXCLUSIVE;
identifierList: OPEN identifiers CLOSE_PAREN;
identifiers: identifier (COMMA identifier)*;
label: identifier | reservedWord;
identifier: plainIdentifier | specialFunctionWord;
plainIdentifier: IDENTIFIER | QUOTED_IDENTIFIER | unreservedWord;

// These name columns, but their calls have a syntax of their own.
specialFunctionWord: EXISTS | EXTRACT | POSITION | SUBSTRING | OVERLAY | TRIM | ROW | VALUES | OPERATOR | ROLLUP | CUBE;

reservedWord
    : ALL | ANALYZE | AND | ANY | ARRAY | AS | ASC | ASYMMETRIC | AUTHORIZATION | BINARY | BOTH | CASE | CAST
    | CHECK | COLLATE | COLUMN | CONCURRENTLY | CONSTRAINT | CREATE | CROSS | CURRENT_CATALOG | CURRENT_DATE
    | CURRENT_ROLE | CURRENT_SCHEMA | CURRENT_TIME | CURRENT_TIMESTAMP | CURRENT_USER | DEFAULT | DEFERRABLE | DESC
    | DISTINCT | DO | ELSE | END | EXCEPT | FALSE | FETCH | FOR | FOREIGN | FREEZE | FROM | FULL | GRANT | GROUP
    | HAVING | ILIKE | IN | INNER | INTERSECT | INTO | IS | ISNULL | JOIN | LATERAL | LEADING | LEFT | LIKE | LIMIT
    | LOCALTIME | LOCALTIMESTAMP | NATURAL | NOT | NOTNULL | NULL | OFFSET | ON | ONLY | OR | ORDER | OUTER
    | OVERLAPS | PLACING | PRIMARY | REFERENCES | RETURNING | RIGHT | SELECT | SESSION_USER | SIMILAR | SOME
    | SYMMETRIC | TABLE | TABLESAMPLE | THEN | TO | TRAILING | TRUE | UNION | UNIQUE | USER | USING | VARIADIC
    | VERBOSE | WHEN | WHERE | WINDOW | WITH
    ;

unreservedWord
    : ABORT | ADD | ALTER | AT | BEGIN | BETWEEN | BY | CASCADE | CHAR | CHARACTER | CHARACTERISTICS | CLOSE
    | COMMIT | COMMITTED | CONFLICT | CONTINUE | COPY | CSV | CURRENT | CURSOR | DATA | DAY | DEALLOCATE | DECLARE
    | DELETE | DELIMITER | DISCARD | DOUBLE | DROP | ENCODING | ENCRYPTED | ESCAPE | EXCLUDE | EXECUTE | EXPLAIN
    | FILTER | FIRST | FOLLOWING | FORCE | FORWARD | GROUPING | GROUPS | HEADER | HOLD | HOUR | IDENTITY | IF
    | INCLUDE | INDEX | INSERT | INTERVAL | ISOLATION | KEY | LAST | LEVEL | LOCAL | MATERIALIZED | MINUTE | MONTH | MOVE
    | NEXT | NO | NOTHING | NULLS | ORDINALITY | OTHERS | OVER | PARTITION | PASSWORD | PRECEDING | PRECISION
    | PREPARE | QUOTE | RANGE | READ | RECURSIVE | RELEASE | RENAME | REPEATABLE | REPLACE | RESET | RESTART
    | RESTRICT | REVOKE | ROLE | ROLLBACK | ROWS | SAVEPOINT | SCROLL | SECOND | SERIALIZABLE | SESSION | SET | SETS
    | SHOW | START | STDIN | STDOUT | TIES | TIME | TIMESTAMP | TRANSACTION | TRUNCATE | UNBOUNDED | UNCOMMITTED
    | UNKNOWN | UNLOGGED | UPDATE | VACUUM | VARYING | VIEW | WITHIN | WITHOUT | WORK | WRITE | YEAR | ZONE
    | CONNECTION | DATABASE | GLOBAL | OWNED | OWNER | PRESERVE | PRIVILEGES | REASSIGN | SCHEMA | SYSTEM | TABLES
    | LSN | PUBLICATION | SUBSCRIPTION | WAIT
    | TEMP | TEMPORARY | UNLISTEN | UNTIL | VALID | COMMENT | REFRESH
    | DISABLE | ENABLE | POLICY | SECURITY
    | ACCESS | EXCLUSIVE | LOCK | MODE | NOWAIT | SHARE | EXCLUDING | INCLUDING | MATCHED | MERGE
    | IMMEDIATE | INHERIT | INITIALLY | TYPE | VALIDATE
    | ALWAYS | CACHE | CYCLE | GENERATED | INCREMENT | MAXVALUE | MINVALUE | OVERRIDING | SEQUENCE | SEQUENCES | VALUE
    | ACTION | ENFORCED | AFTER | ATOMIC | BEFORE | CALLED | DOMAIN | ENUM | FUNCTION | INOUT | INPUT | LANGUAGE | OUT | RETURN | RETURNS | SETOF
    ;

// Tokens

ABORT: 'ABORT'; ADD: 'ADD'; ALL: 'ALL'; ALTER: 'ALTER'; ANALYZE: 'ANALYZE' | 'ANALYSE'; AND: 'AND'; ANY: 'ANY'; ARRAY: 'ARRAY';
AS: 'AS'; ASC: 'ASC'; ASYMMETRIC: 'ASYMMETRIC'; AT: 'AT'; AUTHORIZATION: 'AUTHORIZATION'; BEGIN: 'BEGIN';
BETWEEN: 'BETWEEN'; BINARY: 'BINARY'; BOTH: 'BOTH'; BY: 'BY'; CASCADE: 'CASCADE'; CASE: 'CASE'; CAST: 'CAST';
CHAR: 'CHAR'; CHARACTER: 'CHARACTER'; CHARACTERISTICS: 'CHARACTERISTICS'; CHECK: 'CHECK'; CLOSE: 'CLOSE';
COLLATE: 'COLLATE'; COLUMN: 'COLUMN'; COMMIT: 'COMMIT'; COMMITTED: 'COMMITTED'; CONCURRENTLY: 'CONCURRENTLY';
CONFLICT: 'CONFLICT'; CONSTRAINT: 'CONSTRAINT'; CONTINUE: 'CONTINUE'; COPY: 'COPY'; CREATE: 'CREATE';
CROSS: 'CROSS'; CSV: 'CSV'; CUBE: 'CUBE'; CURRENT: 'CURRENT'; CURRENT_CATALOG: 'CURRENT_CATALOG';
CURRENT_DATE: 'CURRENT_DATE'; CURRENT_ROLE: 'CURRENT_ROLE'; CURRENT_SCHEMA: 'CURRENT_SCHEMA';
CURRENT_TIME: 'CURRENT_TIME'; CURRENT_TIMESTAMP: 'CURRENT_TIMESTAMP'; CURRENT_USER: 'CURRENT_USER';
CURSOR: 'CURSOR'; DATA: 'DATA'; DAY: 'DAY'; DEALLOCATE: 'DEALLOCATE'; DECLARE: 'DECLARE'; DEFAULT: 'DEFAULT';
DEFERRABLE: 'DEFERRABLE'; DELETE: 'DELETE'; DELIMITER: 'DELIMITER'; DESC: 'DESC'; DISCARD: 'DISCARD';
DISTINCT: 'DISTINCT'; DO: 'DO'; DOUBLE: 'DOUBLE'; DROP: 'DROP'; ELSE: 'ELSE'; ENCODING: 'ENCODING';
ENCRYPTED: 'ENCRYPTED'; END: 'END'; ESCAPE: 'ESCAPE'; EXCEPT: 'EXCEPT'; EXCLUDE: 'EXCLUDE'; EXECUTE: 'EXECUTE';
EXISTS: 'EXISTS'; EXPLAIN: 'EXPLAIN'; EXTRACT: 'EXTRACT'; FALSE: 'FALSE'; FETCH: 'FETCH'; FILTER: 'FILTER';
FIRST: 'FIRST'; FOLLOWING: 'FOLLOWING'; FOR: 'FOR'; FORCE: 'FORCE'; FOREIGN: 'FOREIGN'; FORWARD: 'FORWARD';
FREEZE: 'FREEZE'; FROM: 'FROM'; FULL: 'FULL'; GRANT: 'GRANT'; GROUP: 'GROUP'; GROUPING: 'GROUPING';
GROUPS: 'GROUPS'; HAVING: 'HAVING'; HEADER: 'HEADER'; HOLD: 'HOLD'; HOUR: 'HOUR'; IDENTITY: 'IDENTITY'; IF: 'IF';
ILIKE: 'ILIKE'; IN: 'IN'; INCLUDE: 'INCLUDE'; INDEX: 'INDEX'; INNER: 'INNER'; INSERT: 'INSERT'; INTERSECT: 'INTERSECT';
INTERVAL: 'INTERVAL'; INTO: 'INTO'; IS: 'IS'; ISNULL: 'ISNULL'; ISOLATION: 'ISOLATION'; JOIN: 'JOIN'; KEY: 'KEY';
LAST: 'LAST'; LATERAL: 'LATERAL'; LEADING: 'LEADING'; LEFT: 'LEFT'; LEVEL: 'LEVEL'; LIKE: 'LIKE'; LIMIT: 'LIMIT';
LOCAL: 'LOCAL'; LOCALTIME: 'LOCALTIME'; LOCALTIMESTAMP: 'LOCALTIMESTAMP'; MATERIALIZED: 'MATERIALIZED';
MINUTE: 'MINUTE'; MONTH: 'MONTH'; MOVE: 'MOVE'; NATURAL: 'NATURAL'; NEXT: 'NEXT'; NO: 'NO'; NOT: 'NOT';
NOTHING: 'NOTHING'; NOTNULL: 'NOTNULL'; NULL: 'NULL'; NULLS: 'NULLS'; OFFSET: 'OFFSET'; ON: 'ON'; ONLY: 'ONLY';
OPERATOR: 'OPERATOR'; OR: 'OR'; ORDER: 'ORDER'; ORDINALITY: 'ORDINALITY'; OTHERS: 'OTHERS'; OUTER: 'OUTER';
OVER: 'OVER'; OVERLAPS: 'OVERLAPS'; OVERLAY: 'OVERLAY'; PARTITION: 'PARTITION'; PASSWORD: 'PASSWORD';
PLACING: 'PLACING'; POSITION: 'POSITION'; PRECEDING: 'PRECEDING'; PRECISION: 'PRECISION'; PREPARE: 'PREPARE';
PRIMARY: 'PRIMARY'; QUOTE: 'QUOTE'; RANGE: 'RANGE'; READ: 'READ'; RECURSIVE: 'RECURSIVE'; REFERENCES: 'REFERENCES';
RELEASE: 'RELEASE'; RENAME: 'RENAME'; REPEATABLE: 'REPEATABLE'; REPLACE: 'REPLACE'; RESET: 'RESET';
RESTART: 'RESTART'; RESTRICT: 'RESTRICT'; RETURNING: 'RETURNING'; REVOKE: 'REVOKE'; RIGHT: 'RIGHT'; ROLE: 'ROLE';
ROLLBACK: 'ROLLBACK'; ROLLUP: 'ROLLUP'; ROW: 'ROW'; ROWS: 'ROWS'; SAVEPOINT: 'SAVEPOINT'; SCROLL: 'SCROLL';
DISABLE: 'DISABLE'; ENABLE: 'ENABLE'; POLICY: 'POLICY'; SECURITY: 'SECURITY';
SECOND: 'SECOND'; SELECT: 'SELECT'; SERIALIZABLE: 'SERIALIZABLE'; SESSION: 'SESSION'; SESSION_USER: 'SESSION_USER';
SET: 'SET'; SETS: 'SETS'; SHOW: 'SHOW'; SIMILAR: 'SIMILAR'; SOME: 'SOME'; START: 'START'; STDIN: 'STDIN';
STDOUT: 'STDOUT'; SUBSTRING: 'SUBSTRING'; SYMMETRIC: 'SYMMETRIC'; TABLE: 'TABLE'; TABLESAMPLE: 'TABLESAMPLE';
THEN: 'THEN'; TIES: 'TIES'; TIME: 'TIME'; TIMESTAMP: 'TIMESTAMP'; TO: 'TO'; TRAILING: 'TRAILING';
TRANSACTION: 'TRANSACTION'; TRIM: 'TRIM'; TRUE: 'TRUE'; TRUNCATE: 'TRUNCATE'; UNBOUNDED: 'UNBOUNDED';
UNCOMMITTED: 'UNCOMMITTED'; UNION: 'UNION'; UNIQUE: 'UNIQUE'; UNKNOWN: 'UNKNOWN'; UNLOGGED: 'UNLOGGED';
UPDATE: 'UPDATE'; USER: 'USER'; USING: 'USING'; VACUUM: 'VACUUM'; VALUES: 'VALUES'; VARIADIC: 'VARIADIC';
VARYING: 'VARYING'; VERBOSE: 'VERBOSE'; VIEW: 'VIEW'; WHEN: 'WHEN'; WHERE: 'WHERE'; WINDOW: 'WINDOW'; WITH: 'WITH';
WITHIN: 'WITHIN'; WITHOUT: 'WITHOUT'; WORK: 'WORK'; WRITE: 'WRITE'; YEAR: 'YEAR'; ZONE: 'ZONE';
LSN: 'LSN'; PUBLICATION: 'PUBLICATION'; SUBSCRIPTION: 'SUBSCRIPTION'; WAIT: 'WAIT';
CONNECTION: 'CONNECTION'; DATABASE: 'DATABASE'; GLOBAL: 'GLOBAL'; OWNED: 'OWNED'; OWNER: 'OWNER';
PRESERVE: 'PRESERVE'; PRIVILEGES: 'PRIVILEGES'; REASSIGN: 'REASSIGN'; SCHEMA: 'SCHEMA'; SYSTEM: 'SYSTEM';
TABLES: 'TABLES'; TEMP: 'TEMP'; TEMPORARY: 'TEMPORARY'; UNLISTEN: 'UNLISTEN'; UNTIL: 'UNTIL'; VALID: 'VALID';
ACCESS: 'ACCESS'; EXCLUSIVE: 'EXCLUSIVE'; LOCK: 'LOCK'; MODE: 'MODE'; NOWAIT: 'NOWAIT'; SHARE: 'SHARE';
EXCLUDING: 'EXCLUDING'; INCLUDING: 'INCLUDING'; MATCHED: 'MATCHED'; MERGE: 'MERGE';
COMMENT: 'COMMENT'; REFRESH: 'REFRESH';
IMMEDIATE: 'IMMEDIATE'; INHERIT: 'INHERIT'; INITIALLY: 'INITIALLY'; TYPE: 'TYPE'; VALIDATE: 'VALIDATE';
ALWAYS: 'ALWAYS'; CACHE: 'CACHE'; CYCLE: 'CYCLE'; GENERATED: 'GENERATED'; INCREMENT: 'INCREMENT'; MAXVALUE: 'MAXVALUE';
MINVALUE: 'MINVALUE'; OVERRIDING: 'OVERRIDING'; SEQUENCE: 'SEQUENCE'; SEQUENCES: 'SEQUENCES'; VALUE: 'VALUE';
ACTION: 'ACTION'; ENFORCED: 'ENFORCED';
AFTER: 'AFTER'; ATOMIC: 'ATOMIC'; BEFORE: 'BEFORE'; CALLED: 'CALLED'; DOMAIN: 'DOMAIN'; ENUM: 'ENUM'; FUNCTION: 'FUNCTION';
INOUT: 'INOUT'; INPUT: 'INPUT'; LANGUAGE: 'LANGUAGE'; OUT: 'OUT'; RETURN: 'RETURN'; RETURNS: 'RETURNS'; SETOF: 'SETOF';

OPEN: '(';
CLOSE_PAREN: ')';
OPEN_BRACKET: '[';
CLOSE_BRACKET: ']';
COMMA: ',';
SEMICOLON: ';';
DOT: '.';
COLON: ':';
DOUBLE_COLON: '::';
ARROW: '=>' | ':=';
PLUS: '+';
MINUS: '-';
STAR: '*';
SLASH: '/';
PERCENT: '%';
CARET: '^';
EQUAL: '=';
NOT_EQUAL: '<>' | '!=';
LESS: '<';
LESS_OR_EQUAL: '<=';
GREATER: '>';
GREATER_OR_EQUAL: '>=';

OTHER_OPERATOR
    : '||' | '!'? '~' '~'? '*'? | '&' | '|' | '#' | '<<' | '>>' | '@>' | '<@' | '&&' | '@' | '|/' | '||/' | '^@'
    | '->' | '->>' | '#>' | '#>>' | '#-' | '?' | '?|' | '?&' | '@?' | '@@'
    ;

NUMBER: (DIGIT+ ('.' DIGIT*)? | '.' DIGIT+) ('E' [+-]? DIGIT+)?;
PARAMETER: '$' DIGIT+;
STRING: QUOTED_TEXT (CONTINUATION QUOTED_TEXT)*;
ESCAPE_STRING: 'E\'' (~['\\] | '\\' . | '\'\'')* '\'';
// The start of a Unicode escape string or identifier, or of a bit or national string, which StatementTokenizer refuses.
UNSUPPORTED_QUOTE: 'U&' ['"] | [BNX] '\'';
// Only the opening delimiters; StatementTokenizer finds the closing ones.
DOLLAR_STRING: '$' (LETTER (LETTER | DIGIT)*)? '$';
BLOCK_COMMENT: '/*';
IDENTIFIER: LETTER (LETTER | DIGIT | '$')*;
QUOTED_IDENTIFIER: '"' (~'"' | '""')+ '"';
LINE_COMMENT: '--' ~[\r\n]* -> skip;
WHITESPACE: [ \t\r\n\f]+ -> skip;
UNRECOGNIZED: .;

fragment QUOTED_TEXT: '\'' (~'\'' | '\'\'')* '\'';
fragment CONTINUATION: [ \t]* [\r\n] [ \t\r\n]*;
fragment DIGIT: [0-9];
fragment LETTER options { caseInsensitive = false; }: [a-zA-Z_\u0080-\u{10FFFF}];
