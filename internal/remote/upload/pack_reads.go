package upload

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

// listRequests returns the requests of StartPackReads.
func (c PackContents) listRequests() []transport.Request {
	return append(c.getAllLengths().ListSizeRequests(), listReadRequests(c.listAllSamples())...)
}

// getAllLengths returns c.Lengths, extended by what c.Uploads need.
func (c PackContents) getAllLengths() remote.PackLengths {
	lengths := remote.PackLengths{}
	lengths.AddLengths(c.Lengths)
	for _, upload := range c.Uploads {
		lengths.AddUpload(upload)
	}
	return lengths
}

// listAllSamples returns c.samples and the samples of c.Uploads.
func (c PackContents) listAllSamples() []remote.Sample {
	samples := slices.Clone(c.samples)
	for _, upload := range c.Uploads {
		samples = append(samples, upload.ListSamples(c.isForReuse)...)
	}
	return samples
}

func listReadRequests(samples []remote.Sample) (requests []transport.Request) {
	for _, sample := range samples {
		requests = append(requests, transport.NewReadRequest(sample.Path, sample.Offset, sample.Length))
	}
	return requests
}

// PackReads runs the requests of ConfirmPacks in the background, so that they share a round trip with other requests.
// The zero value has not been started.
type PackReads struct {
	task remote.Task
	// lengths and samples are what task reads, and sizes and mismatched are its results.
	lengths    remote.PackLengths
	samples    []remote.Sample
	sizes      remote.PackLengths
	mismatched mismatchSet
}

// StartPackReads starts reads for expected. pipelined may hold replies to expected.listRequests. The caller must call
// Stop.
func StartPackReads(
	ctx context.Context, server *remote.Server, reads *PackReads, expected PackContents, pipelined ...transport.Reply,
) {
	lengths, samples := expected.getAllLengths(), expected.listAllSamples()
	sizeCount := min(len(lengths.ListSizeRequests()), len(pipelined))
	reads.lengths, reads.samples = lengths, samples
	reads.task.Start(ctx, func(ctx context.Context) (err error) {
		var sampleReads remote.Task
		defer sampleReads.Stop()
		sampleReads.Start(ctx, func(ctx context.Context) (err error) {
			reads.mismatched, err = findMismatches(ctx, server, samples, pipelined[sizeCount:])
			return err
		})
		if reads.sizes, err = server.ReadPackSizes(ctx, lengths, pipelined[:sizeCount]...); err != nil {
			return err
		}
		return sampleReads.Wait(ctx)
	})
}

// Stop ends the requests of r.
func (r *PackReads) Stop() { r.task.Stop() }

// mismatchSet holds the samples that the files lack.
type mismatchSet map[remote.Sample]bool

// checkSamples returns a *remote.LossError if m contains one of samples.
func (m mismatchSet) checkSamples(samples []remote.Sample) error {
	for _, sample := range samples {
		if m[sample] {
			return remote.NewLossError("%s no longer has the bytes that were durable at offset %d", sample.Path, sample.Offset)
		}
	}
	return nil
}

// sampleBatchSize bounds the replies that findMismatches holds in memory.
const sampleBatchSize = 512

// findMismatches returns the set of samples that the files lack. pipelined may hold replies to listReadRequests. It is
// safe for concurrent use.
func findMismatches(
	ctx context.Context, server *remote.Server, samples []remote.Sample, pipelined []transport.Reply,
) (mismatchSet, error) {
	mismatched := mismatchSet{}
	for range 2 { // a corrupt reply is not a corrupt file
		var remaining []remote.Sample
		for batch := range slices.Chunk(samples, max(sampleBatchSize, len(pipelined))) {
			replies, err := server.Client.CompleteRequests(ctx, listReadRequests(batch), pipelined)
			if err != nil {
				return nil, err
			}
			pipelined = nil
			for index, sample := range batch {
				if lengthlog.ComputeDigest(replies[index].Data) == sample.Digest {
					continue
				}
				isIntact, err := hasIntactContent(ctx, server, sample)
				if err != nil {
					return nil, err
				}
				if !isIntact {
					remaining = append(remaining, sample)
				}
			}
		}
		samples = remaining
	}
	for _, sample := range samples {
		mismatched[sample] = true
	}
	return mismatched, nil
}
