package catchup

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	absentPath    = "absent"
	maxAbsentSize = 256 << 20
	slicePrefix   = "slice "
)

// Absent is a server's list of what has no copy left. The file only grows, and each line has its own checksum. It is safe for concurrent use.
type Absent struct {
	mutex sync.Mutex
	// entries are lost values and their commits. addresses are those of accepted moves whose closure is incomplete.
	entries   []loss.Entry
	addresses []slice.Address
	isListed  map[any]bool
}

// ReadAbsent returns the list of m.
func ReadAbsent(ctx context.Context, m *replica.Member) (*Absent, error) {
	extent, err := m.ReadExtent(ctx, m.GetPath(absentPath), 0, maxAbsentSize)
	var addresses []slice.Address
	for line := range bytes.SplitSeq(extent.Data, []byte("\n")) {
		marker, _ := hex.DecodeString(string(bytes.TrimPrefix(line, []byte(slicePrefix))))
		if address, isValid := slice.DecodeMarker(marker); isValid {
			addresses = append(addresses, address)
		}
	}
	a := &Absent{isListed: map[any]bool{}}
	a.add(loss.DecodeEntries(extent.Data), addresses)
	return a, err
}

// Append durably adds entries and addresses to a, which is the list of m.
func (a *Absent) Append(ctx context.Context, m *replica.Member, entries []loss.Entry, addresses []slice.Address) error {
	data := a.add(entries, addresses)
	for retry := m.StartRetry(); len(data) > 0; {
		request := transport.Request{Operation: transport.OperationAppend, Path: m.GetPath(absentPath), Data: data}
		if _, err := m.Client.RunBatch(ctx, 0, request); err == nil {
			break
		} else if err = retry.WaitAfterFailure(ctx, err); err != nil {
			return err
		}
	}
	return nil
}

// add returns the lines of the items that are new.
func (a *Absent) add(entries []loss.Entry, addresses []slice.Address) (data []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, entry := range entries {
		if key := [2]object.Hash{entry.Object, entry.Commit}; !a.isListed[key] {
			a.isListed[key], a.entries, data = true, append(a.entries, entry), append(data, loss.EncodeEntries([]loss.Entry{entry})...)
		}
	}
	for _, address := range addresses {
		if !a.isListed[address] {
			a.isListed[address], a.addresses, data = true, append(a.addresses, address), fmt.Appendf(data, "\n%s%x", slicePrefix, slice.EncodeMarker(address))
		}
	}
	return data
}

// ListEntries returns the lost values and their commits.
func (a *Absent) ListEntries() []loss.Entry {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.entries)
}

// ListAddresses returns the slices of the moves that are no evidence.
func (a *Absent) ListAddresses() []slice.Address {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.addresses)
}

// HasSlice reports whether a move that names address is no evidence.
func (a *Absent) HasSlice(address slice.Address) bool { return a.has(address) }

// HasValue reports whether the loss of the object hash has been accepted.
func (a *Absent) HasValue(hash object.Hash) bool { return a.has([2]object.Hash{hash}) }

func (a *Absent) has(key any) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isListed[key]
}
