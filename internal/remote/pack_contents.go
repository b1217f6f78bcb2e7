package remote

import (
	"bytes"
	"cmp"
	"context"

	"github.com/cuvela/bkv/internal/transport"
)

// ExpectedBytes is what a file must contain at Offset.
type ExpectedBytes struct {
	Path    string
	Offset  int64
	Content []byte
}

// PackContents is what the packs must contain in Epoch.
type PackContents struct {
	Epoch   int64
	Lengths PackLengths
	Samples []ExpectedBytes
}

// AddContents adds other to c, unless it is of another epoch.
func (c *PackContents) AddContents(other PackContents) {
	if other.Epoch != c.Epoch {
		return
	}
	for id, lengths := range other.Lengths {
		c.Lengths[id] = c.Lengths[id].Extend(lengths)
	}
	c.Samples = append(c.Samples, other.Samples...)
}

// maxKeptSampleCount bounds the reads that end a push, which may have a million parts.
const maxKeptSampleCount = 256

// DeleteOldSamples keeps only the newest samples of c, whose appends a restore removes first.
func (c *PackContents) DeleteOldSamples() {
	c.Samples = c.Samples[max(len(c.Samples)-maxKeptSampleCount, 0):]
}

// ListRequests returns the requests of CheckPackContents.
func (c *PackContents) ListRequests() []transport.Request {
	return append(c.Lengths.listSizeRequests(), listReadRequests(c.Samples)...)
}

// CheckPackContents returns a *LossError unless the packs have expected. pipelined may hold replies to its
// ListRequests. It is safe for concurrent use.
func (s *Server) CheckPackContents(ctx context.Context, expected PackContents, pipelined []transport.Reply) error {
	sizeCount := min(len(expected.Lengths.listSizeRequests()), len(pipelined))
	var sampleCheck Task
	defer sampleCheck.Stop()
	sampleCheck.Start(ctx, func(ctx context.Context) error {
		return s.checkExpectedBytes(ctx, expected.Samples, pipelined[sizeCount:])
	})
	return cmp.Or(s.checkCommittedLengths(ctx, expected.Lengths, pipelined[:sizeCount]...), sampleCheck.Wait(ctx))
}

func listReadRequests(ranges []ExpectedBytes) (requests []transport.Request) {
	for _, expected := range ranges {
		requests = append(requests, transport.NewReadRequest(expected.Path, expected.Offset, int64(len(expected.Content))))
	}
	return requests
}

// checkExpectedBytes returns a *LossError unless the files have each of ranges. pipelined may hold replies to
// listReadRequests. It is safe for concurrent use.
func (s *Server) checkExpectedBytes(ctx context.Context, ranges []ExpectedBytes, pipelined []transport.Reply) error {
	for range 2 { // a corrupt reply is not a corrupt file
		replies, err := s.Client.CompleteRequests(ctx, listReadRequests(ranges), pipelined)
		if err != nil {
			return err
		}
		var mismatched []ExpectedBytes
		for index, expected := range ranges {
			if !bytes.Equal(replies[index].Data, expected.Content) {
				mismatched = append(mismatched, expected)
			}
		}
		if len(mismatched) == 0 {
			return nil
		}
		ranges, pipelined = mismatched, nil
	}
	return NewLossError("%s no longer has the bytes that were durable at offset %d", ranges[0].Path, ranges[0].Offset)
}
