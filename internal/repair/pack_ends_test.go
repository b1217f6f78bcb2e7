package repair_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestUpgradeFollowsALongScrubOfACorruptPackEnd(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		link := NewFastLink()
		machine := servers.WithLinks(link)
		servers.ReplaceDisk(0, "")
		servers.ReplaceDisk(1, "")
		MustSucceed(bkv.InitRemoteWithFormat(t.Context(), servers.URLs, 1, machine.Options.Remote))
		lab := machine.CloneFrom()
		for _, prefix := range []string{"first", "second", "third"} {
			CommitRandomValues(t, lab, prefix, 1, 400_000)
			ExpectPush(t, lab, bkv.PushSaved, nil)
		}
		servers.EditFiles(0, "packs/*.data", func(data []byte) []byte { return append(data[:len(data)-10], make([]byte, 1000)...) })
		path := servers.GlobFiles(0, "format")[0]
		format := MustReturn(os.ReadFile(path))
		link.RoundTripTime = time.Second
		MustSucceed(lab.UpgradeRemote(t.Context(), ""))
		if bytes.Equal(MustReturn(os.ReadFile(path)), format) {
			t.Error("the upgrade has succeeded, and has not changed the format file")
		}
	})
}
