# CO5: each `remote gc` enlarges every later pull

**Found by** the independent check of 9dcd9345.

**How it showed.** With 600 tags, a pull of one commit read 1.1 MB after one collection and 12 MB after 16, instead of 4 KB.

**Cause.** Each collection appended two fences to every record. The sweep and the scrub then wrote a note for each, and a reader read all fences behind the last entry.

**Fix.** A record that ends with an acknowledged fence gets no other ([fenced-return.md](../../fenced-return.md)), and a record whose entry is unchanged gets no note. The pull reads 10 KB after each of six collections.

**Tests.** `TestRepeatedCollectionsAddNothingToAQuietRecordOrItsFeed`.
