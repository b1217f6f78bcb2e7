package bkv

import "testing"

// No ref or slice of the restored servers refers to the lost head, so their scrub passes find nothing missing.
func TestStatusCountsALostHeadThatKeepsBothServersStale(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, author := t.Context(), servers.pushHistory("lab")
	firstBackup, secondBackup := servers.backUp(0), servers.backUp(1)
	commitRandomValues(t, author, "lost", 3, 10_000)
	expectPush(t, author, PushSaved, nil)
	operator := servers.cloneLazily()
	mustSucceed(operator.MaintainStep(ctx, "")) // records the durable position of both servers
	for _, pattern := range []string{"lengths", "packs/*"} {
		servers.restoreFiles(0, firstBackup, pattern)
		servers.restoreFiles(1, secondBackup, pattern)
	}

	mustSucceed(operator.MaintainStep(ctx, ""))
	for _, status := range mustReturn(operator.GetRemoteStatus(ctx, "")) {
		if status.Health != ServerLost || status.MissingCommitCount != 1 {
			t.Errorf("status = %+v, expected a server that is out of service for one commit", status)
		}
	}

	mustSucceed(author.MaintainStep(ctx, ""))
	for _, status := range mustReturn(operator.GetRemoteStatus(ctx, "")) {
		if status.Health == ServerLost || status.MissingCommitCount != 0 {
			t.Errorf("status = %+v, expected a server in service without missing commits", status)
		}
	}
	servers.expectIntact(author)
}
