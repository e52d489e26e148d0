package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/edgechase/edgechase/internal/verify/steady"
)

// SlowNodeKind is the Kind of a fault during which nodes are slow, but reachable.
const SlowNodeKind = "slow-node"

// AvoidanceTime is the time within which a cluster must have stopped using a slow node.
const AvoidanceTime = 3 * time.Second

// maxFaultLineBytes holds a partition that lists every possible node.
const maxFaultLineBytes = 1 << 20

// GetInterval returns the period of f on the reference clock.
func (f Fault) GetInterval() steady.Interval {
	if f.EndTime == 0 {
		return steady.Interval{Start: f.StartTime * steady.Microsecond, End: steady.MaxTime}
	}
	return steady.Interval{Start: f.StartTime * steady.Microsecond, End: f.EndTime * steady.Microsecond}
}

// WriteFaults writes each fault as one JSON line. Repeated calls extend a schedule.
func WriteFaults(output io.Writer, faults ...Fault) error {
	encoder := json.NewEncoder(output)
	for _, fault := range faults {
		if err := encoder.Encode(fault); err != nil {
			return fmt.Errorf("write fault schedule: %w", err)
		}
	}
	return nil
}

// ReadFaults parses a fault schedule, in file order. Blank lines are ignored.
func ReadFaults(input io.Reader) ([]Fault, error) {
	var faults []Fault
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxFaultLineBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(scanner.Bytes())
		if len(line) == 0 {
			continue
		}
		fault, err := parseFault(line)
		if err != nil {
			return nil, fmt.Errorf("fault schedule line %d: %w", lineNumber, err)
		}
		faults = append(faults, fault)
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("fault schedule line %d: %w", lineNumber, err)
	}
	return faults, nil
}

func parseFault(line []byte) (Fault, error) {
	var fault Fault
	if err := json.Unmarshal(line, &fault); err != nil {
		return fault, err
	}
	if fault.Kind == "" || fault.StartTime <= 0 {
		return fault, fmt.Errorf("kind is %q and start_us is %d; both are required", fault.Kind, fault.StartTime)
	}
	if fault.EndTime != 0 && fault.EndTime < fault.StartTime {
		return fault, fmt.Errorf("end_us %d is before start_us %d", fault.EndTime, fault.StartTime)
	}
	return fault, nil
}
