# A series of short steps copied one side file for ever

- **Found by** simulation seed 7000113000098, with steps of 100 ms.
- **How it showed.** A return to service never ended. Each step wrote the same side file again, and its time ran out before it appended a move.
- **Cause.** A range file covered that offset with another slice, and `FindCopies` then never looked for the side file.
- **Fix.** A slice that the range file lacks is also looked for in its side file.
- **Test.** `TestSideFileIsFoundBesideARangeFileWithAnotherSliceAtItsOffset`.
