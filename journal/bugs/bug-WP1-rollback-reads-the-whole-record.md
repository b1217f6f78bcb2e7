# WP1: a rollback reads the length record without a bound

**Found by** the second tester of the fixes of pushes. It is a regression of [KB23](bug-KB23-loss-escapes-healing.md)'s fix.

**How it showed.** After an idle lab's killed push, another lab's push of one key read 11 MB of `lengths`.

**Cause.** The search for the pack's last entry had no limit, and also ran where the rollback had declined a replay.

**Fix.** A push or a step checks only the packs that it may truncate, and searches 4 to 8 MiB at most. The others keep their bytes for a later check.

**Test.** `TestPushLeavesAPackWhoseLastEntryIsFarBackToALaterCheck` fails without the fix.

**Cost that stays.** `remote status` and `verify --quick` read back to that entry while the pack has a lock or uncommitted bytes, since a limit would let
them miss the loss. `maintain` removes both.
