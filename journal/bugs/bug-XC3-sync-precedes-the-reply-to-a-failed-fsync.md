# XC3: a sync exits 0 behind another lab's failed fsync, and `repair` omits it

**Found by** the tester of the core.

**How it showed.** Over SFTP, the reply to a failed fsync of `lengths` was in transit while another lab synced. After a remount and `repair`, `main` lacked that commit.

**Cause.** The exit 0 is [KB14](bug-KB14-lost-fsync-reply.md), whose trigger in the README was too narrow. The omission is [XC5](bug-XC5-repair-omits-a-sync-after-a-lost-entry.md).

**Fix and test.** Those of XC5. The script passes with it.
