# CL10: queued transfers exit 6

**Found by** the tester of clients.

**How it showed.** Of 25 simultaneous pushes in one clone, 15 reported a paused process.

**Cause.** A holder wrote its first heartbeat after 2 s, so a queue of short holders wrote none.

**Fix.** Each holder writes a heartbeat at once.

**Test.** `TestQueueOfShortTransfersIsNotTakenForAPausedOne` fails on 0.3. `repro_queued_transfers.py` passes.
