# ZL1: a failed zip archive is staged if a recent member is an archive

- **Found by** an independent tester. Release 0.5 stages every such partial archive (OU3), so this was a gap in that fix.
- **Symptom.** A program stored an `.xlsx` in a `ZipFile` without `with`, and died of an exception. The archive was staged without its central directory, and without a warning. `zipfile` then listed the members of the inner file.
- **Cause.** An unclosed file is staged if it is complete by its format. `zipfile.is_zipfile` accepts any end record in the last 64 KiB, and found the member's.
- **Fix.** The end record must end the file, and its directory must list a member at offset 0. That of an inner archive lists only later offsets. The checks of gzip and zstd parse from the start, so they cannot make this mistake.
- **Cost.** The central directory of an unclosed archive is read once.
- **Test.** `test_failed_archive_with_an_archive_as_a_member_is_not_staged`.
