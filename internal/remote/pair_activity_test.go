package remote

import (
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestOnlyNewPushesToBothServersCountAsPairActivity(t *testing.T) {
	directory := local.NewUnsynced(t.TempDir(), transport.Options{})
	dial := func(string, func(int)) (transport.Transport, error) { return directory, nil }
	server, err := NewServer("url", &ServerState{}, Environment{Dial: dial})
	MustSucceed(t, err)
	hasActivity := server.NewPairActivityCheck()
	for index, step := range []struct {
		flags    PushFlags
		expected bool
	}{{0, false}, {FlagSingleCopy, false}, {0, true}, {FlagSingleCopy, false}} {
		slice := lengthlog.Slice{Pack: server.GenerateID(), HeaderLength: 1}
		entry := lengthlog.Entry{
			Kind: lengthlog.KindCommit, Epoch: 1, Nonce: server.GenerateID(), Push: Annotation{Flags: step.flags}.AnnotateID(server.GenerateID()),
			Updates: []lengthlog.Update{{Name: "heads/main", Head: [32]byte{1}, Slice: slice}},
		}
		encoded, err := entry.Encode()
		MustSucceed(t, err)
		MustSucceed(t, directory.Append(t.Context(), LengthsPath, encoded[10:])) // A read can begin inside a frame.
		if actual, err := hasActivity(t.Context()); err != nil || actual != step.expected {
			t.Errorf("check %d returned %t, %v; expected %t", index, actual, err, step.expected)
		}
	}
}
