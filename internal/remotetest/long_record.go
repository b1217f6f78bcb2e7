package remotetest

import (
	"encoding/binary"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// AppendEmptyEntries appends entryCount commit entries of 175 bytes, without any effect, to the record of the server at index.
func (r *Remote) AppendEmptyEntries(index, entryCount int) {
	r.EditFiles(index, remote.LengthsPath, func(data []byte) []byte {
		for entryIndex := range entryCount {
			entry := lengthlog.Entry{Kind: lengthlog.KindCommit, Epoch: 1, Author: "another lab, during a long outage"}
			binary.BigEndian.PutUint64(entry.Nonce[:], uint64(entryIndex+1))
			data = append(data, MustReturn(entry.Encode())...)
		}
		return data
	})
}
