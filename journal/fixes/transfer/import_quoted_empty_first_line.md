# `import` refused a CSV file whose first line is `""`

Found by an independent tester (a model). 1ab9eb4e loads such a file; a new table of text columns was now refused with "the header is unclear".

**Cause.** A line with only `""` has become a row, because it is an empty string in a file of one column. Above the header, it then counted as a possible header itself.

**Fix.** A row without any name is no candidate. The command prints on which line it found the header.

**Test.** `ReleasedInputTest.importsAFileWithAQuotedEmptyLineAboveItsHeader`.

**Cost.** None.
