# HI7: a partial `fetch --tags` advises a new clone

**Found by** the independent check of 9dcd9345.

**How it showed.** With one server down and an unpushed local tag of a taken name, it exited 3 instead of 5.

**Cause.** Only a complete fetch may replace such a tag, and the refusal did not ask why it had stayed.

**Fix.** A partial fetch does not refuse a tag that the clone has never published.

**Cost.** None.

**Tests.** `TestPartialFetchDoesNotRefuseATagThatACompleteOneReplaces`.
