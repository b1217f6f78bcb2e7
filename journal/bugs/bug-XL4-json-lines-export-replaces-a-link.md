# XL4: an export of JSON Lines replaces a symbolic link or a pipe

**Found by** the tester of the clients.

**How it showed.** It exited 0, and the link's target kept the old values.

**Cause.** `WriteFile` treated a special file as an absent one.

**Fix.** It is kept, with exit 1, unless the export is forced.

**Test.** `TestJSONLinesExportKeepsALinkOrAPipe` fails without the fix, and the script passes with it.

**Cost.** Such an export needs a redirection or `--force`.
