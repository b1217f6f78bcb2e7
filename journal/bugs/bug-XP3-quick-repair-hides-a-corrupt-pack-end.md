# XP3: `repair --quick` ends the report of a corrupt pack end, and restores nothing

**Found by** a tester of the fixes of the protocol. It follows from the fix of [WP2](bug-WP2-bit-rot-flags-the-server.md).

**How it showed.** `remote status` reported a short pack under a killed push. After `repair --quick` it exited 0, and a saved push still had one copy.

**Cause.** That loss sets no stale flag, so nothing was hashed. The repair's fence then made the pack one of an earlier epoch, whose end is not checked.

**Fix.** Before their fence, `repair --quick` and `remote upgrade` check the ends too, and hash a server on which one is corrupt. It stays in service, as WP2 requires.

**Test.** Four cases of `TestQuickRepairRestoresAShortPackBehindUncommittedBytes` fail without the fix. The script passes.

**Regression.** That pass first ran under the upgrade's deadline of 5 s, so `remote upgrade` could exit 0 without upgrading (seed 900860130 at 5f27e7a). The deadline now
starts after it. `TestUpgradeFollowsALongScrubOfACorruptPackEnd` fails without that.

**Cost.** Those commands make the reads of `verify --quick`, and after such a loss take as long as a full `repair` of that server.

**Limit.** A full `repair` hashes after its fence. If it is interrupted and not repeated, the report ends, and the routine scrub restores the pack.
