# OP7, US3: `remote copy` wrote to no destination that was out of service

- **Found by** the independent check of 9dcd9345.
- **How it showed.** An offsite copy that had lost a pack stayed out of service, and so did restored servers that waited for a head which only the copy had.
- **Cause.** The copy waited for the return to service, and `repair` cannot read another remote.
- **Fix.** The copy runs the healing of its destination itself, with the source as the last resort for slices, objects and heads.
- **Test.** `TestCopyReturnsItsStaleDestinationToService`, `TestCopyRestoresServersThatWaitForALostHead`.
