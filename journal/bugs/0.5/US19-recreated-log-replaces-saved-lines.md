# US19: a deleted log that was created again replaced its saved lines

- **Found by** the independent check of 9dcd9345.
- **How it showed.** No key had the 1,000 saved lines any more, and nothing was logged.
- **Cause.** An import treated each append-only file that did not continue its key as rotated, and assumed that another file had the old lines.
- **Fix.** The watcher checks that assumption against the 16 newest files of the directory that are long enough. If none starts with the old segments, the commit copies them to `KEY.replaced-TIME-HASH`, and logs that. My first version would have copied a preallocated log, or one with a footer, at each interval. A file that keeps seven eighths of its lines in place, NUL bytes aside, is now an edit.
- **Test.** `TestRecreatedLogKeepsItsSavedLines`, `TestLogThatIsEditedInPlaceGetsNoCopy`.
