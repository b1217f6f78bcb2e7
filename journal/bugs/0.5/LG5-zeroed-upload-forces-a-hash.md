# LG5: a zeroed sector in an unsaved upload makes each return hash the whole store

**Found by** the independent check of 9dcd9345.

**How it showed.** Each return of the other server, and each `repair --quick`, hashed 400 MB, and the status stayed `behind`.

**Cause.** Any unreadable slice of the listings started a whole hash, and nothing remembered that no move reaches it.

**Fix.** A resumable walk of the headers decides whether a move reaches the slice. It, a full repair and the scrub of a small remote store a negative result in `buckets/unreached`, which the status reads too. Listing the slice as broken was rejected: its author can still push it, and that line is permanent.

**Tests.** `TestZeroedUploadWithoutAMoveCausesNoHashOfTheStore`.
