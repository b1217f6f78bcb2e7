# TS3: a recreated log got no copy if a plain `import` had stored it

- **Found by** a test of 8ab3b144, which followed the enrolment in the manual: `import` without `--append-only`, and then the watcher.
- **How it showed.** The saved lines left the branch without a copy or a warning. The history had them.
- **Cause.** Only an edit converts a key to segments, and the comparison with the stored lines looked only at segments.
- **Fix.** It treats an ordinary value as one segment.
- **Test.** `TestRecreatedLogKeepsTheLinesOfAnOrdinaryValue`.
