# A recorded history with watchers failed, and is not diagnosed

**Found by** `bkv-bench history --sftp --agents --duration 120s --corpus DIRECTORY --disk-loss --self-heal --with partitions,services` on 6b6fe592, beside a CI run and 20 simulations.

**How it showed.** Three things, in 7,485 operations:

- One watcher's exported directory had 161 entries, where the commit has 160, while its job was healthy. A table counts as one entry for each row. The other watcher's export of that commit was right.
- The other watcher stayed unhealthy, as its clone exceeded a `max-size` of 1 MB with nothing left to free. That ended the run before its audit.
- A listing of one server showed a `recovered/` branch that `main` contained.

**Open.** The run had deleted its directories, so the extra entry is unknown. It may be a killed export's temporary file, or a key that was not deleted. Three runs of 40 s over HTTP, with 30% of the commands killed, had no violation.
