package oldformat

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"reflect"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/pack"
)

// forEachServer calls visit with the files of a server of each format, and with the records of its length record.
func forEachServer(f *testing.F, visit func(readFile func(string) []byte, records []Record)) {
	for _, name := range []string{"format-1.zip", "format-2.zip"} {
		archive, err := zip.OpenReader("../../../testdata/" + name)
		if err != nil {
			f.Fatal(err)
		}
		readFile := func(path string) []byte {
			data, err := fs.ReadFile(archive, "server-0/"+path)
			if err != nil {
				f.Fatal(err)
			}
			return data
		}
		records, summary := replayInPieces(readFile(LengthsPath), readWindow)
		if summary.IsDamaged || summary.IsStale() || len(records) < 5 {
			f.Fatalf("%s has %d records and the summary %+v, expected an intact history", name, len(records), summary)
		}
		visit(readFile, records)
		_ = archive.Close()
	}
}

func replayInPieces(data []byte, pieceSize int) (records []Record, _ Summary) {
	var replay Replay
	for ; len(data) > 0; data = data[min(pieceSize, len(data)):] {
		replay.Feed(data[:min(pieceSize, len(data))], func(record *Record) bool {
			records = append(records, *record)
			GetOrigin(record)
			ParseRestoreTime(GetLossMarker(record))
			return true
		})
	}
	return records, replay.Summary
}

// The payload gets a valid frame, since no mutation would find its checksum.
func FuzzReplayIsIndependentOfTheReadSize(f *testing.F) {
	forEachServer(f, func(readFile func(string) []byte, records []Record) {
		data := readFile(LengthsPath)
		for _, record := range records[:5] {
			payload, _, _ := decodeFrame(data[record.Start:record.End])
			f.Add(data[:record.Start], payload, uint8(record.Start))
		}
	})
	f.Fuzz(func(t *testing.T, prefix, payload []byte, pieceSize uint8) {
		data := bytes.Join([][]byte{prefix, EncodeFrames(payload)}, nil)
		expected, expectedSummary := replayInPieces(data, len(data))
		if records, summary := replayInPieces(data, 1+int(pieceSize)); !reflect.DeepEqual(records, expected) || summary != expectedSummary {
			t.Errorf("pieces of %d bytes give %+v, expected %+v", 1+int(pieceSize), records, expected)
		}
	})
}

func FuzzDecodeContentReturnsOnlyIntactRecords(f *testing.F) {
	forEachServer(f, func(readFile func(string) []byte, records []Record) {
		for _, record := range records {
			for _, next := range record.Slices {
				index, extent := readFile(next.GetIndexPath())[next.IndexOffset:], readFile(next.GetDataPath())[next.DataOffset:][:next.DataLength]
				if content := decodeContent(next, index[:next.HeaderLength+next.TableLength], extent); content.Header == nil || len(content.Records) == 0 {
					f.Fatalf("the slice %+v decodes to %+v, expected a header and records", next, content)
				}
				f.Add(index[:next.HeaderLength], index[next.HeaderLength:][:next.TableLength], extent)
			}
		}
	})
	f.Fuzz(func(t *testing.T, header, table, extent []byte) {
		source := Slice{HeaderDigest: codec.ComputeDigest(header), HeaderLength: int64(len(header)), TableLength: int64(len(table)), DataLength: int64(len(extent))}
		for _, record := range decodeContent(source, bytes.Join([][]byte{header, table}, nil), extent).Records {
			if hash, _ := pack.IdentifyRecord(record.Data); record.Data != nil && hash != record.Hash {
				t.Errorf("the record of %s has the hash %s", record.Hash, hash)
			}
		}
	})
}

// The body gets the checksum of each kind of file.
func FuzzSmallFilesGivePositionsInsideTheRecord(f *testing.F) {
	forEachServer(f, func(readFile func(string) []byte, _ []Record) {
		f.Add(codec.NewDecoder(readFile("buckets/checkpoint")).ReadBytes()[codec.IDSize:])
	})
	f.Add([]byte(`{"Offset":3,"Data":"AQID","Durable":{"Epoch":1,"Offset":9,"Anchor":[1,2,3,4]}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		server := codec.ID{1}
		rootBody := append(server[:], body...)
		checksum := codec.ComputeDigest(rootBody)
		positions := []Position{decodeCheckpoint(append(codec.AppendBytes(nil, rootBody), checksum[:]...), server)}
		for _, next := range decodeEntryCopies(append([]byte(codec.ComputeDigest(body).String()+" "), body...)) {
			positions = append(positions, next.Durable)
		}
		for _, position := range positions {
			if position != (Position{}) && position.Offset <= int64(len(position.Anchor)) {
				t.Errorf("the anchor of %+v starts before offset 0", position)
			}
		}
	})
}

// stateFiles returns its bytes for every file of a clone.
type stateFiles []byte

func (s stateFiles) ReadFile(string) ([]byte, error)    { return s, nil }
func (stateFiles) WriteFile(string, []byte, bool) error { return fs.ErrPermission }

func FuzzCloneStateHasOnlyRefsThatWereRead(f *testing.F) {
	f.Add([]byte(`{"Format":{"count":2},"EpochMarkers":["0-2-ab-01"],"Refs":{"heads/a":{"Epoch":1},"heads/b":{}},"SupersededEpoch":1}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := ReadCloneState(stateFiles(data), "origin", []string{"a", "b"})
		if err != nil {
			t.Fatal(err)
		}
		for name := range state.GetSeenState().Servers[0] {
			if state[0].Refs[name].Epoch == 0 {
				t.Errorf("%q counts as seen without an epoch", name)
			}
		}
	})
}
