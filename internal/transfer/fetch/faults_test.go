package fetch_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/transfer/fetch"
	"github.com/cuvela/bkv/internal/transfer/indexer"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// readers are the two ways to get every object of a head.
var readers = map[string]func(*fleet, object.Hash) (*clone, error){
	"full": func(f *fleet, head object.Hash) (*clone, error) {
		c := f.newClone(false)
		if _, err := c.fetch(allRefs); err != nil {
			if c.Config.Local.Graph.Contains(head) {
				f.t.Errorf("the graph has %s after the fetch has failed: %v", head, err)
			}
			return c, err
		}
		MustSucceed(f.t, readClosure(f.t.Context(), c.Store, head))
		return c, nil
	},
	"lazy": func(f *fleet, head object.Hash) (*clone, error) {
		c := f.newClone(true)
		_, err := c.fetch(allRefs)
		if err == nil {
			err = c.downloadClosure(head)
		}
		return c, err
	},
}

// listSectionOffsets returns an offset in each section of the slice at address.
func (f *fleet) listSectionOffsets(address slice.Address) map[string]int64 {
	header, start := mustReturn(f.session.Members[0].Files.GetPacks().ReadHeader(f.t.Context(), address)), address.GetRecordsOffset()
	return map[string]int64{
		"marker": 10, "header": start - 3, "commit": start + header.CommitLength/2, "node": start + header.CommitLength + header.NodeLength/2,
		"record tag": start + header.CommitLength + header.NodeLength, "blob": start + header.GetRecordsLength() - 10,
		"table": start + header.GetRecordsLength() + 5, "trailer": address.Length - 1,
	}
}

func TestCorruptionOfEachSection(t *testing.T) {
	t.Parallel()
	for _, isIndexed := range []bool{false, true} {
		for _, valueSize := range []int{100, 20_000} {
			t.Run(fmt.Sprint(isIndexed, valueSize), func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, 2)
				f.pushValues(mainName, 3, valueSize)
				address := f.links[f.pushValues(mainName, 3, valueSize)].Address
				head := f.pushValues(mainName, 3, valueSize)
				if isIndexed {
					f.updateIndexes(indexer.Options{})
				}
				for section, offset := range f.listSectionOffsets(address) {
					for _, servers := range [][]int{{0}, {1}, {0, 1}} {
						flipBytes := func() {
							for _, index := range servers {
								flipByte(t, f.getPackPath(index, address, packstore.DataSuffix), address.Offset+offset)
							}
						}
						flipBytes()
						isRedundant := section == "marker" || section == "trailer" || section == "table" || section == "header"
						for name, read := range readers {
							c, err := read(f, head)
							if expectsSuccess := len(servers) == 1 || isRedundant; (err == nil) != expectsSuccess || (err != nil && !failure.IsUnavailable(err)) {
								t.Errorf("%s read with a corrupt %s on %v: %v; expected success: %v", name, section, servers, err, expectsSuccess)
							}
							for _, warning := range c.warnings {
								if !slices.ContainsFunc(servers, func(index int) bool { return strings.HasPrefix(warning, f.URLs[index]+":") }) {
									t.Errorf("%s read with a corrupt %s on %v blames another server: %s", name, section, servers, warning)
								}
							}
						}
						flipBytes()
					}
				}
			})
		}
	}
}

func TestEachServerSuppliesWhatTheOtherHasLostOfOneSlice(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	head := f.pushValues(mainName, 20, 2000)
	address := f.links[head].Address
	offsets := f.listSectionOffsets(address)
	flipByte(t, f.getPackPath(0, address, packstore.DataSuffix), offsets["record tag"])
	flipByte(t, f.getPackPath(0, address, packstore.DataSuffix), offsets["commit"])
	MustSucceed(t, os.Truncate(f.getPackPath(1, address, packstore.DataSuffix), address.Length/2))
	for name, read := range readers {
		if c, err := read(f, head); err != nil || !slices.ContainsFunc(c.warnings, func(warning string) bool { return strings.Contains(warning, "bkv repair") }) {
			t.Errorf("%s read: %v, with the warnings %q", name, err, c.warnings)
		}
	}
}

func TestSlicesAreFoundInSideFilesAndRangeFiles(t *testing.T) {
	t.Parallel()
	for _, hasList := range []bool{false, true} {
		f := newFleet(t, 1)
		var addresses []slice.Address
		for range 40 {
			addresses = append(addresses, f.links[f.pushValues(mainName, 3, 1000)].Address)
		}
		dataPath, packs := f.getPackPath(0, addresses[0], packstore.DataSuffix), f.session.Members[0].Files.GetPacks()
		data, rangeFile := mustReturn(os.ReadFile(dataPath)), packstore.NewRangeFile(addresses[10:38])
		MustSucceed(t, os.WriteFile(filepath.Join(f.Servers[0].Root, packs.GetRangePath(rangeFile)), data[rangeFile.From:rangeFile.To], 0o666))
		if hasList {
			MustSucceed(t, os.WriteFile(f.getPackPath(0, addresses[0], packstore.RangesSuffix), []byte("\n"+rangeFile.GetName()), 0o666))
		}
		for _, address := range addresses[38:] {
			MustSucceed(t, packs.WriteSideFile(t.Context(), address, data[address.Offset:address.GetEnd()]))
		}
		// Another writer's bytes have displaced those slices.
		MustSucceed(t, os.WriteFile(dataPath, append(data[:rangeFile.From], GenerateBytes(1, len(data))...), 0o666))
		for range 2 {
			for name, read := range readers {
				if c, err := read(f, f.heads[mainName]); err != nil || len(c.warnings) > 0 {
					t.Errorf("%s read: %v, with the warnings %q", name, err, c.warnings)
				}
			}
			f.updateIndexes(indexer.Options{})
		}
	}
}

func TestCorruptRefsAreNamedAndTheOthersStored(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	for index := range 5 {
		f.pushValues(fmt.Sprint("heads/lab", index), 2, 100)
	}
	for index := range f.Servers {
		MustSucceed(t, os.Remove(f.getPackPath(index, f.lastSlices["heads/lab3"], packstore.DataSuffix)))
	}
	for _, isLazy := range []bool{false, true} {
		c := f.newClone(isLazy)
		_, err := c.fetch(allRefs)
		corrupt, isCorrupt := errors.AsType[*backend.CorruptRefsError](err)
		if !isCorrupt || !slices.Equal(corrupt.Corrupt, []string{"heads/lab3"}) || len(corrupt.Intact) != 4 || !errors.Is(err, failure.ErrCorrupt) {
			t.Fatalf("the fetch has returned %v, expected a CorruptRefsError for one of five refs", err)
		}
		c.mustFetch(corrupt.SelectIntact(allRefs)...)
	}
}

func TestServerWithAnIncompleteHeadIsNotUsed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	saved := f.pushValues(mainName, 2, 100)
	f.servers = []int{0}
	address := f.links[f.pushValues(mainName, 2, 100)].Address
	MustSucceed(t, os.Truncate(f.getPackPath(0, address, packstore.DataSuffix), address.Offset))
	f.heads[mainName] = saved
	for _, isLazy := range []bool{false, true} {
		c := f.newClone(isLazy)
		c.mustFetch("*")
		ExpectError(t, c.readErr, failure.ErrPartial, f.URLs[0])
	}
}

// failAfterReads makes the reads of packs fail once the servers at indexes have answered count of them.
func (f *fleet) failAfterReads(count int64, indexes ...int) {
	var readCount atomic.Int64
	for _, index := range indexes {
		f.Servers[index].SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
			if strings.Contains(request.Path, packstore.PackDirectory) && readCount.Add(1) > count {
				f.Servers[index].IsDown.Store(true)
				return transport.Reply{}, transport.ErrNoConnection
			}
			return apply(request)
		})
	}
}

func (f *fleet) restartServers() {
	for _, server := range f.Servers {
		server.SetHook(nil)
		server.IsDown.Store(false)
	}
}

func TestServerThatDiesDuringAReadIsReplacedByTheOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		f.partSize = 20_000
		for range 4 {
			f.pushValues(mainName, 5, 10_000)
		}
		for count := range int64(12) {
			for name, read := range readers {
				f.restartServers()
				f.failAfterReads(count, int(count%2))
				if _, err := read(f, f.heads[mainName]); err != nil {
					t.Errorf("%s read with a failure after %d requests: %v", name, count, err)
				}
				f.restartServers()
				f.failAfterReads(count, 0, 1)
				if _, err := read(f, f.heads[mainName]); !errors.Is(err, failure.ErrUnreachable) || errors.Is(err, object.ErrMissing) {
					t.Errorf("%s read with both servers down after %d requests: %v", name, count, err)
				}
			}
		}
	})
}

func TestOutageDuringAListingShowsNoMergedRecoveredBranch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		head := f.commit(newValues("recovered", 1, 100), f.pushValues(mainName, 1, 100))
		f.push(backend.GetRecoveredName(backend.Head{Name: mainName, Commit: head}), head)
		f.pushValues(mainName, 1, 100, head)
		for range 4 {
			f.pushValues(mainName, 1, 100)
		}
		var failureCount, successCount int
		for count := range int64(16) {
			for _, indexes := range [][]int{{0}, {1}, {0, 1}} {
				f.restartServers()
				f.failAfterReads(count, indexes...)
				var refs []backend.Ref
				err := f.newClone(true).run(func(ctx context.Context, client fetch.Client) (err error) {
					refs, err = client.ListRefs(ctx, allRefs)
					return err
				})
				switch {
				case len(indexes) == 2 && errors.Is(err, failure.ErrUnreachable):
					failureCount++
				case err == nil && len(refs) == 1:
					successCount++
				default:
					t.Errorf("with servers %v down after %d reads, listed %v with the error %v", indexes, count, refs, err)
				}
			}
		}
		if failureCount == 0 || successCount == 0 {
			t.Errorf("%d listings have failed and %d have succeeded, expected some of each", failureCount, successCount)
		}
	})
}

func TestListingOfOneServerKeepsARecoveredBranchOnlyForCorruptHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		head := f.commit(newValues("recovered", 1, 100), f.pushValues(mainName, 1, 100))
		f.push(backend.GetRecoveredName(backend.Head{Name: mainName, Commit: head}), head)
		f.pushValues(mainName, 1, 100, head)
		for range 4 {
			f.pushValues(mainName, 1, 100)
		}
		listRefs := func(readCount int64) (refs []backend.Ref, _ error) {
			f.restartServers()
			f.Servers[0].IsDown.Store(true)
			f.failAfterReads(readCount, 1)
			err := f.newClone(true).run(func(ctx context.Context, client fetch.Client) (err error) {
				refs, err = client.ListRefs(ctx, allRefs)
				return err
			})
			return refs, err
		}
		for readCount := range int64(16) {
			if refs, err := listRefs(readCount); !errors.Is(err, failure.ErrUnreachable) && (err != nil || len(refs) != 1) {
				t.Errorf("with the second server down after %d reads, listed %v with the error %v", readCount, refs, err)
			}
		}
		for _, path := range mustReturn(filepath.Glob(f.Servers[1].GetPath("packs/*/*.data"))) {
			MustSucceed(t, os.WriteFile(path, make([]byte, mustReturn(os.Stat(path)).Size()/2), 0o666))
		}
		if refs, err := listRefs(1 << 20); err != nil || len(refs) != 2 {
			t.Errorf("with corrupt history, listed %v with the error %v, expected both branches", refs, err)
		}
	})
}

func TestObjectThatOnlyAnUnreachableServerHasIsNotMissing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		f.pushValues(mainName, 1, 100)
		f.servers = []int{1}
		head, c := f.pushValues(mainName, 1, 100), f.newClone(true)
		c.mustFetch("*")
		ExpectError(t, c.downloadClosure(object.Hash{1}), object.ErrMissing)
		f.Servers[1].IsDown.Store(true)
		if err := c.downloadClosure(head); !errors.Is(err, failure.ErrUnreachable) || failure.IsUnavailable(err) {
			t.Errorf("the download has returned %v, expected only an unreachable server", err)
		}
	})
}

func TestDownloadFindsTheRenamedDirectoryOfARestoredServer(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	head, c := f.pushValues(mainName, 3, 100), f.newClone(true)
	c.mustFetch("*")
	f.Servers[0].Restore(f.Servers[0].Backup())
	MustSucceed(t, c.downloadClosure(head))
	f.Servers[1].Wipe()
	MustSucceed(t, c.downloadClosure(head))
}

func TestInterruptedFetchResumes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 1)
		for range 20 {
			f.pushValues(mainName, 5, 10_000)
		}
		f.partSize = 300_000
		f.pushValues(mainName, 200, 30_000)
		complete := f.newClone(false)
		complete.mustFetch("*")
		for _, count := range []int64{10, 20, 30} {
			c := f.newClone(false)
			f.failAfterReads(count, 0)
			if _, err := c.fetch(allRefs); !errors.Is(err, failure.ErrUnreachable) {
				t.Fatalf("the fetch that fails after %d reads has returned %v", count, err)
			}
			first := c.counters
			f.restartServers()
			c.mustFetch("*")
			totalBytes := first.DataBytes + first.IndexBytes + c.counters.DataBytes + c.counters.IndexBytes
			expectAtMost(t, fmt.Sprintf("bytes of both fetches, of which the first has %d", first.DataBytes), totalBytes, complete.counters.DataBytes*102/100)
		}
	})
}

// A header is covered by the digest in its address, so a cycle of links needs a collision. These are the errors that a writer can make.
func TestMalformedLinksAndMovesCostOnlyTime(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	base := f.pushValues(mainName, 2, 100)
	valid, ref := f.links[base], commitlog.GetRefID(mainName)
	huge := slice.Address{Pack: valid.Address.Pack, Length: slice.MaxLength, HeaderLength: slice.MaxLength - 100, Digest: codec.ID{1}}
	shifted, ownRef := valid, valid
	shifted.Address.Offset, shifted.Address.Digest[7] = 1, ^valid.Address.Digest[7]
	ownRef.Sequence, ownRef.Commit = codec.MaxInt, codec.ID{2}
	head := f.commit(newValues("new", 2, 100), base)
	records, _, _ := f.listRecords(head)
	// The last link leads, through the record of the ref, back to this slice.
	address := f.writeSlice(mainName, []slice.Link{
		{Address: huge}, {Address: huge, Commit: codec.ID{3}}, {Commit: codec.ID{4}}, shifted,
		{Address: slice.Address{Pack: codec.ID{5}, Length: 1000}, Commit: codec.ID{5}, Ref: ref.Digest, Sequence: 1 << 40}, ownRef,
	}, records)
	f.moveRef(mainName, head, address)
	for range 2 {
		for name, read := range readers {
			if _, err := read(f, head); err != nil {
				t.Errorf("%s read: %v", name, err)
			}
		}
		f.updateIndexes(indexer.Options{})
	}

	// The head is no commit, or its slice lacks a value.
	incomplete := f.commit(newValues("incomplete", 2, 100), head)
	records, _, _ = f.listRecords(incomplete)
	blobIndex := slices.IndexFunc(records, func(record slice.Record) bool { return record.Kind == object.KindBlob })
	blob := records[blobIndex].Hash
	for _, head := range []object.Hash{incomplete, blob} {
		f.moveRef(mainName, head, f.writeSlice(mainName, []slice.Link{valid}, slices.Delete(slices.Clone(records), blobIndex, blobIndex+1)))
		for name, read := range readers {
			if _, err := read(f, head); !errors.Is(err, failure.ErrCorrupt) {
				t.Errorf("%s read of the head %s: %v", name, head, err)
			}
		}
		blobIndex = (blobIndex + 1) % len(records)
	}
}

func TestDeltaIsDecodedAndAWrongOneIsReplacedByAnotherCopy(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	bodies := [][]byte{GenerateBytes(1, 5000), append(GenerateBytes(1, 5000), "appended"...)}
	blobs := sliceutil.Map(bodies, func(body []byte) pack.Blob {
		return pack.Blob{Hash: object.ComputeHash(object.KindBlob, body), Body: body}
	})
	pushAsDelta := func(name string, target, base pack.Blob) {
		head := f.commit(map[string][]byte{"log": target.Body}, f.heads[name])
		records, links, _ := f.listRecords(head)
		record := &records[slices.IndexFunc(records, func(record slice.Record) bool { return record.Hash == target.Hash })]
		record.Base, record.Data = base.Hash, pack.EncodeDelta(target, base, nil, len(record.Data))
		address := f.writeSlice(name, links, records)
		f.links[head] = slice.Link{Address: address, Commit: slice.Abbreviate(head)}
		f.moveRef(name, head, address)
	}
	f.push(mainName, f.commit(map[string][]byte{"log": bodies[0]}))
	pushAsDelta(mainName, blobs[1], blobs[0])
	pushAsDelta(mainName, blobs[0], blobs[1]) // The newest copies form a cycle.
	for range 2 {
		for name, read := range readers {
			if _, err := read(f, f.heads[mainName]); err != nil {
				t.Errorf("%s read: %v", name, err)
			}
		}
		f.updateIndexes(indexer.Options{})
	}
}

func TestReadBackUsesOneServerAndOnlyAcceptedSlices(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	listHashes := func(head object.Hash) []object.Hash {
		records, _, _ := f.listRecords(head)
		return sliceutil.Map(records, func(record slice.Record) object.Hash { return record.Hash })
	}
	head := f.commit(newValues("saved", 100, 100))
	saved := listHashes(head)
	f.push(mainName, head)
	f.updateIndexes(indexer.Options{})
	refused := f.commit(newValues("refused", 2, 100), head)
	records, links, _ := f.listRecords(refused)
	f.writeSlice(mainName, links, records)
	head = f.commit(newValues("single", 2, 100), head)
	single := listHashes(head)
	f.servers = []int{1}
	f.push(mainName, head)
	for index, expected := range [][]object.Hash{slices.Concat(listHashes(refused), single), listHashes(refused)} {
		unreadable, err := download.ListUnreadable(t.Context(), f.session, f.session.Members[index], nil, slices.Concat(saved, listHashes(refused), single))
		if err != nil || len(unreadable) != len(expected) {
			t.Errorf("server %d cannot return %d objects, expected %d: %v", index, len(unreadable), len(expected), err)
		}
	}
}
