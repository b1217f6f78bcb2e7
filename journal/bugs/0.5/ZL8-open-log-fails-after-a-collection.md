# ZL8: an open Python file of a committed log failed after a `gc`

- **Found by** an independent tester. Release 0.5 has it too.
- **How it showed.** With another key staged, Python opened an append-only file of the staged state. After a further change and a `gc`, its next read raised `CorruptError`. Beside a watcher with `max-size`, over 150 reads failed in 80 s.
- **Cause.** An entry names the tree that has its segments. That was the staged tree, which becomes garbage once any key changes.
- **Fix.** The entry names the committed tree if that has the same value.
- **Cost.** One more local lookup for each append-only entry while something is staged. A version of a log that is only staged can still be freed, as the [manual](../../../docs/lazy-clones.md) says.
- **Test.** `TestEntryOfACommittedLogOutlivesTheStagedTree`.
