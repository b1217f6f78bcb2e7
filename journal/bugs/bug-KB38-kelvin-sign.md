# KB38: a key with U+212A gets a second key

**Found by** the developers of release 0.3, as a known fault.

**How it showed.** The file `300K` added a key beside `300` with a Kelvin sign.

**Cause.** Names in ASCII skipped the search for other normalization forms.

**Fix.** Names with `K`, `;` or a backtick, to which three other characters normalize, take part in it.

**Test.** `TestExportFindsFileInOtherNormalizationForm` covers it. With the programs, 0.3 gave two keys and the fix one.

**Cost.** One more listing of the keys of each directory with such a name.
