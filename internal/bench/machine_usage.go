package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// MachineUsage is what a machine has done during consecutive readings.
type MachineUsage struct{ readings []machineReading }

// GetUsage returns the usage in the shortest interval of readings that contains start and end. If there is none, isCovered
// is false, and usage has the part that the log covers.
func (l MachineLog) GetUsage(start, end time.Time) (usage MachineUsage, isCovered bool) {
	compareTime := func(reading machineReading, target time.Time) int { return reading.Time.Compare(target) }
	startIndex, _ := slices.BinarySearchFunc(l, start, compareTime)
	endIndex, _ := slices.BinarySearchFunc(l, end, compareTime)
	return MachineUsage{l[max(startIndex-1, 0):min(endIndex+1, len(l))]}, startIndex > 0 && endIndex < len(l)
}

// IsEmpty reports whether u has fewer than two readings.
func (u MachineUsage) IsEmpty() bool { return len(u.readings) < 2 }

// getIncrease returns the increase of a counter, which a reboot may have reset.
func (u MachineUsage) getIncrease(getCounter func(machineReading) float64) (increase float64) {
	for index := 1; index < len(u.readings); index++ {
		increase += max(getCounter(u.readings[index])-getCounter(u.readings[index-1]), 0)
	}
	return increase
}

// GetCPUSeconds returns the busy time of all cores.
func (u MachineUsage) GetCPUSeconds() float64 {
	return u.getIncrease(func(r machineReading) float64 { return r.CPUSeconds })
}

// machineFigures are the figures of a MachineUsage that is not empty.
type machineFigures struct {
	busyPercent, ioWaitPercent, stealPercent    float64
	acceptCount, overflowCount, retransmitCount float64
	maxConnectionCount, maxMemoryBytes          float64
	// The traffic is that of the interface that has received the most bytes.
	inMegabitRate, outMegabitRate, inPacketCount, outPacketCount float64
	// diskWrites has the number of writes of each disk that had any.
	diskWrites map[string]float64
}

func (u MachineUsage) computeFigures() machineFigures {
	last := u.readings[len(u.readings)-1]
	seconds := last.Time.Sub(u.readings[0].Time).Seconds()
	percent := 100 / seconds / float64(last.CoreCount)
	figures := machineFigures{
		busyPercent:     u.GetCPUSeconds() * percent,
		ioWaitPercent:   u.getIncrease(func(r machineReading) float64 { return r.IOWaitSeconds }) * percent,
		stealPercent:    u.getIncrease(func(r machineReading) float64 { return r.StealSeconds }) * percent,
		acceptCount:     u.getIncrease(func(r machineReading) float64 { return r.AcceptCount }),
		overflowCount:   u.getIncrease(func(r machineReading) float64 { return r.OverflowCount }),
		retransmitCount: u.getIncrease(func(r machineReading) float64 { return r.RetransmitCount }),
		diskWrites:      map[string]float64{},
	}
	for _, reading := range u.readings {
		figures.maxConnectionCount = max(figures.maxConnectionCount, reading.ConnectionCount)
		figures.maxMemoryBytes = max(figures.maxMemoryBytes, reading.MemoryBytes)
	}
	for name := range last.Interfaces {
		getIncrease := func(index int) float64 {
			return u.getIncrease(func(r machineReading) float64 { return r.Interfaces[name][index] })
		}
		if rate := getIncrease(0) * 8e-6 / seconds; rate > figures.inMegabitRate {
			figures.inMegabitRate, figures.outMegabitRate = rate, getIncrease(2)*8e-6/seconds
			figures.inPacketCount, figures.outPacketCount = getIncrease(1), getIncrease(3)
		}
	}
	for name := range last.DiskWrites {
		if count := u.getIncrease(func(r machineReading) float64 { return r.DiskWrites[name] }); count > 0 {
			figures.diskWrites[name] = count
		}
	}
	return figures
}

// FormatDiskWrites gives the number of writes of each disk, divided by divisor. u must not be empty.
func (u MachineUsage) FormatDiskWrites(divisor int) string {
	writes := u.computeFigures().diskWrites
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(writes)) {
		fields = append(fields, strings.TrimSuffix(fmt.Sprintf("%s:%.1f", name, writes[name]/float64(divisor)), ".0"))
	}
	if len(fields) == 0 {
		return "0"
	}
	return strings.Join(fields, ",")
}

// String gives the shares of the cores' time, the traffic, the connections and the disk writes. u must not be empty.
func (u MachineUsage) String() string {
	f := u.computeFigures()
	return fmt.Sprintf("busy=%.0f%% io_wait=%.0f%% steal=%.0f%% in_mbit=%.0f out_mbit=%.0f packets_in=%.0f packets_out=%.0f "+
		"accepts=%.0f overflows=%.0f retransmits=%.0f max_connections=%.0f max_memory_gib=%.1f disk_writes=%s",
		f.busyPercent, f.ioWaitPercent, f.stealPercent, f.inMegabitRate, f.outMegabitRate, f.inPacketCount, f.outPacketCount,
		f.acceptCount, f.overflowCount, f.retransmitCount, f.maxConnectionCount, f.maxMemoryBytes/(1<<30), u.FormatDiskWrites(1))
}

// MachineColumnNames is the header of MachineUsage.FormatColumns.
const MachineColumnNames = "busy\tsteal\tconns\taccepts\toverflows\tin\tout\twrites\t"

// FormatColumns gives the main figures, each followed by a tab. The writes are those of the busiest disk.
func (u MachineUsage) FormatColumns() string {
	if u.IsEmpty() {
		return strings.Repeat("-\t", strings.Count(MachineColumnNames, "\t"))
	}
	f := u.computeFigures()
	return fmt.Sprintf("%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t", f.busyPercent, f.stealPercent, f.maxConnectionCount, f.acceptCount,
		f.overflowCount, f.inMegabitRate, f.outMegabitRate, GetPercentile(slices.Collect(maps.Values(f.diskWrites)), 100))
}
