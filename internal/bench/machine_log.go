package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// MachineLogOptions configure WriteMachineLog. AddFlags describes each field.
type MachineLogOptions struct {
	Interval time.Duration
	Port     uint16
}

// AddFlags defines the command-line flags, and sets every field to its default.
func (o *MachineLogOptions) AddFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&o.Interval, "interval", 100*time.Millisecond, "time between two readings, each of about 450 bytes")
	flags.Uint16Var(&o.Port, "port", 0, "count only the established connections of this local TCP port (default: all)")
}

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
	// OverflowCount counts the connection attempts that found an accept queue full.
	OverflowCount float64 `json:"overflow_count"`
	// DiskWrites has the completed writes of each block device.
	DiskWrites map[string]float64 `json:"disk_writes"`
	// ConnectionCount and MemoryBytes are not cumulative: the established TCP connections, and the memory that is not available.
	ConnectionCount float64 `json:"connection_count"`
	MemoryBytes     float64 `json:"memory_bytes"`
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

// readOverflowCount returns ListenOverflows, whose column depends on the kernel's version, or 0 without it.
func readOverflowCount() float64 {
	data, _ := os.ReadFile("/proc/net/netstat")
	header, values, _ := strings.Cut(string(data), "\n")
	return parseField(strings.Fields(values), slices.Index(strings.Fields(header), "ListenOverflows"))
}

// parseField returns 0 unless fields has a number at index.
func parseField(fields []string, index int) (number float64) {
	if index >= 0 && index < len(fields) {
		number, _ = strconv.ParseFloat(fields[index], 64)
	}
	return number
}

func readDiskWrites() map[string]float64 {
	writes := map[string]float64{}
	paths, _ := filepath.Glob("/sys/block/*/stat") // The pattern is valid.
	for _, path := range paths {
		data, _ := os.ReadFile(path) // The device may have been removed.
		if count := parseField(strings.Fields(string(data)), 4); count > 0 {
			writes[filepath.Base(filepath.Dir(path))] = count
		}
	}
	return writes
}

// countConnections returns the number of established TCP connections with the local port.
func countConnections(port uint16) (count float64) {
	const establishedState = "01"
	suffix := fmt.Sprintf(":%04X", port)
	for _, path := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		data, _ := os.ReadFile(path) // The kernel may lack IPv6.
		for line := range strings.Lines(string(data)) {
			if fields := strings.Fields(line); len(fields) > 3 && strings.HasSuffix(fields[1], suffix) && fields[3] == establishedState {
				count++
			}
		}
	}
	return count
}

func readMachine(port uint16) (machineReading, error) {
	rows, err := readProcRows("/proc/stat", "/proc/net/snmp", "/proc/meminfo")
	interfaces, interfacesErr := readProcRows("/proc/net/dev")
	cpu, tcp, tick := rows["cpu"], rows["Tcp"], clockTick.Seconds() // cpu: user nice system idle iowait irq softirq steal
	if err = errors.Join(err, interfacesErr); err != nil || len(cpu) < 8 || len(tcp) < 12 || len(rows["MemAvailable"]) == 0 {
		return machineReading{}, errors.Join(errors.New("cannot read the machine's counters in /proc"), err)
	}
	reading := machineReading{
		Time: time.Now(), CoreCount: runtime.NumCPU(), Interfaces: map[string][4]float64{}, AcceptCount: tcp[5], RetransmitCount: tcp[11],
		CPUSeconds: (cpu[0] + cpu[1] + cpu[2] + cpu[5] + cpu[6]) * tick, IOWaitSeconds: cpu[4] * tick, StealSeconds: cpu[7] * tick,
		OverflowCount: readOverflowCount(), DiskWrites: readDiskWrites(), ConnectionCount: tcp[8],
		MemoryBytes: (rows["MemTotal"][0] - rows["MemAvailable"][0]) * 1024,
	}
	if port != 0 {
		reading.ConnectionCount = countConnections(port)
	}
	for name, counts := range interfaces {
		if name != "lo" && len(counts) == 16 && counts[0] > 0 {
			reading.Interfaces[name] = [4]float64{counts[0], counts[1], counts[8], counts[9]}
		}
	}
	return reading, nil
}

// WriteMachineLog appends a reading of this machine to path at each interval, and a last one once ctx is done.
func WriteMachineLog(ctx context.Context, path string, options MachineLogOptions) error {
	if options.Interval <= 0 {
		return fmt.Errorf("--interval is %v; expected a positive duration", options.Interval)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		isLast := ctx.Err() != nil
		reading, err := readMachine(options.Port)
		if err != nil {
			return err
		}
		if err = json.NewEncoder(file).Encode(reading); err != nil || isLast {
			return err
		}
		_ = Sleep(ctx, options.Interval) // The next iteration handles cancellation.
	}
}

// MachineLog is the content of a file that WriteMachineLog wrote.
type MachineLog []machineReading

// ReadMachineLog decodes the file at path.
func ReadMachineLog(path string) (MachineLog, error) { return ReadResults[machineReading](path) }
