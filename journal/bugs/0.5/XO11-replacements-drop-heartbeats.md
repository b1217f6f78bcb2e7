# XO11: the replacement of both servers in turn dropped a dead lab's heartbeat

- **Found by** an independent tester of the manual's procedures.
- **How it showed.** After a move that kept the URLs, the metrics had no heartbeat of that lab, so its alert ended.
- **Cause.** Heartbeats are among the derived files, which no healing copies, and a dead lab writes none again.
- **Fix.** An admitted member gets them before its return, by the code of `remote copy`. That costs one listing, and a read and a replace for each lab. A copy stores the original's time, since its own would make the lab look alive. Release 0.5 shows the time of the copy.
- **Test.** `TestHeartbeatKeepsItsTimeWhileOneServerIsReplacedAfterTheOther`.
