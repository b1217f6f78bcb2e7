package download_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// zeroingTransport zeroes the next reply from a data file while isArmed is set, and then clears that.
type zeroingTransport struct {
	transport.Transport
	isArmed *atomic.Bool
}

func (z zeroingTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	data, err := z.Transport.Read(ctx, path, offset, length)
	if strings.HasSuffix(path, ".data") && z.isArmed.Swap(false) {
		clear(data)
	}
	return data, err
}

// The slice index stores the commits that ReadSliceInfos returns, so it would lack the hidden ones permanently.
func TestCorruptReplyHidesNoCommitOfASlice(t *testing.T) {
	servers := StartLocal(t, 1)
	lab := servers.CloneFrom()
	var commits []lengthlog.ID
	for index := range 30 { // too many to embed in the header
		commits = append(commits, remote.GetCommitID(CommitKey(t, lab, "key", fmt.Sprint(index))))
	}
	ExpectPush(t, lab, bkv.PushSaved, nil)
	var isArmed atomic.Bool
	reader := servers.WithTransport(0, func(base transport.Transport) transport.Transport {
		return zeroingTransport{base, &isArmed}
	}).CloneFrom()
	session := MustReturn(OpenSession(reader, ""))
	defer session.Close()

	isArmed.Store(true)
	infos := MustReturn(download.ReadSliceInfos(t.Context(), session.ListServers()[0], servers.ListSlices(0)))
	if isArmed.Load() {
		t.Fatal("no data file was read")
	}
	if found := infos[0].FindCommits(commits); len(found) != len(commits) {
		t.Errorf("the slice has %d commits, expected %d", len(found), len(commits))
	}
}
