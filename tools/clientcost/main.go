// Command clientcost prints the client's CPU time and allocations per transaction, for each interface and row size.
// It uses only the API of the seventh release, so a copy of this directory builds there too.
//
// Each client of a closed loop reads two rows of its own on random shards, checks them, and writes their next version.
// The interface "read" only reads one of them.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/edgechase/edgechase/client"
)

// maxOpenBytes bounds the values of all clients together.
const maxOpenBytes = 32 << 20

// worker is one client of the closed loop. Its value begins with the version of both rows.
type worker struct {
	keys      []string
	value     []byte
	version   uint64
	latencies []time.Duration
}

func main() {
	configPath := flag.String("config", "cluster.yaml", "path of the cluster's configuration")
	duration := flag.Duration("duration", 2*time.Second, "duration of each case, after a warm-up of half of that")
	clientCount := flag.Int("clients", 1024, "concurrent transactions; fewer with large rows")
	profilePath := flag.String("profile", "", "path of a CPU profile of all cases")
	flag.Parse()
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		if err == nil {
			err = pprof.StartCPUProfile(file)
		}
		exitOnError(err)
		defer pprof.StopCPUProfile()
	}
	store, err := client.ConnectConfig(context.Background(), *configPath)
	exitOnError(err)
	defer store.Close()
	for _, name := range flag.Args() {
		exitOnError(measureCase(store, name, *clientCount, *duration))
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// measureCase takes a name such as "txn:1024".
func measureCase(store *client.Client, name string, clientCount int, duration time.Duration) error {
	interfaceName, sizeText, _ := strings.Cut(name, ":")
	valueBytes, err := strconv.Atoi(sizeText)
	runWorkers := map[string]func(*client.Client, []*worker, time.Time) error{
		"txn": runBlocking((*worker).runTxn), "steps": runBlocking((*worker).runSteps), "read": runBlocking((*worker).runRead), "async": runAsync,
	}[interfaceName]
	if err != nil || valueBytes < 8 || runWorkers == nil {
		return fmt.Errorf("the case is %q; expected txn, async, steps or read, a colon, and at least 8 bytes", name)
	}
	workers := make([]*worker, min(clientCount, maxOpenBytes/2/valueBytes))
	for index := range workers {
		workers[index] = &worker{value: make([]byte, valueBytes)}
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(workers[index].value[:valueBytes/2])
		for range 2 {
			workers[index].keys = append(workers[index].keys, fmt.Sprintf("clientcost/%016x", rand.Uint64()))
		}
	}
	if err := runBlocking((*worker).runSteps)(store, workers, time.Now()); err != nil {
		return err
	}
	if err := runWorkers(store, workers, time.Now().Add(duration/2)); err != nil {
		return err
	}
	for _, w := range workers {
		w.latencies = w.latencies[:0]
	}
	startTime := time.Now()
	startCPU, startBytes := readUsage()
	if err := runWorkers(store, workers, startTime.Add(duration)); err != nil {
		return err
	}
	endCPU, endBytes := readUsage()
	elapsed := time.Since(startTime)
	var latencies []time.Duration
	for _, w := range workers {
		latencies = append(latencies, w.latencies...)
	}
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("%s rate=%.0f cpu_us=%.1f allocated_bytes=%d p50_us=%d\n", name, float64(count)/elapsed.Seconds(),
		(endCPU-startCPU).Seconds()*1e6/float64(count), (endBytes-startBytes)/uint64(count), latencies[count/2].Microseconds())
	return nil
}

func readUsage() (cpuTime time.Duration, allocatedBytes uint64) {
	var usage syscall.Rusage
	exitOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), memory.TotalAlloc
}

func (w *worker) checkRows(rows ...client.Row) error {
	for _, row := range rows {
		if w.version > 0 && (len(row.Value) != len(w.value) || binary.BigEndian.Uint64(row.Value) != w.version) {
			return fmt.Errorf("a row of %q has %d bytes, or the wrong version; expected %d bytes and version %d", w.keys, len(row.Value), len(w.value), w.version)
		}
	}
	return nil
}

func (w *worker) makeNextValue() []byte {
	binary.BigEndian.PutUint64(w.value, w.version+1)
	return w.value
}
