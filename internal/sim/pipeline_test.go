package sim

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// serialConnection is a connection to a serial server, which pipelines requests as sftpfile does.
type serialConnection struct{ *connection }

var _ transport.Pipeliner = serialConnection{}

// RunPipeline sends each request separately, so that a fault can fall between any two.
func (c serialConnection) RunPipeline(ctx context.Context, requests []transport.Request) (replies []transport.Reply, err error) {
	var first *request
	for _, next := range slices.Backward(requests) {
		operation, isOnFile := fileOperations[next.Operation]
		if !isOnFile {
			operation = string(next.Operation)
		}
		first = c.prepareRequest(ctx, &request{
			operation: operation, isOnFile: isOnFile, path: next.Path, offset: next.Offset, length: next.Length,
			data: bytes.Clone(next.Data), mustExist: next.MustExist, skipsEntrySync: next.HasDurableEntry, next: first,
		})
	}
	start := time.Now()
	c.sendRequest(first)
	for r := first; r != nil; r = r.next {
		result := c.waitForReply(r)
		if result.err != nil {
			return replies, result.err
		}
		reply := transport.Reply{Data: result.data, Entries: result.entries}
		switch r.operation {
		case operationStat:
			reply = transport.Reply{Info: result.entries[0]}
		case operationAppend:
			reply = transport.Reply{Info: transport.FileInfo{Size: r.initialSize}, Duration: time.Since(start)}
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
