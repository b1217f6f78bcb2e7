# A fetch exited 0 after reading one server of a pair

**Found by** the simulation, seed 6000220001032.

**How it showed.** One server was down, and a lazy fetch read the other. It exited 0 without a warning, where promise 1 requires exit 5.

**Cause.** The fetch then tried to sync a provisional head, which is optional. That fsync failed, and took the only answering server out of service. `CheckReadComplete` returned no error when no server was usable, since the read itself usually fails then.

**Fix.** On a pair without a usable server, it returns the servers' errors, unless both have answered or `--allow-partial` is set. No request changes.

**Test.** `TestReadOfOneServerFailsAlsoIfThatServerFailsAfterwards`.
