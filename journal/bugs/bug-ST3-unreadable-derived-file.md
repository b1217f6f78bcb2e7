# ST3: one unreadable sector disables a server, or all healing

**Found by** the testers of storage faults and of the operator's tools (O12).

**How it showed.** With EIO in `buckets/checkpoint`, a cursor or the index manifest, the server counted as unreachable, and `repair` exited
5 or 6.

**Cause.** `Client.Read` retried an unreadable sector as an outage.

**Fix.** `Client.ReadReplaceable` returns no data after seven such attempts, so the file is corrupt and is rebuilt. Every file that
validates itself and is replaced whole uses it, `format` included.

**Test.** `TestUnreadableFileCountsAsCorrupt` fails without the fix. `repro_bad_sector_server.py` and `repro_unreadable_cursor.py` pass.
KB22 has what remains.
