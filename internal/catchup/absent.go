package catchup

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// Listing says why a slice is in the list. It is the first word of the line.
type Listing string

const (
	// Broken is the slice of an accepted move whose closure is incomplete on this server.
	Broken Listing = "slice"
	// Replaced is a slice that every server has lost. Its objects are in a substitute, or are listed too, so a walk ignores it.
	Replaced Listing = "replaced"
)

type listedSlice struct {
	Listing
	slice.Address
}

// Absent is a server's list of what has no copy left. The file only grows, and each line has its own checksum. It is safe for concurrent use.
type Absent struct {
	mutex sync.Mutex
	// entries are the accepted losses of objects.
	entries  []loss.Entry
	slices   []listedSlice
	facts    []Fact
	isListed map[any]bool
}

// lossKey identifies a loss.Entry. Only an upgrade lists lost commits and refs that have moved back.
type lossKey struct {
	object, commit object.Hash
	ref            string
	isGap          bool
}

// ReadAbsent returns the list of m.
func ReadAbsent(ctx context.Context, m *replica.Member) (*Absent, error) {
	lines, err := m.Files.ReadAbsentLines(ctx)
	a := &Absent{isListed: map[any]bool{}}
	a.add(loss.DecodeEntries(lines), "", nil)
	for line := range bytes.SplitSeq(lines, []byte("\n")) {
		listing, encoded, _ := bytes.Cut(line, []byte(" "))
		marker, _ := hex.DecodeString(string(encoded))
		if address, isValid := slice.DecodeMarker(marker); isValid {
			a.add(nil, Listing(listing), []slice.Address{address})
		} else if fact, isValid := decodeFact(string(line)); isValid {
			a.addFacts([]Fact{fact})
		}
	}
	return a, err
}

// Append durably adds entries, and addresses as listing, to a, which is the list of m.
func (a *Absent) Append(ctx context.Context, m *replica.Member, entries []loss.Entry, listing Listing, addresses []slice.Address) error {
	return appendLines(ctx, m, a.add(entries, listing, addresses))
}

// Sync makes the lines of a, which is the list of m, durable (I4). Their writer may have been killed before its fsync.
func (a *Absent) Sync(ctx context.Context, m *replica.Member) error {
	entries, broken, replaced := a.ListEntries(), a.ListAddresses(Broken), a.ListAddresses(Replaced)
	if len(entries)+len(broken)+len(replaced) == 0 {
		return nil
	} else if err := appendLines(ctx, m, []byte("\n")); err != nil {
		return err
	}
	synced, err := ReadAbsent(ctx, m) // A power loss may have preceded that append.
	if err != nil {
		return err
	}
	return appendLines(ctx, m, slices.Concat(synced.addFacts(a.listFacts()), synced.add(entries, Broken, broken), synced.add(nil, Replaced, replaced)))
}

func appendLines(ctx context.Context, m *replica.Member, data []byte) error {
	return AppendLines(ctx, m, replica.AbsentPath, data)
}

// AppendLines durably appends data to the file name in the store directory of m. A retry can repeat any of its lines.
func AppendLines(ctx context.Context, m *replica.Member, name string, data []byte) error {
	for retry := m.StartRetry(); len(data) > 0; {
		request := transport.Request{Operation: transport.OperationAppend, Path: m.Files.GetPath(name), Data: data}
		if _, err := m.Client.RunBatch(ctx, 0, request); err == nil {
			break
		} else if errors.Is(err, transport.ErrSyncFailed) { // The lines stay readable, and no later fsync covers them.
			return m.ReportLoss(commitlog.StaleSyncFailure, "%v", err)
		} else if err = retry.WaitAfterFailure(ctx, err); err != nil {
			return err
		}
	}
	return nil
}

// add returns the lines of the items that are new.
func (a *Absent) add(entries []loss.Entry, listing Listing, addresses []slice.Address) (data []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, entry := range entries {
		if key := (lossKey{entry.Object, entry.Commit, entry.Ref, entry.IsGap()}); !a.isListed[key] {
			a.isListed[key], a.entries, data = true, append(a.entries, entry), append(data, loss.EncodeEntries([]loss.Entry{entry})...)
		}
	}
	for _, address := range addresses {
		if key := (listedSlice{listing, address}); !a.isListed[key] {
			a.isListed[key], a.slices, data = true, append(a.slices, key), fmt.Appendf(data, "\n%s %x", listing, slice.EncodeMarker(address))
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

// ListAddresses returns the slices that are listed as listing.
func (a *Absent) ListAddresses(listing Listing) (addresses []slice.Address) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, listed := range a.slices {
		if listed.Listing == listing {
			addresses = append(addresses, listed.Address)
		}
	}
	return addresses
}

// HasSlice reports whether address is listed, so that a move which names it is no evidence.
func (a *Absent) HasSlice(address slice.Address) bool {
	return a.has(listedSlice{Broken, address}) || a.has(listedSlice{Replaced, address})
}

// IsReplaced reports whether link names a slice that is listed as Replaced.
func (a *Absent) IsReplaced(link slice.Link) bool { return a.has(listedSlice{Replaced, link.Address}) }

// HasValue reports whether the loss of the object hash has been accepted.
func (a *Absent) HasValue(hash object.Hash) bool {
	return a.has(lossKey{object: hash}) || a.has(lossKey{object: hash, isGap: true})
}

func (a *Absent) has(key any) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isListed[key]
}
