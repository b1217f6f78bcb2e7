package remote_test

import (
	"context"
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

const scriptedPath = "packs/scripted.data"

// scriptedTransport answers the reads of scriptedPath with replies in turn, and repeats the last one. An empty reply
// is an I/O error.
type scriptedTransport struct {
	transport.Transport
	replies   []string
	readCount atomic.Int64
}

func (s *scriptedTransport) Read(_ context.Context, path string, _, _ int64) ([]byte, error) {
	if path != scriptedPath {
		return nil, fs.ErrNotExist
	}
	reply := s.replies[min(int(s.readCount.Add(1)), len(s.replies))-1]
	if reply == "" {
		return nil, transport.ErrUnreadable
	}
	return []byte(reply), nil
}

func (s *scriptedTransport) Stat(context.Context, string) (transport.FileInfo, error) {
	return transport.FileInfo{}, fs.ErrNotExist
}

func TestVerifiedReadDistinguishesACorruptReplyFromACorruptFile(t *testing.T) {
	for _, test := range []struct {
		replies           []string
		expected          remote.Integrity
		expectedReadCount int64
	}{
		{[]string{"good"}, remote.Intact, 1},
		{[]string{"bad1", "good"}, remote.Intact, 2},
		{[]string{"bad1", "bad2", "good"}, remote.Intact, 3},
		{[]string{"bad1"}, remote.Corrupt, 2},
		{[]string{"bad1", "bad2", "bad3", "good"}, remote.Corrupt, 3},
		{[]string{""}, remote.Unreadable, 14},
	} {
		synctest.Test(t, func(t *testing.T) {
			scripted := &scriptedTransport{replies: test.replies}
			dial := func(string, func(int)) (transport.Transport, error) { return scripted, nil }
			server, err := remote.NewServer("scripted", &remote.ServerState{}, remote.Environment{Dial: dial})
			if err != nil {
				t.Fatal(err)
			}
			var results []remote.Integrity
			err = remote.VerifiedRead[string]{
				Ranges: []remote.FileRange{{Path: scriptedPath, Length: 4}},
				Decode: func(_ remote.FileRange, data []byte) (string, bool) { return string(data), string(data) == "good" },
				Visit: func(_ remote.FileRange, _ string, integrity remote.Integrity) error {
					results = append(results, integrity)
					return nil
				},
			}.Run(t.Context(), server)
			readCount := scripted.readCount.Load()
			if err != nil || !slices.Equal(results, []remote.Integrity{test.expected}) || readCount != test.expectedReadCount {
				t.Errorf("replies %q gave %v and error %v after %d reads, expected %v after %d",
					test.replies, results, err, readCount, test.expected, test.expectedReadCount)
			}
		})
	}
}
