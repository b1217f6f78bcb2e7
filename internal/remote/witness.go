package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// Corruption of the last entries of the length record looks like an unfinished append, and no later entry
// contradicts it. In a pair the other server still has those pushes. A single server instead keeps a
// durable position in a second file, so that a client that has not seen the entries notices their loss.
const (
	witnessPath    = BucketsDirectory + "/witness"
	maxWitnessSize = 1 << 10
)

// StartWitness stores the durable position on a server that has no mirror and an older witness, concurrently with the
// caller's requests. An old or missing witness only detects less (I7), so a failure is ignored.
func (s *Server) StartWitness(ctx context.Context) (wait func()) {
	if s.view.format.Count != 1 || s.view.witness.Compare(s.view.getDurableSummary().Position) >= 0 {
		return func() {}
	}
	body := s.view.getDurableSummary().Append(nil)
	checksum, done := getWitnessChecksum(s.view.format.Server, body), make(chan struct{})
	go func() {
		defer close(done)
		_ = s.Client.Replace(ctx, witnessPath, append(checksum[:], body...))
	}()
	return func() { <-done }
}

func getWitnessChecksum(server lengthlog.ID, body []byte) lengthlog.ID {
	return lengthlog.ComputeDigest(append(server[:], body...))
}

// readWitness returns the content of the witness file, if the server may have one. It must be read before
// the length record that it is compared with.
func (s *Server) readWitness(ctx context.Context) ([]byte, error) {
	if s.State.Format.Count > 1 {
		return nil, nil
	}
	data, err := s.Client.ReadReplaceable(ctx, witnessPath, 0, maxWitnessSize)
	return data, IgnoreAbsence(err)
}

// decodeWitness returns the zero position for content that is corrupt, or of another server.
func decodeWitness(data []byte, server lengthlog.ID) lengthlog.Position {
	var checksum lengthlog.ID
	decoder := codec.NewDecoder(data)
	decoder.ReadInto(checksum[:])
	summary := lengthlog.ReadSummary(decoder)
	if decoder.Finish("witness") != nil || checksum != getWitnessChecksum(server, data[len(checksum):]) {
		return lengthlog.Position{}
	}
	return summary.Position
}
