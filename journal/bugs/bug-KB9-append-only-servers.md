# KB9, KB10: any lab's key can erase or forge both servers

**Found by** a review of what a stolen key can do.

**How it showed.** A lab's key can truncate and delete every file. With `chattr +a` against that, `maintain` exited 1 at the first refused truncate, and
healing at the refused replacement of an intact `format`.

**Fix.** A pack that cannot be truncated gets the `retained` marker, and loses its lock. A refused replacement of an equal `format` is accepted. A marker that
cannot be deleted gives a warning. docs/setup.md has the steps.

**Test.** `TestAppendOnlyPairReplicatesAfterAnAbandonedPush` and `TestAppendOnlyPairHealsALossOfData` fail without the fix. The steps were also run with
`chattr` on two OpenSSH 9.2 servers: pushes, the rollback of an abandoned upload, the healing of a restored server and `verify` exited 0, where 0.3's `maintain`
exited 1. Six requests to delete, overwrite or rename files were refused. Truncating `lengths` and running `repair` removed an unwanted push. The cron line was run by hand.

**Cost.** Abandoned uploads stay on an append-only server, and its administrator must delete outdated markers.

**What no client can prevent.** Without those attributes the server obeys any writer, and no client takes part. With them a writer can still append. The entry
of a lab and that of a thief with the lab's key are the same bytes, so a reader cannot accept one and refuse the other. Refusing only forged moves backwards, or false authors, needs
signatures or a walk of the history for each entry. Neither is part of the product.
