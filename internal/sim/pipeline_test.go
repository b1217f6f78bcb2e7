package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/transport"
)

// serialConnection is a connection to a serial server, which pipelines requests as sftpfile does.
type serialConnection struct{ *connection }

var _ transport.Pipeliner = serialConnection{}

// RunPipeline sends each request separately, so that a fault can fall between any two.
func (c serialConnection) RunPipeline(ctx context.Context, requests []transport.Request) (replies []transport.Reply, err error) {
	var first *request
	for _, next := range slices.Backward(requests) {
		// Only an append must be durable. A lock has a fault of its own.
		isUnsyncedCreation := (next.Operation == transport.OperationMkdir || next.Operation == transport.OperationCreateFile) &&
			strings.HasPrefix(next.Path, storePrefix) && !isLockPath(next.Path)
		operation, isOnFile := fileOperations[next.Operation]
		if !isOnFile {
			operation = string(next.Operation)
		}
		first = c.prepareRequest(ctx, &request{
			operation: operation, isOnFile: isOnFile, path: next.Path, offset: next.Offset, length: next.Length,
			data: bytes.Clone(next.Data), mustExist: next.MustExist, skipsEntrySync: next.HasDurableEntry, durableDirectory: next.DurableDirectory, next: first,
			createsParent: next.CreatesParent, isUnsynced: next.IsUnsynced || isUnsyncedCreation, syncsEachPiece: next.SyncsEachHandle, isBulk: next.IsBulk,
		})
	}
	c.sendRequest(first)
	for r := first; r != nil; r = r.next {
		result := c.waitForReply(r)
		if absent, err := requests[len(replies)].AllowAbsence(transport.Reply{}, result.err); result.err != nil && err == nil {
			replies = append(replies, absent)
			continue
		} else if err != nil {
			return replies, result.err
		}
		reply := transport.Reply{Data: result.data, Entries: result.entries}
		switch r.operation {
		case operationStat:
			reply = transport.Reply{Info: result.entries[0]}
		case operationAppend:
			reply = transport.Reply{Info: transport.FileInfo{Size: r.initialSize}}
			isAppend := func(next transport.Request) bool { return next.Operation == transport.OperationAppend }
			if r == first && r.skipsEntrySync && r.initialSize == 0 && slices.ContainsFunc(requests[1:], isAppend) {
				return []transport.Reply{reply}, errors.New("the requests ran before the directory entry of the first append was durable")
			}
		}
		replies = append(replies, reply)
	}
	return replies, nil
}

// fileOperations maps the operations on an empty file to those on a directory, whose faults and checks they share.
var fileOperations = map[transport.Operation]string{
	transport.OperationCreateFile: operationMkdir, transport.OperationDeleteFile: operationDelete,
}

// continuePipeline lets the request behind r, if there is one, follow r in its session.
func (w *world) continuePipeline(r *request) {
	if r.next != nil {
		r.next.session = r.session
		w.countEvent("protocol: request pipelined")
		w.acceptRequest(r.next)
	}
}
