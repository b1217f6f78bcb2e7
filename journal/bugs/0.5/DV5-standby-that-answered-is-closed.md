# DV5: a standby that had answered slowly was closed

- **Found by** the review of the design at 9dcd9345, with a unit test.
- **How it showed.** At a round trip of 40 ms, a standby whose ping took 350 to 600 ms was closed, which cost another ping or a login under congestion.
- **Cause.** It then waited for the suspect's retransmission without a request, and that silence counted as a stall.
- **Fix.** A candidate is not suspect while it waits, and a standby whose ping is overdue stays in the race.
- **Test.** `TestStandbyThatHasAnsweredSlowlyIsKept`.
