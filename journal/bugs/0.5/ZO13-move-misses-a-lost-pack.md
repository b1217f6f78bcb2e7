# ZO13: a move retired the source although the destination had lost a pack

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A pack of the new remote was deleted after the plain copy. `--retire-source` exited 0, and a new clone exited 8.
- **Cause.** A replacing run skips the scrub, and nothing else looked at the files of the earlier runs.
- **Fix.** Before the retirement, and in a `--replace` after a complete plain copy, each server's listing is compared with its inventory. A short pack starts a full repair, with the source as the last resort. The manual adds `verify`, for bit rot.
- **Cost.** An inventory and a listing of each new server, while the labs still push to the old ones. A repeat after the retirement has that cost too.
- **Test.** `TestReplacementRestoresAPackThatItsDestinationHasLost`.

| other option | why not |
|---|---|
| a quick repair | built first. It compares the two servers with each other, and so misses a pack that both lack |
| always a full repair | each attempt would hash both servers, and the pushes of those hours would be copied while no lab can save |
