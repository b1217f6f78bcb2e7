package sftpfile

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/remotepath"
)

// pipeline is a batch of several operations.
type pipeline struct {
	requests   batch
	operations []pipelinedOperation
	windowSize int
	// retainedPath, unless empty, is a file that an append has opened in retainedSlot, for the reads that follow it.
	retainedPath string
	// The fsync at syncIndex is sent delayedCount requests later.
	syncIndex, delayedCount int
}

// chooseAppendSlot returns retainedSlot if one of following reads the file of write, and no other file is retained. Such a read returns
// what one by path would have, had the batch ended before any replace or rename of that path. No handle outlives its batch.
// Other servers than OpenSSH may treat a file that is open for writing as an upload, which cannot be read.
func (p *pipeline) chooseAppendSlot(s *session, write transport.Request, following []transport.Request) (handleSlot int) {
	isRead := func(next transport.Request) bool {
		return next.Operation == transport.OperationRead && next.Path == write.Path
	}
	changesPath := func(next transport.Request) bool { return next.Operation == transport.OperationDeleteFile }
	if p.retainedPath != "" || !s.hasPredictableHandles || !slices.ContainsFunc(following, isRead) || slices.ContainsFunc(following, changesPath) {
		return 1
	}
	p.retainedPath = write.Path
	return retainedSlot
}

// pipelinedOperation needs the replies to a range of the requests of a pipeline. The reads of one file have the same range.
type pipelinedOperation struct {
	startIndex, endIndex int
	decodeReplies        func(replies []reply) (transport.Reply, error)
}

// RunPipeline implements transport.Pipeliner. Only the last segment of a bulk append shares its round trip with the
// other requests.
func (t *Transport) RunPipeline(ctx context.Context, requests []transport.Request) (replies []transport.Reply, err error) {
	first, others := requests[0], requests[1:]
	for index, next := range requests {
		if index > 0 && next.IsBulk {
			return nil, failure.Errorf(transport.ErrRejected, "request %d of a pipeline is a bulk append; only the first may be", index)
		}
		if err := errors.Join(remotepath.Validate(next.Path), remotepath.ValidateRange(next.Offset, next.Length)); err != nil {
			return nil, err
		}
	}
	run := t.runOperation
	if slices.ContainsFunc(requests, func(next transport.Request) bool { return next.Operation.IsWrite() }) {
		run = t.runWrite
	}
	var laterErr error // run would describe it as a failure of the first request
	err = run(ctx, string(first.Operation), first.Path, func(s *session) (err error) {
		if index := slices.IndexFunc(requests, func(next transport.Request) bool { return len(next.Data) > 0 }); index >= 0 {
			if err := t.checkAppends(ctx, s, requests[index].Path); err != nil {
				return err
			}
		}
		if first.Operation == transport.OperationAppend && !first.IsUnsynced {
			replies, err = t.runAppend(ctx, s, first, others)
		} else if first.SkipsReply && first.IsUnsynced && len(others) == 0 && s.isBorrowed && s.hasPredictableHandles {
			var unanswered batch
			t.addAppend(&unanswered, s, first, 1)
			if err = s.sendPackets(ctx, unanswered); err == nil {
				replies = []transport.Reply{{}}
			}
		} else {
			replies, err = t.finishPipeline(ctx, s, pipeline{}, requests)
		}
		if len(replies) > 0 {
			err, laterErr = nil, err
		}
		return err
	})
	return replies, cmp.Or(err, laterErr)
}

// errDeletedDuringAppend replaces fs.ErrNotExist, which would mean that the append could not begin.
var errDeletedDuringAppend = errors.New("the file was deleted during the append")

var errLateEntrySync = errors.New("the requests ran before the directory entry of the preceding append was durable")

// addAppendOpen opens serverPath with the options of write, and returns the index of that request.
func (b *batch) addAppendOpen(handleSlot int, serverPath string, write transport.Request) int {
	if write.CreatesParent {
		b.addPathRequest(typeMkdir, path.Dir(serverPath)) // The open shows whether a failure matters.
	}
	flags := uint32(appendFlags)
	if write.MustExist {
		flags &^= openCreate
	}
	if handleSlot == retainedSlot {
		flags |= openRead
	}
	return b.addOpen(handleSlot, serverPath, flags)
}

// addAppendEnd follows the writes of an append. assignSlots closes a retained handle.
func (b *batch) addAppendEnd(handleSlot int, isSynced bool) {
	if isSynced {
		b.addSync(handleSlot)
	}
	if handleSlot != retainedSlot {
		b.addClose(handleSlot)
	}
}

// getAppendError returns the first error from the open at openIndex on. If the directory is missing, the failure of the mkdir before
// the open is the cause, as on a full disk.
func getAppendError(requests batch, replies []reply, openIndex int) error {
	err := getFirstError(requests[openIndex:], replies[openIndex:])
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(getFirstError(requests, replies[:openIndex]), err)
	}
	return err
}

// runAppend is RunPipeline for an append and the requests that follow it.
func (t *Transport) runAppend(ctx context.Context, s *session, write transport.Request, following []transport.Request,
) (replies []transport.Reply, err error) {
	if write.DurableDirectory != "" {
		t.entries.addEntry(write.DurableDirectory, true)
	}
	isCached, _ := t.entries.getEntry(write.Path)
	hasDurableEntry := isCached || write.HasDurableEntry
	sendSegment := func(next segment) (err error) {
		var requests batch
		var pipelined []transport.Request
		if next.isLast {
			pipelined = following
		}
		p := pipeline{windowSize: write.WindowSize}
		handleSlot := p.chooseAppendSlot(s, write, pipelined)
		write.CreatesParent = write.CreatesParent && next.offset == 0
		openIndex := requests.addAppendOpen(handleSlot, t.getServerPath(write.Path), write)
		mayRecreate := hasDurableEntry && !write.MustExist
		if mayRecreate {
			requests.addRequest(request{packetType: typeFstat, handleSlot: handleSlot})
		}
		if write.IsBulk {
			requests.addPieces(handleSlot, next, s.packetDataSize)
		} else {
			requests.addWrites(handleSlot, 0, next.data, s.packetDataSize)
		}
		if write.WindowSize > 0 && s.hasPredictableHandles && !write.SyncsEachHandle {
			requests = requests.insertReopens(t.getServerPath(write.Path), write.WindowSize)
		}
		requests.addAppendEnd(handleSlot, next.isLast || write.SyncsEachHandle)
		entrySyncIndex, syncsEntry := len(requests), next.isLast && !hasDurableEntry
		if syncsEntry {
			t.addEntrySyncs(&requests, write.Path)
		}
		decodeReplies := func(replies []reply) (transport.Reply, error) {
			if hasDurableEntry = hasDurableEntry || syncsEntry; mayRecreate {
				// An empty file may have been deleted, and created again by this append. getAppendError checks the reply.
				info, _ := replies[openIndex+1].decodeAttributes()
				hasDurableEntry = info.Size > 0
			}
			appendErr := getAppendError(requests, replies[:entrySyncIndex], openIndex)
			if replies[openIndex].packetType == typeHandle && errors.Is(appendErr, fs.ErrNotExist) {
				appendErr = errDeletedDuringAppend
			}
			return transport.Reply{}, cmp.Or(appendErr, getDirectorySyncError(requests[entrySyncIndex:], replies[entrySyncIndex:]))
		}
		p.requests, p.operations = requests, []pipelinedOperation{{0, len(requests), decodeReplies}}
		replies, err = t.finishPipeline(ctx, s, p, pipelined)
		return err
	}
	if write.IsBulk {
		err = s.sendSegments(write.Data, float64(write.BytesPerSecond), sendSegment)
	} else {
		err = sendSegment(segment{data: write.Data, isLast: true})
	}
	if len(replies) > 0 && hasDurableEntry {
		if !write.HasDurableEntry {
			t.entries.addEntry(write.Path, false)
		}
		return replies, err
	}
	t.entries.removeEntry(write.Path)
	if len(replies) == 0 {
		return nil, err
	}
	if err := t.writeDurably(ctx, s, nil, write.Path); err != nil {
		return nil, err
	}
	// The following requests have run before the append was durable, so they are repeated, unless one is an append.
	if slices.ContainsFunc(following, func(next transport.Request) bool { return next.Operation == transport.OperationAppend }) {
		return replies[:1], errLateEntrySync
	}
	repeated, err := t.finishPipeline(ctx, s, pipeline{}, following)
	return append(replies[:1], repeated...), err
}

// finishPipeline runs p followed by requests, none of which is a bulk append. It returns the replies that precede the
// first failure, and that failure.
func (t *Transport) finishPipeline(ctx context.Context, s *session, p pipeline, requests []transport.Request,
) (results []transport.Reply, err error) {
	for len(requests) > 0 {
		readCount := slices.IndexFunc(requests, func(next transport.Request) bool { return !next.Operation.IsFileRead() })
		if readCount < 0 {
			readCount = len(requests)
		} else if readCount == 0 {
			t.addOperation(&p, s, requests[0], requests[1:])
		}
		t.addReads(ctx, &p, s, requests[:readCount], readCount == len(requests))
		requests = requests[max(readCount, 1):]
	}
	if len(p.requests) == 0 {
		return nil, nil
	}
	p.requests.assignSlots()
	replies, batchErr := p.runRequests(ctx, s)
	for _, operation := range p.operations {
		if startIndex := min(operation.startIndex, len(replies)); len(replies) < operation.endIndex {
			return results, getBatchError(p.requests[startIndex:], replies[startIndex:], batchErr)
		}
		result, err := operation.decodeReplies(replies[operation.startIndex:operation.endIndex])
		if err != nil {
			return results, err
		}
		results = append(results, result)
	}
	return results, nil
}

// runRequests is session.runBatch for p.requests, in whose order it returns the replies.
func (p *pipeline) runRequests(ctx context.Context, s *session) ([]reply, error) {
	start, end := p.syncIndex, p.syncIndex+p.delayedCount+1
	replies, err := s.runBatchWithWindow(ctx, slices.Concat(p.requests[:start], p.requests[start+1:end], p.requests[start:start+1], p.requests[end:]), p.windowSize)
	if len(replies) < end {
		return replies[:min(len(replies), start)], err
	}
	return slices.Concat(replies[:start], replies[end-1:end], replies[start:end-1], replies[end:]), err
}

// delaySync moves the fsync of the retained file behind the writes of the append that begins at startIndex, if it directly precedes that.
func (p *pipeline) delaySync(startIndex int) {
	isSync := func(r request) bool { return r.extension == fsyncExtension }
	if startIndex > 0 && isSync(p.requests[startIndex-1]) && p.requests[startIndex-1].handleSlot == retainedSlot {
		p.syncIndex, p.delayedCount = startIndex-1, max(0, slices.IndexFunc(p.requests[startIndex:], isSync))
	}
}

var errLongListing = errors.New("the directory has too many entries for a pipelined listing")

// addAppend adds an append of one segment to requests, and returns the decoder of its replies.
func (t *Transport) addAppend(requests *batch, s *session, write transport.Request, handleSlot int) func([]reply) (transport.Reply, error) {
	var own batch
	openIndex := own.addAppendOpen(handleSlot, t.getServerPath(write.Path), write)
	own.addWrites(handleSlot, 0, write.Data, s.packetDataSize)
	own.addAppendEnd(handleSlot, !write.IsUnsynced)
	entrySyncIndex := len(own)
	if !write.IsUnsynced && (!write.MustExist || !write.HasDurableEntry) {
		t.addEntrySyncs(&own, write.Path)
	}
	*requests = append(*requests, own...)
	return func(replies []reply) (transport.Reply, error) {
		return transport.Reply{}, cmp.Or(getAppendError(own, replies[:entrySyncIndex], openIndex),
			getDirectorySyncError(own[entrySyncIndex:], replies[entrySyncIndex:]))
	}
}

// addOperation adds any operation but a bulk append, a read or a stat to p.
func (t *Transport) addOperation(p *pipeline, s *session, next transport.Request, following []transport.Request) {
	serverPath, startIndex := t.getServerPath(next.Path), len(p.requests)
	var decodeReplies func([]reply) (transport.Reply, error)
	switch next.Operation {
	case transport.OperationAppend:
		decodeReplies = t.addAppend(&p.requests, s, next, p.chooseAppendSlot(s, next, following))
		if next.MayPrecedeSync {
			p.delaySync(startIndex)
		}
	case transport.OperationList:
		p.requests.addListing(serverPath, pipelinedReaddirCount)
		decodeReplies = func(replies []reply) (transport.Reply, error) {
			entries, isComplete, err := decodeListing(replies)
			if err == nil && !isComplete {
				err = errLongListing
			}
			return transport.Reply{Entries: omitTemporaryFiles(entries)}, err
		}
	case transport.OperationCreateFile:
		p.requests.addAppendOpen(1, serverPath, next)
		p.requests.addClose(1)
		decodeReplies = func(replies []reply) (transport.Reply, error) {
			replies = replies[len(replies)-2:]
			return transport.Reply{}, cmp.Or(replies[0].getError(typeHandle), replies[1].getError(typeStatus))
		}
	case transport.OperationDeleteFile:
		p.requests.addPathRequest(typeRemove, serverPath)
		decodeReplies = func(replies []reply) (transport.Reply, error) {
			return transport.Reply{}, replies[0].getError(typeStatus)
		}
	case transport.OperationMkdir, transport.OperationDeleteDirectory:
		packetType := byte(typeMkdir)
		if next.Operation == transport.OperationDeleteDirectory {
			packetType = typeRmdir
		}
		p.requests.addPathRequest(packetType, serverPath)
		p.requests.addPathRequest(typeStat, serverPath)
		decodeReplies = func(replies []reply) (transport.Reply, error) {
			err := replies[0].getError(typeStatus)
			if errors.Is(err, errGenericFailure) && replies[1].getError(typeAttributes) == nil {
				err = fs.ErrExist
			}
			return transport.Reply{}, err
		}
	}
	p.operations = append(p.operations, pipelinedOperation{startIndex, len(p.requests), func(replies []reply) (transport.Reply, error) {
		return next.AllowAbsence(decodeReplies(replies))
	}})
}
