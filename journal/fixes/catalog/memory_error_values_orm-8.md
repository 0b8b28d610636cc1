# The message of 53200 showed a hidden value

Found by an independent tester (a model). A reader of a view built an array whose length depended on a row that the view excludes, and read the value from the error's byte count.
`ErrorRedaction` exempted all of class 53. It now redacts 53200.

Test: `ErrorRedactionTest`. Cost: such a reader no longer learns which memory limit its query has met.
