package download_test

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// editingTransport passes the reply to each read of a data file through editReply.
type editingTransport struct {
	transport.Transport
	editReply func(data []byte)
}

func (e editingTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	data, err := e.Transport.Read(ctx, path, offset, length)
	if strings.HasSuffix(path, ".data") {
		e.editReply(data)
	}
	return data, err
}

func TestPushIsRefusedAlthoughEachReadOfTheHistoryHasAnotherCorruptCommit(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 1)
	author := servers.OpenClone(false)
	history := []bkv.Hash{SaveNewCommit(t, author, "base")}

	// The first reply that holds each of parents has a flipped bit in that hash.
	var mutex sync.Mutex
	var parents []bkv.Hash
	var readCounts [2]int
	editReply := func(data []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		for index, parent := range parents {
			if bytes.Contains(data, parent[:]) {
				if flipped := parent; readCounts[index] == 0 { // a reply also has the tables between its commits
					flipped[0] ^= 1
					copy(data, bytes.ReplaceAll(data, parent[:], flipped[:]))
				}
				readCounts[index]++
			}
		}
	}
	wrap := func(server transport.Transport) transport.Transport { return editingTransport{server, editReply} }
	other, idle := servers.WithTransport(0, wrap).OpenClone(false), servers.WithTransport(0, wrap).OpenClone(false)

	for index := range 24 {
		MustSucceed(author.PutBytes(ctx, "key", []byte{byte(index)}))
		history = append(history, MustReturn(author.Commit(ctx, strings.Repeat("message ", 1000))))
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	parents = history[1:3]

	CommitRandomValues(t, other, "other", 1, 10)
	ExpectPush(t, other, bkv.PushRefused, bkv.ErrRefused)
	if min(readCounts[0], readCounts[1]) < 2 {
		t.Errorf("the two commits were read %v times, expected a repetition of each corrupt read", readCounts)
	}

	// A corrupt parent must not make an ancestor of the head look diverged.
	readCounts = [2]int{}
	ExpectPush(t, idle, bkv.PushUpToDate, nil)
}
