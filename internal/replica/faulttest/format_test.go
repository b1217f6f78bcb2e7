package faulttest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
)

// updateSnapshot changes the snapshot as another client.
func updateSnapshot(servers *Remote, client *bkv.Repository, change func(*commitlog.Snapshot)) error {
	config := GetBackendConfig(client, bkv.DefaultRemote)
	config.Files = nil
	session := MustReturn(replica.Open(config))
	defer session.Close()
	return session.RunOperation(servers.T.Context(), func(ctx context.Context) error {
		if err := session.Refresh(ctx, nil); err != nil {
			return err
		}
		return session.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
			change(next)
			return nil
		})
	})
}

// pushTable returns a pair to which author has pushed one numeric value, whose record is columnar.
func pushTable(t *testing.T) (servers *Remote, author *bkv.Repository, record []byte) {
	servers = StartLocal(t, 2)
	var table []byte
	for row := range 50_000 {
		table = fmt.Appendf(table, "%d,%d\n", row%1000, row*row%99_991)
	}
	table, author = table[:200_000], servers.CloneFrom()
	CommitKey(t, author, "table", string(table))
	ExpectPush(t, author, bkv.PushSaved, nil)
	if record = MustReturn(GetStore(author).Local.ReadRecord(object.ComputeHash(object.KindBlob, table))); !pack.IsColumnar(record) {
		t.Fatal("the clone has stored a plain record")
	}
	return servers, author, record
}

// setUnknownTag makes the only copy of record on the server at index undecodable.
func setUnknownTag(servers *Remote, index int, record []byte) {
	servers.EditFiles(index, "packs/*.data", func(data []byte) []byte {
		if count := bytes.Count(data, record); count != 1 {
			servers.T.Fatalf("the pack has %d copies of the record, expected 1", count)
		}
		data[bytes.Index(data, record)] = 0x21
		return data
	})
}

func TestPushRepairAndWriteBackWriteTheColumnarRecord(t *testing.T) {
	for _, command := range []string{"repair", "push"} {
		t.Run(command, func(t *testing.T) {
			servers, author, record := pushTable(t)
			if setUnknownTag(servers, 0, record); command == "repair" {
				MustReturn(author.Repair(t.Context(), bkv.RepairOptions{}))
			} else {
				reader := servers.CloneLazily()
				MustReturn(reader.Get(t.Context(), "main", "table"))
				ExpectPush(t, reader, bkv.PushUpToDate, nil)
			}
			count := 0
			for _, path := range servers.GlobFiles(0, "packs/*.*") {
				count += bytes.Count(MustReturn(os.ReadFile(path)), record)
			}
			if count != 1 {
				t.Errorf("the server has %d columnar records, expected 1", count)
			}
		})
	}
}

func TestRecordOfAFeatureThatIsAddedDuringAReadIsNoCorruption(t *testing.T) {
	for _, command := range []string{"clone", "verify", "lazy read"} {
		t.Run(command, func(t *testing.T) {
			servers, author, record := pushTable(t)
			var isArmed atomic.Bool
			var once sync.Once
			machine := servers.WithReadHook(0, func(path string) error {
				if isArmed.Load() && strings.Contains(path, "/packs/") {
					once.Do(func() {
						setUnknownTag(servers, 0, record)
						setUnknownTag(servers, 1, record)
						_ = updateSnapshot(servers, author, func(next *commitlog.Snapshot) { next.RequiredFeatures = []string{"future"} }) // it then asks for an upgrade itself
					})
				}
				return nil
			})
			var err error
			switch isArmed.Store(command != "lazy read"); command {
			case "clone":
				_, _, err = bkv.Clone(t.Context(), servers.URLs[:1], t.TempDir(), bkv.CloneOptions{Options: machine.Options})
			case "verify":
				_, err = bkv.VerifyRemote(t.Context(), servers.URLs[:1], bkv.VerifyRemoteOptions{}, machine.Options.Remote)
			default:
				reader := machine.CloneLazily()
				isArmed.Store(true)
				_, err = reader.Get(t.Context(), "main", "table")
			}
			if errors.Is(err, bkv.ErrCorrupt) || !strings.Contains(fmt.Sprint(err), "upgrade bkv") {
				t.Errorf("the command returned %v, expected a request to upgrade", err)
			}
		})
	}
}

func TestBitRotInTheFormatFileIsCorruptionEvenIfItRaisesTheVersion(t *testing.T) {
	servers := StartLocal(t, 1)
	lab := servers.CloneFrom()
	head, config := SaveNewCommit(t, lab, "first"), GetBackendConfig(lab, bkv.DefaultRemote)
	config.Files = nil
	path := filepath.Join(servers.Roots[0], replica.FormatPath)
	original := MustReturn(os.ReadFile(path))
	for bitIndex := range 8 * len(original) {
		data := slices.Clone(original)
		data[bitIndex/8] ^= 1 << (bitIndex % 8)
		EditFile(path, func([]byte) []byte { return data })
		session := MustReturn(replica.Open(config))
		var refs replica.Refs
		err := session.RunOperation(t.Context(), func(ctx context.Context) (err error) {
			refs, err = session.ReadRefs(ctx, backend.Patterns{"heads/main"})
			return err
		})
		if session.Close(); !errors.Is(err, bkv.ErrCorrupt) && (err != nil || refs[session.Members[0]]["heads/main"].GetMove().Head != head) {
			t.Errorf("with the format %q, the read has returned %v; expected the head or ErrCorrupt", data, err)
		}
	}
}

// Only a faulty writer stores such a number, which the next snapshot would exceed.
func TestRepairSucceedsAfterASnapshotWithTheHighestEncodableCounter(t *testing.T) {
	for name, change := range map[string]func(*commitlog.Snapshot){
		"version":     func(next *commitlog.Snapshot) { next.Version = codec.MaxInt },
		"generation":  func(next *commitlog.Snapshot) { next.Generation = codec.MaxInt },
		"epoch":       func(next *commitlog.Snapshot) { next.Members[0].EpochCount = codec.MaxInt },
		"collections": func(next *commitlog.Snapshot) { next.CollectionCount = codec.MaxInt },
	} {
		t.Run(name, func(t *testing.T) {
			servers := StartLocal(t, 2)
			servers.Options.Remote.AllowPartial = false
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "before")
			_ = updateSnapshot(servers, lab, change) // its own read of the result can fail
			if _, err := bkv.ListRemote(t.Context(), servers.URLs[:1], servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
				t.Fatalf("the listing of the first server has returned %v, expected ErrCorrupt", err)
			}
			ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			SaveNewCommit(t, lab, "after")
			for index := range servers.Roots {
				servers.ReplaceDisk(index, "")
				ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
				servers.ExpectIntact(lab)
			}
		})
	}
}
