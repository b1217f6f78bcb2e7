package sim

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transport"
)

// textbookWriter is the control for the checks. It uses one data file, one lock, a length record that
// is replaced, and truncation to a rollback copy, and it checks its lock before each write.
type textbookWriter struct {
	ctx         context.Context
	server      transport.Transport
	name        string
	lockTimeout time.Duration
}

var errLockLost = errors.New("the lock was broken")

func (c *textbookWriter) readFile(path string) (string, error) {
	data, err := c.server.Read(c.ctx, path, 0, 1<<10)
	return string(data), err
}

func (c *textbookWriter) acquireLock() error {
	for {
		err := c.server.Mkdir(c.ctx, "lock")
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
		if info, err := c.server.Stat(c.ctx, "lock"); err == nil && time.Since(info.ModTime) > c.lockTimeout {
			c.breakLock()
		}
		time.Sleep(c.lockTimeout / 10)
	}
}

// breakLock rolls back the holder's push. After a failure, the next attempt to lock repeats it.
func (c *textbookWriter) breakLock() {
	if stored, err := c.readFile("lock/rollback"); err == nil {
		length, _, _ := strings.Cut(stored, " ")
		size, _ := strconv.ParseInt(length, 10, 64)
		if c.server.Replace(c.ctx, "length", []byte(length)) != nil || c.server.Truncate(c.ctx, "data", size) != nil {
			return
		}
	}
	c.releaseLock()
}

func (c *textbookWriter) releaseLock() {
	_ = c.server.Delete(c.ctx, "lock/rollback")
	_ = c.server.Delete(c.ctx, "lock")
}

func (c *textbookWriter) pushRecord(record []byte, onSaved func()) error {
	if err := c.acquireLock(); err != nil {
		return err
	}
	length, err := c.readFile("length")
	if err != nil {
		return err
	}
	size, _ := strconv.Atoi(length)
	rollbackCopy := length + " " + c.name
	if err := c.server.Replace(c.ctx, "lock/rollback", []byte(rollbackCopy)); err != nil {
		return err
	}
	for _, write := range []func() error{
		func() error { return c.server.Append(c.ctx, "data", record) },
		func() error { return c.server.Replace(c.ctx, "length", []byte(strconv.Itoa(size+len(record)))) },
	} {
		if stored, _ := c.readFile("lock/rollback"); stored != rollbackCopy {
			return errLockLost
		}
		if err := write(); err != nil {
			return err
		}
	}
	onSaved()
	c.releaseLock()
	return nil
}

// runTextbookSchedule has three textbook writers push under rates, and checks promise 1.
func runTextbookSchedule(w *world, rates faultRates) {
	s := w.addServer()
	s.disk["data"], s.disk["length"] = &file{}, &file{data: []byte("0")}
	s.holdsHead = func(head savedHead) bool {
		length, _ := strconv.Atoi(string(s.disk.getData("length")))
		data := s.disk.getDurableData("data")
		return bytes.Contains(data[:min(length, len(data))], head.commit[:])
	}
	w.rates, w.triggerBudget = rates, 3
	for index := range 9 {
		w.startProcess(w.addClient(), "textbook push", func(p *process) error {
			time.Sleep(time.Duration(index) * w.lockTimeout / 3)
			ctx, cancel := context.WithTimeout(p.ctx, time.Minute)
			defer cancel()
			server := &connection{process: p, server: s, onReceive: func(int) {}}
			writer := &textbookWriter{ctx: ctx, server: server, name: p.name, lockTimeout: w.lockTimeout}
			head := savedHead{p.name, object.ComputeHash(object.KindBlob, []byte(p.name))}
			// A push that fails promises nothing.
			_ = writer.pushRecord(head.commit[:], func() { p.addCheck(func() { w.history.saved = append(w.history.saved, head) }) })
			return nil
		})
	}
	w.runUntilIdle()
	w.checkSavedHeads()
	w.coverage["saved"] = len(w.history.saved)
}

func TestChecksCatchTheTextbookLayout(t *testing.T) {
	const seedCount = 300
	for name, rates := range map[string]faultRates{"no fault": {}, "late requests": {late: 0.1}, "pauses": {pause: 0.1}, "kills and dropped requests": {kill: 0.05, dropped: 0.05}} {
		caughtCount := 0
		for seed := range uint64(seedCount) {
			result := runWorld(t, seed, nil, func(w *world) { runTextbookSchedule(w, rates) })
			if strings.HasPrefix(result.Violation, "promise 1") {
				caughtCount++
			} else if result.Violation != "" || (rates == faultRates{} && result.Coverage["saved"] != 9) {
				t.Fatalf("%s, seed %d: %d pushes were saved; violation %q", name, seed, result.Coverage["saved"], result.Violation)
			}
		}
		t.Logf("%s: a saved push was lost in %d of %d schedules", name, caughtCount, seedCount)
		if (caughtCount == 0) != (rates == faultRates{}) {
			t.Errorf("%s: expected losses with faults, and only then", name)
		}
	}
}
