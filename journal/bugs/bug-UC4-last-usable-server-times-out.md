# UC4: a push gives up its only usable server after a short stall

**Found by** the third tester of the core.

**How it showed.** One server was full or restored, and the intact one stalled for 2 s. The push failed after 0.9 s, with a retry timeout of 30 s.

**Cause.** A server times out early while the other answers. That one's failure showed only in a later step, and the push never went back.

**Fix.** If one server has timed out early and the other then fails for another cause than a timeout, the push is repeated on the first with the whole retry timeout.

**Test.** `TestPushWaitsForItsOnlyUsableServer` fails without the fix. The script passes.

**Cost.** If that server is really down, such a push fails only after the retry timeout.
