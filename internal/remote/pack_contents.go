package remote

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/transport"
)

// ExpectedBytes is what a file must contain at Offset.
type ExpectedBytes struct {
	Path    string
	Offset  int64
	Content []byte
}

func (e ExpectedBytes) getEnd() int64 { return e.Offset + int64(len(e.Content)) }

// PackContents is what the packs must contain in Epoch.
type PackContents struct {
	Epoch   int64
	Lengths PackLengths
	Samples []ExpectedBytes
}

// maxKeptSampleCount bounds the reads that end a push, which may have a million parts.
const maxKeptSampleCount = 256

// AddEarlierContents adds earlier to c, unless it is of another epoch. It adds only the newest samples, whose appends a
// restore removes first, and the last one of each file.
func (c *PackContents) AddEarlierContents(earlier PackContents) {
	if earlier.Epoch != c.Epoch {
		return
	}
	c.Samples = slices.Concat(earlier.Samples[max(len(earlier.Samples)-maxKeptSampleCount, 0):], c.Samples)
	c.AddFileEnds(earlier)
}

// AddFileEnds adds the lengths of other to c, and the last sample of each file unless c has one that ends no earlier.
// If c is of another epoch, its contents are discarded first.
func (c *PackContents) AddFileEnds(other PackContents) {
	if c.Epoch != other.Epoch {
		*c = PackContents{Epoch: other.Epoch, Lengths: PackLengths{}}
	}
	for id, lengths := range other.Lengths {
		c.Lengths[id] = c.Lengths[id].Extend(lengths)
	}
	sampledEnds, otherEnds := c.getSampledEnds(), other.getSampledEnds()
	for _, sample := range other.Samples {
		if end := sample.getEnd(); end == otherEnds[sample.Path] && end > sampledEnds[sample.Path] {
			c.Samples, sampledEnds[sample.Path] = append(c.Samples, sample), end
		}
	}
}

// getSampledEnds returns the end offset of the last sample of each path.
func (c *PackContents) getSampledEnds() map[string]int64 {
	ends := map[string]int64{}
	for _, sample := range c.Samples {
		ends[sample.Path] = max(ends[sample.Path], sample.getEnd())
	}
	return ends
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
