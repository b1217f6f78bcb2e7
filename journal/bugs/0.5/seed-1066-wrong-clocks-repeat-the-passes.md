# Seeds 1066 and 106000871: a wrong clock repeats the passes of maintenance

**Found by** the simulation, as a series of steps with over 150,000 requests.

**How it showed.** Two clones' series on a healed remote began the scrub, the pass of the marks and the sweeps again and again. Each series continued, since the other had always left a pass unfinished.

**Cause.** The time of each pass was on the clock of the client that ran it, and a pass was due if that time differed from the reader's by the pause, in either direction. So a lab whose clock is off by more than a pause
found the pass overdue in every step, and so did the next lab with a right clock. The short steps only made it visible. In a fleet, each step of such a lab costs two passes. The sweeps list every record and lock, and have no daily limit.

| option | outcome |
|---|---|
| A time in the future is not due | One fast clock would stop the scrub for good. |
| A clone starts a pass once in each series | It ends the livelock. Each wrong clock still adds two passes for each of its series. |
| A clone remembers when it first saw a time | It needs no agreement of clocks, but a nightly `maintain` in a new container would never find a pass due. |
| **The clock of the server that stores the time** | Chosen. |

**Fix.** `Member.ReadSharedTime` gives the time of each schedule. A step measures the server's clock only if the work is due on its own clock too. A server whose file times do not advance would never make a pass due,
so the client's clock stands in there, and wrong clocks still repeat passes. So do those of release 0.5.

**Cost.** One replace and one stat on each server, in a series that starts a pass or whose clock is wrong. A wrong clock can postpone a pass in its own steps by up to two pauses.

**Tests.** `TestWrongClockRepeatsNoPass`, `TestScrubRepeatsOnAServerWithStoppedFileTimes`. With the fix, both seeds pass, although their schedules then differ.
