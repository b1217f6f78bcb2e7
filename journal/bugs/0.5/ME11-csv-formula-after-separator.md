# ME11: CSV text became a formula after `;`

- **Found by** the independent check of 9dcd9345.
- **How it showed.** A reader with the list separator `;` made a cell `=2+2` of the message `gain;=2+2`.
- **Cause.** The quote and the apostrophe protect only the start of a field.
- **Fix.** Each part after `;`, a tab or a line break is escaped too.
- **Test.** `TestEachPossibleCellOfAFieldIsEscaped`.
