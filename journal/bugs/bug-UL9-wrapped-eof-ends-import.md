# UL9: an error that wraps `io.EOF` ends an import silently

**Found by** the second tester of the clients, as a lead.

**How it showed.** `ImportJSONLines` staged the lines before a failed read, and returned no error.

**Cause.** The reader tested for the end with `errors.Is`.

**Fix.** Such an error becomes `io.ErrUnexpectedEOF` where the input enters the package.

**Test.** `TestInputThatFailsWithAnEOFErrorStagesNothing` fails without the fix. It also covers `Put`, which was right.
