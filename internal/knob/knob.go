// Package knob holds the switches of an experiment.
package knob

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

var (
	mutex    sync.Mutex
	values   map[string]int
	readTime time.Time
)

// Get returns the value of name in the file BKV_KNOBS.
func Get(name string) int {
	mutex.Lock()
	defer mutex.Unlock()
	if time.Since(readTime) > 2*time.Second {
		data, _ := os.ReadFile(os.Getenv("BKV_KNOBS"))
		values, readTime = map[string]int{}, time.Now()
		for _, field := range strings.Fields(string(data)) {
			key, value, _ := strings.Cut(field, "=")
			values[key], _ = strconv.Atoi(value)
		}
	}
	return values[name]
}
