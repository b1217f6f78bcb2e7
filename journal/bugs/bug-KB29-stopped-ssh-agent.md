# KB29: a stopped ssh-agent blocks a usable key file

**Found by** a review against other projects' bug reports.

**How it showed.** With ssh-agent stopped and `BKV_SSH_KEY` set, a push exited 6 and named the server.

**Cause.** The agent's keys were listed first, for up to 60 s.

**Fix.** With a usable key file, a login waits 2 s for that list. If the server then refuses the files, it waits for the agent after all, so a slow
agent keeps working.

**Test.** `TestStoppedAgentDoesNotBlockAKeyFile` and `TestKeyOfASlowAgentFollowsAnUnauthorizedKeyFile`. `hung-ssh-agent.py` passes.

**Cost.** 2 s for each connection while the agent is stopped. If only that agent has an authorized key, the error still names the server.
