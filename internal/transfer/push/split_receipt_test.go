package push_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// readOneServer reads the record of main in a new clone that has only the URL at index.
func (f *fixture) readOneServer(index int) (record replica.Record, _ error) {
	clone := f.NewClone()
	clone.Config.URLs, clone.Config.AllowPartial = f.URLs[index:index+1], true
	session := clone.Open()
	defer session.Close()
	err := session.RunOperation(f.t.Context(), func(ctx context.Context) error {
		return session.Refresh(ctx, func(ctx context.Context, m *replica.Member) (err error) {
			record, err = m.ReadRecord(ctx, commitlog.GetRefID(mainRef))
			return err
		})
	})
	return record, err
}

func TestCompletedPushWithASplitReceiptIsNoLossForAReaderOfOneURL(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("server", index), func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				// With the feature, the mark before the witness would refute the loss.
				f.updateSnapshot(func(next *commitlog.Snapshot) { next.RequiredFeatures = nil })
				writer := f.newLab()
				writer.save("first")
				head, hasSplit := writer.commit("second"), false
				f.failOnce(index, func(request transport.Request) bool {
					isRecordAppend := request.Operation == transport.OperationAppend && strings.Contains(request.Path, "/heads/")
					return isRecordAppend && !request.IsUnsynced && !isEntry(request) && len(request.Data) > commitlog.AnchorSize
				}, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					request.Data, hasSplit = slices.Concat(request.Data[:16], bytes.Repeat([]byte{'x'}, 2*commitlog.WindowSize), request.Data[16:]), true
					return apply(request)
				})
				writer.pushWithout(1-index, backend.Partial, head)
				expectEqual(t, "whether a receipt was split", hasSplit, true)
				writer.expectPush(backend.Saved, head)
				record, err := f.readOneServer(index)
				if err != nil {
					t.Fatalf("the read of server %d alone has failed: %v", index, err)
				}
				expectEqual(t, "the head", record.GetMove().Head, head.Commit)
			})
		})
	}
}
