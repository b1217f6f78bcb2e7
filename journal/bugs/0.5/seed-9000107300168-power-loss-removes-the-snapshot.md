# Seed 9000107300168: a clone's power loss removes the last snapshot

**Found by** the simulation, at 0a59956a. Seed 7000111000545 of 73016a06 fails in the same way, and passes there with this fix.

**How it showed.** A single server was restored without its file `state`. `repair --admit` in a clone that had saved pushes there asked for `--single-server`, which also resets the settings.

**Cause.** That clone had lost power. It stored its snapshot durably only after a loss, so it had none left.

**Fix.** The clone's state is durable whenever its snapshot is new, which includes the earlier case of a loss. My first attempt gave the simulated operator that flag, as the manual does, and so would have kept the loss of the settings.

**Cost.** Two synced local files at a clone's first command on a remote, and at its first one after each new snapshot.

**Tests.** `TestCloneThatHasLostPowerAdmitsASingleServerWithoutItsState`.
