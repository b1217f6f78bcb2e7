package catalog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func newBatch(base objectindex.Cursor, nonce byte, sliceCount int) Batch {
	address := slice.Address{Pack: codec.ID{nonce}, Offset: slice.MaxOffset, Length: 500, HeaderLength: 30, Digest: codec.ID{1, 2, 3, 4, 5}}
	link := slice.Link{Address: address, Commit: codec.ID{6}, Ref: codec.ID{7}, Sequence: 8}
	b := Batch{Base: base, Nonce: codec.ID{nonce}, Slices: slices.Repeat([]slice.Address{address}, sliceCount)}
	b.Progress = Progress{Refs: []ChangedRef{{commitlog.RefID{Digest: codec.ID{9}, IsTag: true}, 10}}, Links: []slice.Link{link}, Unreadable: []slice.Link{link, link}}
	b.Epoch, b.Generation, b.Feeds[3] = codec.ID{11}, 12, commitlog.Cursor{End: 64, Nonce: codec.ID{13}}
	return b
}

func TestOnlyTheFirstIntactBatchOnEachBaseCounts(t *testing.T) {
	remote := replicatest.New(t, 1)
	session := remote.NewClone().Open()
	MustSucceed(t, session.RunOperation(t.Context(), func(ctx context.Context) error { return session.Refresh(ctx, nil) }))
	var data []byte
	var expected []Batch
	var base objectindex.Cursor
	for index, sliceCount := range []int{1, 500, 1} {
		winner, loser := newBatch(base, byte(2*index+1), sliceCount), newBatch(base, byte(2*index+2), 3).Encode()
		huge := slices.Concat([]byte(batchMagic), []byte{3, 255, 255, 255})
		data = slices.Concat(data, loser[:len(loser)-1], huge, make([]byte, 3000), winner.Encode())
		winner.End = objectindex.Cursor{Offset: int64(len(data)), Token: binary.BigEndian.Uint64(data[len(data)-8:])}
		data, expected, base = append(data, loser...), append(expected, winner), winner.End
	}
	MustSucceed(t, os.WriteFile(remote.Servers[0].GetPath(Path), data, 0o666))
	for _, batch := range expected {
		if next, found, err := ReadNext(t.Context(), session.Members[0], batch.Base); !found || !reflect.DeepEqual(next, batch) {
			t.Errorf("the batch after %v is %v, expected %v: %v", batch.Base, next.End, batch.End, err)
		}
		if progress, err := ReadProgress(t.Context(), session.Members[0], batch.End); !reflect.DeepEqual(progress, batch.Progress) {
			t.Errorf("the progress at %v is %v: %v", batch.End, progress, err)
		}
		for _, wrong := range []objectindex.Cursor{{Offset: batch.End.Offset}, {Offset: batch.End.Offset - 1, Token: batch.End.Token}, {Offset: 1 << 30}, {Offset: 3}} {
			if _, err := ReadProgress(t.Context(), session.Members[0], wrong); !errors.Is(err, ErrCorrupt) {
				t.Errorf("the progress at %v has the error %v, expected ErrCorrupt", wrong, err)
			}
		}
	}
	if next, found, err := ReadNext(t.Context(), session.Members[0], base); found || err != nil {
		t.Errorf("%v follows the last batch: %v", next.End, err)
	}
}

func TestZeroedReplyDoesNotLetASecondBatchCount(t *testing.T) {
	remote := replicatest.New(t, 1)
	session := remote.NewClone().Open()
	MustSucceed(t, session.RunOperation(t.Context(), func(ctx context.Context) error { return session.Refresh(ctx, nil) }))
	winner := newBatch(objectindex.Cursor{}, 1, 2)
	data := slices.Concat([]byte{'\n'}, winner.Encode(), newBatch(objectindex.Cursor{}, 2, 1).Encode())
	MustSucceed(t, os.WriteFile(remote.Servers[0].GetPath(Path), data, 0o666))
	for offset := range data {
		var readCount atomic.Int64
		remote.Servers[0].SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
			reply, err := apply(request)
			if readCount.Add(1) == 1 {
				clear(reply.Data[offset:min(offset+20, len(reply.Data))])
			}
			return reply, err
		})
		if next, found, err := ReadNext(t.Context(), session.Members[0], objectindex.Cursor{}); !found || next.Nonce != winner.Nonce {
			t.Fatalf("after a reply with zeros at offset %d, the batch %v counts, expected %v: %v", offset, next.Nonce, winner.Nonce, err)
		}
	}
}

func FuzzBatch(f *testing.F) {
	frame := newBatch(objectindex.Cursor{Offset: 1, Token: 2}, 1, 2).Encode()
	f.Add(frame[frameHeaderSize : len(frame)-frameTrailerSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		DecodeBatch(body, 0)
		if batch, isValid := DecodeBatch(encodeFrame(body), 0); isValid && !bytes.Equal(batch.Encode(), encodeFrame(body)) {
			t.Errorf("the body %x decodes to a batch with another encoding", body)
		}
	})
}
