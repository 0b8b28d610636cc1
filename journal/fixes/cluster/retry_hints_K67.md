# K67: the leader's id was parsed from an error message

Known from a review. `LeaderClient` matched the text of failures, so a reworded or quoted message could change where a request went.

A failure now carries a `RetryHint` through the transport. `LeaderClientTest` checks that the hint redirects, and that the same text without it does not.
