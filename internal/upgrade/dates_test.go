package upgrade_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
)

// recordWriter writes the pushes of a fixture's server into a new length record, as release 0.4 would at other times.
type recordWriter struct {
	pushes []*oldformat.Record
	data   []byte
	replay oldformat.Replay
	token  codec.ID
	// hasMissedPush is set from an outage until the next entry.
	hasMissedPush bool
	// lacksReceipts makes the entries those of releases 0.2 and 0.3.
	lacksReceipts bool
}

func newRecordWriter(f fixture, index int) *recordWriter {
	w := &recordWriter{pushes: slices.DeleteFunc(f.listRecords(index), func(record *oldformat.Record) bool { return record.Outcome != oldformat.Accepted })}
	w.appendEntry([]byte{byte(oldformat.KindEpoch), 1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0})
	return w
}

func (w *recordWriter) appendEntry(payload []byte) {
	frames := oldformat.EncodeFrames(payload)
	w.data = append(w.data, frames...)
	w.replay.Feed(frames, func(*oldformat.Record) bool { return true })
}

// storeRecord replaces the length record of the server at index, and deletes the files that are derived from the old one.
func (w *recordWriter) storeRecord(f fixture, index int) {
	MustSucceed(os.WriteFile(filepath.Join(f.Roots[index], oldformat.LengthsPath), w.data, 0o666))
	MustSucceed(os.RemoveAll(filepath.Join(f.Roots[index], "buckets")))
}

func appendPosition(buffer []byte, p oldformat.Position) []byte {
	if buffer = codec.AppendInt(buffer, p.Offset); p.Offset == 0 {
		return buffer
	}
	return slices.Concat(codec.AppendInt(buffer, p.Epoch), p.Hash[:], p.Anchor[:])
}

// appendPush appends the push at index and its receipt. peer is zero if the push has not reached another server.
func (w *recordWriter) appendPush(index int, serverTime, clientTime int64, peer oldformat.Position, isAnnotated bool) {
	var nonce, push codec.ID
	binary.BigEndian.PutUint64(nonce[:], uint64(index+1)<<32|1<<17|1<<1)
	if w.lacksReceipts {
		nonce[len(nonce)-1] |= 1
	}
	bits := uint64(serverTime-clientTime+0x1_5555_5555)<<4 | 1<<3
	if peer.Offset == 0 {
		bits |= uint64(oldformat.FlagSingleCopy)
	}
	if w.hasMissedPush {
		bits |= uint64(oldformat.FlagCatchUp)
	}
	if !isAnnotated {
		bits = 1
	}
	binary.BigEndian.PutUint64(push[:], bits)
	update := w.pushes[index].Updates[0]
	payload := appendPosition(appendPosition(slices.Concat([]byte{byte(oldformat.KindCommit)}, nonce[:], codec.AppendInt(nil, w.replay.Position.Epoch)), w.replay.Position), peer)
	payload = codec.AppendBytes(codec.AppendInt(append(payload, push[:]...), clientTime), "lab@machine")
	payload = codec.AppendBytes(append(update.Slice.Append(append(payload, 0, 1)), 1), update.Name)
	w.appendEntry(slices.Concat(payload, w.token[:], update.Head[:], []byte{1}))
	if !w.lacksReceipts {
		w.appendEntry(append([]byte{byte(oldformat.KindBarrier)}, oldformat.ListReceiptNonces(nonce, oldformat.ReceiptPrompt)[0][:]...))
	}
	w.token, w.hasMissedPush = nonce, false
}

// Each seed pushes from clients with right and wrong clocks, some without the annotations of later releases, and through outages.
func TestDateGivesTheRightHeadOrARefusal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		random, isFaulty := rand.New(rand.NewPCG(seed, 0)), seed >= 4
		f, heads, isSurvivor := openFixture(t, fmt.Sprint("long-", 1+seed%2)), map[time.Time]bkv.Hash{}, seed%4 == 3 && seed >= 4
		var writers []*recordWriter
		for index := range f.URLs {
			writers = append(writers, newRecordWriter(f, index))
		}
		// Nothing stored here shows the error of an entry that states only its client's time. Release 0.4 trusts it too.
		var uncheckable [][2]int64
		now := time.Now().Add(-12 * time.Hour)
		for index := 0; index < 12 || index == 12 && isSurvivor; index, now = index+1, now.Add(time.Hour) {
			clientTime, isAnnotated, downIndex := now.Unix(), true, -1
			if isFaulty && index < 12 {
				clientTime, isAnnotated = clientTime+3600*int64(random.IntN(7)-3)*int64(random.IntN(2)), random.IntN(4) != 0
				if len(writers) == 2 && random.IntN(4) == 0 {
					downIndex = random.IntN(2)
				}
			}
			if !isAnnotated {
				uncheckable = append(uncheckable, [2]int64{min(clientTime, now.Unix()), max(clientTime, now.Unix())})
			}
			peers := []oldformat.Position{writers[len(writers)-1].replay.Position, writers[0].replay.Position}
			for serverIndex, w := range writers {
				if downIndex >= 0 || len(writers) == 1 {
					peers[serverIndex] = oldformat.Position{}
				}
				if serverIndex == downIndex {
					w.hasMissedPush = true
				} else {
					w.appendPush(index, now.Unix(), clientTime, peers[serverIndex], isAnnotated)
				}
			}
			for minutes := 10; minutes < 60 && index < 12; minutes += 20 {
				heads[now.Add(time.Duration(minutes)*time.Minute)] = f.Heads[index]
			}
		}
		for index, w := range writers {
			w.storeRecord(f, index)
		}
		if isSurvivor { // its record has gaps that no other record fills
			f.ReplaceDisk(0, "")
			MustSucceed(f.upgradeWith(bkv.ConvertOptions{SurvivorURL: f.URLs[1]}))
			ExpectRepair(t, f.openOperator(), bkv.RepairOptions{Admit: true}, nil)
		}
		f.completeUpgrade()
		reader := f.OpenClone(true)
		for date, expected := range heads {
			head, err := reader.Resolve(t.Context(), "main@{"+date.UTC().Format(time.RFC3339)+"}")
			isUncheckable := slices.ContainsFunc(uncheckable, func(times [2]int64) bool { return times[0] <= date.Unix() && date.Unix() < times[1] })
			if head != expected && (err == nil && !isUncheckable || !isFaulty) {
				t.Errorf("seed %d: main at %s is %.8s (%v), expected %.8s", seed, date, head, err, expected)
			}
		}
	}
}

// Only the first server had the second push. It is restored to before the first, begins an epoch alone, and accepts the fourth push. Only
// the position that the other server quotes from the earlier epoch shows the loss, as it does for a retired directory.
func TestLossBehindASupersededPositionIsAGap(t *testing.T) {
	t.Parallel()
	f, start := openFixture(t, "long-2"), time.Now().Add(-12*time.Hour)
	getTime := func(index int) int64 { return start.Unix() + 3600*int64(index) }
	original, restored, second := newRecordWriter(f, 0), newRecordWriter(f, 0), newRecordWriter(f, 1)
	original.appendPush(0, getTime(0), getTime(0), second.replay.Position, true)
	second.appendPush(0, getTime(0), getTime(0), original.replay.Position, true)
	original.appendPush(1, getTime(1), getTime(1), oldformat.Position{}, true)
	original.appendPush(2, getTime(2), getTime(2), second.replay.Position, true)
	second.hasMissedPush = true
	second.appendPush(2, getTime(2), getTime(2), original.replay.Position, true)
	fence := codec.ComputeDigest([]byte("fence 2"))
	restored.appendEntry(slices.Concat([]byte{byte(oldformat.KindEpoch)}, fence[:], []byte{2, 0, 0}))
	restored.appendPush(3, getTime(3), getTime(3), oldformat.Position{}, true)
	for index, w := range []*recordWriter{restored, second} {
		w.storeRecord(f, index)
	}
	f.completeUpgrade()
	reader := f.OpenClone(true)
	for index, expected := range f.Heads[:4] {
		head, err := reader.Resolve(t.Context(), formatRevision(time.Unix(getTime(index)+1800, 0)))
		if head != expected && (index == 3 || !errors.Is(err, bkv.ErrInvalid)) {
			t.Errorf("main after push %d is %.8s (%v), expected %.8s", index, head, err, expected)
		}
	}
}

func formatRevision(date time.Time) string { return "main@{" + date.UTC().Format(time.RFC3339) + "}" }

// Release 0.3 appends no receipt, so an entry that arrives 14 s late has the bytes of a prompt one. On a pair, the second server's
// entry is dated after the first one's arrival.
func TestEntryWithoutAReceiptIsDatedByItsLatestArrival(t *testing.T) {
	t.Parallel()
	const hour = 3600
	for name, scenario := range map[string]struct {
		// secondDelay is the seconds between the two entries of each push, or -1 if that reaches only the first server.
		serverCount, secondDelay int64
		refused, answered        []int64
	}{
		"prompt on a pair":     {2, 0, nil, []int64{1, 7, hour - 1}},
		"delayed on a pair":    {2, 14, []int64{1, 7, 13}, []int64{14, hour - 1}},
		"long delay on a pair": {2, 1200, []int64{1, 600, 1199}, []int64{1200, hour - 1}},
		"partial":              {2, -1, []int64{1, 7, 599, 600, hour - 1}, nil},
		"single server":        {1, -1, []int64{1, 7, 599}, []int64{600, hour - 1}},
	} {
		f, start := openFixture(t, fmt.Sprint("long-", scenario.serverCount)), time.Now().Unix()-12*hour
		var writers []*recordWriter
		for index := range f.URLs {
			writers = append(writers, newRecordWriter(f, index))
			writers[index].lacksReceipts = true
		}
		for index := range 3 {
			sentAt, last := start+hour*int64(index), writers[len(writers)-1]
			if scenario.secondDelay < 0 {
				writers[0].appendPush(index, sentAt, sentAt, oldformat.Position{}, true)
				continue
			}
			writers[0].appendPush(index, sentAt, sentAt, last.replay.Position, true)
			last.appendPush(index, sentAt+scenario.secondDelay, sentAt+scenario.secondDelay, writers[0].replay.Position, true)
		}
		for index, w := range writers {
			w.storeRecord(f, index)
		}
		f.completeUpgrade()
		reader := f.OpenClone(true)
		for index, expected := range f.Heads[:3] {
			for _, seconds := range slices.Concat(scenario.refused, scenario.answered) {
				head, err := reader.Resolve(t.Context(), formatRevision(time.Unix(start+hour*int64(index)+seconds, 0)))
				if isRefused := slices.Contains(scenario.refused, seconds); isRefused != errors.Is(err, bkv.ErrInvalid) || !isRefused && head != expected {
					t.Errorf("%s: %d s after push %d, main is %.8s (%v), expected %.8s or a refusal (%t)", name, seconds, index, head, err, expected, isRefused)
				}
			}
		}
	}
}

// The released programs take the time of the second server's entry after the first server has acknowledged its own.
func TestSecondEntryOfAnEarlierReleaseQuotesTheFirst(t *testing.T) {
	forEachFixture(t, []string{"small-0.1", "small-0.2", "small-0.3"}, func(t *testing.T, name string) {
		f, ends, count := openFixture(t, name), map[bkv.Hash]int64{}, 0
		for index := range f.URLs {
			for _, record := range f.listRecords(index) {
				if record.Outcome != oldformat.Accepted || len(record.Updates) == 0 {
					continue
				} else if head := record.Updates[0].Head; index == 0 {
					ends[head] = record.End
				} else if count++; record.Peer.Offset < ends[head] || oldformat.ExpectsReceipt(record.Nonce) {
					t.Errorf("the entry of %.8s quotes offset %d, expected at least %d and no receipt", head, record.Peer.Offset, ends[head])
				}
			}
		}
		if count == 0 {
			t.Error("the second server has no push")
		}
	})
}

// The entry arrives 20 minutes after its time, and has the bytes of a prompt one.
func TestKnownIssueDelayOfAnEarlierReleaseGivesAWrongHead(t *testing.T) {
	t.Parallel()
	f, sentAt := openFixture(t, "long-1"), time.Now().Add(-time.Hour)
	w := newRecordWriter(f, 0)
	w.lacksReceipts = true
	w.appendPush(0, sentAt.Unix(), sentAt.Unix(), oldformat.Position{}, true)
	w.storeRecord(f, 0)
	f.completeUpgrade()
	var failure error
	if head, _ := f.OpenClone(true).Resolve(t.Context(), formatRevision(sentAt.Add(15*time.Minute))); head == f.Heads[0] {
		failure = errors.New("the date gives a head that no server had yet")
	}
	knownissue.ExpectFailure(t, "H1", "no server had yet", failure)
}
