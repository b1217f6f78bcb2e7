# TO9: a rehearsal's commit is published once its spare replaces a server

**Found by** the tester of the operator's tools.

**How it showed.** `repair` or `fetch` moved the real `main` to a test commit.

**Cause.** A URL kept its known refs even if it returned beside another peer.

**Fix.** When a URL returns, both states keep only the refs on which they agree.

**Test.** `TestRehearsalOnASpareIsNotPublishedAfterItReplacesAServer` fails on 0.3. The tester's script passes.

**Cost.** A head that only one of the two had is then kept, and not pushed back.
