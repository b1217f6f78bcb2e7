# GU5: monitoring reported one lab's wrong clock

- **Found by** the independent check of 9dcd9345.
- **How it showed.** `--older-than` omitted a silent lab or listed an active one, and the time of the last scrub was years off.
- **Cause.** Both times were those of the client that wrote them.
- **Fix.** A push has the servers' end of its interval. The end of a hash pass reads the server's clock, which costs two requests.
- **Test.** `TestMonitoringHasTheServersTimeOfAPushAndAScrub`.
