package remote

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// encodeLongRecord returns a length record of at least minLength bytes, each of whose entries moves
// heads/main and calls those before it durable.
func encodeLongRecord(t *testing.T, minLength int) (encoded []byte, lastToken lengthlog.ID) {
	var buffer bytes.Buffer
	var replay lengthlog.Replay
	entry := lengthlog.Entry{Kind: lengthlog.KindEpoch, Epoch: 1, Nonce: lengthlog.ID{1}}
	for buffer.Len() < minLength {
		frames, err := entry.Encode()
		MustSucceed(t, err)
		buffer.Write(frames)
		replay.Feed(frames)
		replay.Discard(len(replay.Records))
		if entry.Kind == lengthlog.KindCommit {
			lastToken = entry.Nonce
		}

		slice := lengthlog.Slice{Pack: lengthlog.ID{1}, HeaderLength: 1}
		entry = lengthlog.Entry{
			Kind: lengthlog.KindCommit, Epoch: 1, Durable: replay.GetSummary().Position,
			Updates: []lengthlog.Update{{Name: "heads/main", Expected: lastToken, Head: [32]byte{1}, Slice: slice}},
		}
		binary.BigEndian.PutUint64(entry.Nonce[:], uint64(buffer.Len()))
	}
	return buffer.Bytes(), lastToken
}

func TestReplayFromStartKeepsOnlyTheEndOfTheRecord(t *testing.T) {
	ctx, server := t.Context(), openLocalServer(t)
	encoded, lastToken := encodeLongRecord(t, 8*ReadWindow)
	MustSucceed(t, server.Client.Replace(ctx, LengthsPath, encoded))

	MustSucceed(t, server.replayFromStart(ctx))
	if keptLength := int64(len(encoded)) - server.view.replay.Base.Position.Offset; keptLength > 2*ReadWindow {
		t.Errorf("the view has the entries of %d bytes, expected at most %d", keptLength, 2*ReadWindow)
	}
	state, err := server.Resolve(ctx, lengthlog.Selection{AllRefs: true})
	if token := state.Refs["heads/main"].Token; err != nil || token != lastToken {
		t.Errorf("heads/main has the token %s (%v), expected %s", token, err, lastToken)
	}
	released := lengthlog.Position{Epoch: 1, Offset: ReadWindow / 2}
	if err := server.replayFromStart(ctx, released); !IsLoss(err) {
		t.Errorf("the replay with a wrong position among the released entries gave %v, expected a loss", err)
	}
}
