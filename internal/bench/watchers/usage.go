package watchers

import (
	"maps"
	"math"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/packetfault"
)

// meterInterval is the time between two readings of the watchers' sockets.
const meterInterval = time.Second

// Usage holds the totals of the timed interval. LoginCount, SentBytes and the CPU times are 0 on systems other than Linux.
type Usage struct {
	SyncCount  int64 `json:"sync_count"`
	RetryCount int64 `json:"retry_count"`
	// TransferCount counts the syncs that moved objects, and FaultCount those that had a connection fault.
	TransferCount int64 `json:"transfer_count"`
	FaultCount    int64 `json:"fault_count"`
	// DataBytes counts the objects that the syncs sent and received, and IndexBytes the other bytes that they received.
	DataBytes  int64 `json:"data_bytes"`
	IndexBytes int64 `json:"index_bytes"`
	// LoginCount counts the new TCP connections. It may omit those that lasted less than one meterInterval.
	LoginCount int `json:"login_count"`
	// SentBytes counts the TCP payload that the watchers sent, including that of maintenance. It omits up to
	// one meterInterval of each connection that was closed.
	SentBytes         uint64  `json:"sent_bytes"`
	WatcherCPUSeconds float64 `json:"watcher_cpu_seconds"`
	ServerCPUSeconds  float64 `json:"server_cpu_seconds"`
}

func (u *Usage) add(other Usage) {
	u.SyncCount += other.SyncCount
	u.RetryCount += other.RetryCount
	u.TransferCount += other.TransferCount
	u.FaultCount += other.FaultCount
	u.DataBytes += other.DataBytes
	u.IndexBytes += other.IndexBytes
	u.LoginCount += other.LoginCount
	u.SentBytes += other.SentBytes
	u.WatcherCPUSeconds += other.WatcherCPUSeconds
	u.ServerCPUSeconds += other.ServerCPUSeconds
}

// meter measures the parts of Usage that come from the operating system.
type meter struct {
	workload                    *workload
	initialSentBytes, sentBytes packetfault.SentBytes
	initialWatcherCPUTime       time.Duration
	initialServerCPUTime        time.Duration
}

func (w *workload) startMeter() *meter {
	m := &meter{workload: w, sentBytes: packetfault.SentBytes{}}
	m.readSentBytes()
	m.initialSentBytes = maps.Clone(m.sentBytes)
	m.initialWatcherCPUTime, m.initialServerCPUTime = m.readWatcherCPUTime(), w.getServerCPUTime()
	return m
}

func (m *meter) readSentBytes() {
	for _, current := range m.workload.watchers {
		sent, _ := packetfault.ReadSentBytes(current.process.GetID()) // An unreadable process counts as 0.
		maps.Copy(m.sentBytes, sent)
	}
}

// recordMemory records the largest watcher, and each one above memoryLimit.
func (w *workload) recordMemory() error {
	var largest record
	now := time.Now().UnixMilli()
	for _, current := range w.watchers {
		mebibytes := math.Ceil(float64(current.process.ReadAnonymousMemory()) / (1 << 20))
		reading := record{Kind: kindMemory, Time: now, Lab: current.index, Mebibytes: mebibytes}
		if mebibytes > memoryLimit {
			w.records.add(reading)
		}
		if mebibytes >= largest.Mebibytes {
			largest = reading
		}
	}
	if largest.Mebibytes <= memoryLimit {
		w.records.add(largest)
	}
	return nil
}

func (m *meter) readWatcherCPUTime() (total time.Duration) {
	for _, current := range m.workload.watchers {
		status, _ := bench.ReadProcessStatus(current.process.GetID()) // An unreadable process counts as 0.
		total += status.CPUTime
	}
	return total
}

func (m *meter) getUsage() Usage {
	usage := Usage{
		WatcherCPUSeconds: (m.readWatcherCPUTime() - m.initialWatcherCPUTime).Seconds(),
		ServerCPUSeconds:  (m.workload.getServerCPUTime() - m.initialServerCPUTime).Seconds(),
	}
	m.readSentBytes()
	usage.LoginCount = len(m.sentBytes) - len(m.initialSentBytes)
	for connection, byteCount := range m.sentBytes {
		usage.SentBytes += byteCount - min(m.initialSentBytes[connection], byteCount)
	}
	return usage
}
