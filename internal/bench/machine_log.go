package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
)

const machineLogInterval = 100 * time.Millisecond

// machineReading is one line of a machine log: the cumulative counters of a Linux machine.
type machineReading struct {
	Time      time.Time `json:"time"`
	CoreCount int       `json:"core_count"`
	// The times are summed over the cores. StealSeconds is the time for which the host of a virtual machine has withheld them.
	CPUSeconds    float64 `json:"cpu_seconds"`
	IOWaitSeconds float64 `json:"io_wait_seconds"`
	StealSeconds  float64 `json:"steal_seconds"`
	// Interfaces has the bytes received, the packets received, the bytes sent and the packets sent of each network interface.
	Interfaces map[string][4]float64 `json:"interfaces"`
	// AcceptCount counts the accepted TCP connections, which on a server are the logins.
	AcceptCount     float64 `json:"accept_count"`
	RetransmitCount float64 `json:"retransmit_count"`
}

// readProcRows returns the numbers of each line of the files at paths, by the line's first word.
func readProcRows(paths ...string) (map[string][]float64, error) {
	rows := map[string][]float64{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(data)) {
			name, rest, _ := strings.Cut(strings.TrimSpace(strings.Replace(line, ":", " ", 1)), " ")
			rows[name] = nil // In /proc/net/snmp, the values follow a header with the same name.
			for field := range strings.FieldsSeq(rest) {
				number, _ := strconv.ParseFloat(field, 64) // Only headers have other words.
				rows[name] = append(rows[name], number)
			}
		}
	}
	return rows, nil
}

func readMachine() (machineReading, error) {
	rows, err := readProcRows("/proc/stat", "/proc/net/snmp")
	interfaces, interfacesErr := readProcRows("/proc/net/dev")
	cpu, tcp, tick := rows["cpu"], rows["Tcp"], clockTick.Seconds() // cpu: user nice system idle iowait irq softirq steal
	if err = errors.Join(err, interfacesErr); err != nil || len(cpu) < 8 || len(tcp) < 12 {
		return machineReading{}, errors.Join(errors.New("cannot read the machine's counters in /proc"), err)
	}
	reading := machineReading{
		Time: time.Now(), CoreCount: runtime.NumCPU(), Interfaces: map[string][4]float64{}, AcceptCount: tcp[5], RetransmitCount: tcp[11],
		CPUSeconds: (cpu[0] + cpu[1] + cpu[2] + cpu[5] + cpu[6]) * tick, IOWaitSeconds: cpu[4] * tick, StealSeconds: cpu[7] * tick,
	}
	for name, counts := range interfaces {
		if name != "lo" && len(counts) == 16 && counts[0] > 0 {
			reading.Interfaces[name] = [4]float64{counts[0], counts[1], counts[8], counts[9]}
		}
	}
	return reading, nil
}

// WriteMachineLog writes a reading of this machine at each machineLogInterval, and a last one once ctx is done.
func WriteMachineLog(ctx context.Context, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		isLast := ctx.Err() != nil
		reading, err := readMachine()
		if err != nil {
			return err
		}
		if err = json.NewEncoder(file).Encode(reading); err != nil || isLast {
			return err
		}
		_ = Sleep(ctx, machineLogInterval) // The next iteration handles cancellation.
	}
}

// MachineLog is the content of a file that WriteMachineLog wrote.
type MachineLog []machineReading

// ReadMachineLog decodes the file at path.
func ReadMachineLog(path string) (MachineLog, error) { return ReadResults[machineReading](path) }

// MachineUsage is what a machine has done between two readings.
type MachineUsage struct{ first, last machineReading }

// GetUsage returns the usage in the shortest interval of readings that contains start and end, if there is one.
func (l MachineLog) GetUsage(start, end time.Time) (usage MachineUsage, isCovered bool) {
	compareTime := func(reading machineReading, target time.Time) int { return reading.Time.Compare(target) }
	startIndex, _ := slices.BinarySearchFunc(l, start, compareTime)
	endIndex, _ := slices.BinarySearchFunc(l, end, compareTime)
	if startIndex == 0 || endIndex == len(l) {
		return MachineUsage{}, false
	}
	return MachineUsage{l[startIndex-1], l[endIndex]}, true
}

// GetCPUSeconds returns the busy time of all cores.
func (u MachineUsage) GetCPUSeconds() float64 { return u.last.CPUSeconds - u.first.CPUSeconds }

// String gives the shares of the cores' time, and the traffic of the interface that has received the most bytes.
func (u MachineUsage) String() string {
	seconds := u.last.Time.Sub(u.first.Time).Seconds()
	percent := 100 / seconds / float64(u.last.CoreCount)
	var busiest [4]float64
	for name, counts := range u.last.Interfaces {
		for index := range counts {
			counts[index] -= u.first.Interfaces[name][index]
		}
		if counts[0] > busiest[0] {
			busiest = counts
		}
	}
	return fmt.Sprintf("busy=%.0f%% io_wait=%.0f%% steal=%.0f%% in_mbit=%.0f out_mbit=%.0f packets_in=%.0f packets_out=%.0f accepts=%.0f retransmits=%.0f",
		u.GetCPUSeconds()*percent, (u.last.IOWaitSeconds-u.first.IOWaitSeconds)*percent, (u.last.StealSeconds-u.first.StealSeconds)*percent,
		busiest[0]*8e-6/seconds, busiest[2]*8e-6/seconds, busiest[1], busiest[3],
		u.last.AcceptCount-u.first.AcceptCount, u.last.RetransmitCount-u.first.RetransmitCount)
}
