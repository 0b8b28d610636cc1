# CSV import: delimiters and types

**Problem.** One clean file was rewritten in 74 ways, as people and spreadsheets save it, and each was imported into an existing and into a new table.
An existing table gave the clean result or an error. For a new table, 11 variants silently gave another result.

- **A stray value made a column text.** A total row, a row of units or `(20.25)` turned a numeric column into `text`, and the total
  row was loaded as data. A warning would still load that row, so a column whose values are mostly typed is now refused, with `--text` as
  the remedy. The cost is one option for house numbers such as `12a`. Codes with leading zeros stay text without it.
- **The widest row chose the delimiter.** In `name,note` / `y,"red, green, blue"` the second row has three fields under `, ` and became
  the header: the import succeeded with 0 rows. The delimiter is now the one under which most sampled rows have the header's width, and a tie is refused.

Four variants still differ, each keeping the value as it is written: exponents, `1.0` for a whole number, spreadsheet date serials, and `$` in every cell.

**Later findings.** A quoting error made the comma lose to a delimiter that does not occur, so the file became one column; the rows before an error now
count for their delimiter. A header above unquoted commas (`name` / `Smith, John`) was dropped as a title. In a file of only text columns nothing tells the two
apart, so it is refused. `, ` as a delimiter of its own split quoted values where one space was missing; it is now a comma after which a space is skipped,
chosen when most unquoted commas have one. Of 72 variants, 47 then give the clean result for an existing table and none differs silently.
