package repair_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestUpgradeFailsIfAServerLeavesServiceBeforeItsFormatChanges(t *testing.T) {
	servers := StartWithFormat(t, 2, 1)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	setStaleFlag := sync.OnceFunc(func() {
		var format remote.Format
		MustSucceed(json.Unmarshal(MustReturn(os.ReadFile(filepath.Join(servers.Roots[0], remote.FormatPath))), &format))
		// With the nonce of its epoch, the step heals the server without a restart.
		flag := lengthlog.Entry{Kind: lengthlog.KindStale, Nonce: lengthlog.ComputeDigest(fmt.Appendf(nil, "epoch %s 1", format.Server)), Epoch: 1}
		servers.EditFiles(0, remote.LengthsPath, func(data []byte) []byte { return append(data, MustReturn(flag.Encode())...) })
	})
	operator := servers.WithAppendHook(0, func(path string, data []byte) error {
		if path == remote.LengthsPath && bytes.Contains(data, []byte(remote.GapMarker)) {
			setStaleFlag()
		}
		return nil
	}).CloneFrom()
	for _, root := range servers.Roots { // the upgrade first records this restore, and so reads the record again
		MustSucceed(os.Mkdir(filepath.Join(root, "packs", "restored"), 0o755))
	}

	err := operator.UpgradeRemote(t.Context(), bkv.DefaultRemote)
	if !strings.Contains(fmt.Sprint(err), "was not upgraded") {
		t.Errorf("upgrade = %v, expected it to report the server that was not upgraded", err)
	}
}
