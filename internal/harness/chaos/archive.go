package chaos

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/harness/bench"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	archiveName        = "backup"
	restoreHistoryName = "restore.history"
	// The archive begins after 1/archiveStartDivisor of the load, so that its snapshot meets open transactions.
	archiveStartDivisor = 5
	// A follower is killed up to maxFollowerRun after it has begun to follow.
	maxFollowerRun = 10 * time.Second
	// maxFollowerFailures bounds the consecutive starts that a fault may fail before the process follows.
	maxFollowerFailures = 10
)

// ArchiveSummary describes the archive of a run with Options.KeepsArchive.
type ArchiveSummary struct {
	Earliest time.Time `json:"earliest_time"`
	Latest   time.Time `json:"latest_time"`
	// KillCount is how often "backup --follow" was killed and started again.
	KillCount int `json:"kills"`
}

// startFollowers returns a function that ends the archive, and adds its summary or its failure to a report.
func startFollowers(ctx context.Context, cluster *localcluster.Cluster, options *Options) (stop func(*Report)) {
	if !options.KeepsArchive {
		return func(*Report) {}
	}
	load, endLoad := context.WithCancel(ctx)
	summary, result := new(ArchiveSummary), make(chan error)
	go func() { result <- runFollowers(ctx, load, cluster, options, summary) }()
	return func(report *Report) {
		endLoad()
		if err := <-result; err != nil {
			report.addFailure(err)
		} else {
			report.Archive = summary
		}
	}
}

// runFollowers keeps "backup --follow" running, and kills it at random, until load ends.
func runFollowers(ctx, load context.Context, cluster *localcluster.Cluster, options *Options, summary *ArchiveSummary) error {
	select {
	case <-load.Done():
	case <-time.After(max(time.Until(options.StartAt), 0) + options.Duration/archiveStartDivisor):
	}
	runtime.LockOSThread() // see NewCommand
	defer runtime.UnlockOSThread()
	random := rand.New(rand.NewPCG(options.Seed, 0))
	for failureCount := 0; ctx.Err() == nil; {
		hasFollowed, isKilled, err := runFollower(ctx, load, cluster, time.Duration(random.Int64N(int64(maxFollowerRun))), options.Progress)
		if isKilled {
			summary.KillCount, failureCount = summary.KillCount+1, 0
			continue
		}
		if failureCount++; hasFollowed || failureCount == maxFollowerFailures {
			return err
		}
		fmt.Fprintf(options.Progress, "starting backup --follow again after: %v\n", err)
	}
	return fmt.Errorf("backup --follow did not finish: %w", context.Cause(ctx))
}

func runFollower(
	ctx, load context.Context, cluster *localcluster.Cluster, duration time.Duration, progress io.Writer,
) (hasFollowed, isKilled bool, _ error) {
	command := cluster.NewCommand("backup", "--follow", "--config", cluster.ConfigPath, "--output-dir", filepath.Join(cluster.Directory, archiveName))
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return false, false, err
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })()
	lines := bufio.NewScanner(output)
	hasFollowed = lines.Scan() && strings.HasPrefix(lines.Text(), "following")
	exited := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, output)
		close(exited)
	}()
	select {
	case <-exited:
		err = errors.New("it exited by itself")
	case <-load.Done():
		err = command.Process.Signal(os.Interrupt)
	case <-time.After(duration):
		isKilled = true
		err = command.Process.Kill()
	}
	<-exited
	if exitErr := command.Wait(); !isKilled || command.ProcessState.Exited() {
		isKilled, err = false, cmp.Or(exitErr, err)
	}
	if err != nil {
		return hasFollowed, false, fmt.Errorf("backup --follow failed: %w: %s", err, getLastLine(&stderr))
	}
	if isKilled {
		fmt.Fprintln(progress, "killed backup --follow")
	}
	return hasFollowed, isKilled, nil
}

func getLastLine(output *bytes.Buffer) []byte {
	text := bytes.TrimSpace(output.Bytes())
	return text[bytes.LastIndexByte(text, '\n')+1:]
}

// archiveReader records rows of an archive in a history.
type archiveReader struct {
	// cluster is the target of the restore.
	cluster   *localcluster.Cluster
	directory string
	history   *history.Writer
}

// recordRestores restores the middle of the archived load into a new cluster, and exports two more times without one. It returns the path of their history.
func recordRestores(ctx context.Context, options *Options, report *Report) (historyPath string, err error) {
	fmt.Fprintln(options.Progress, "restoring the archive")
	reader := archiveReader{directory: filepath.Join(options.Cluster.Directory, archiveName)}
	summary := report.Archive
	header, feedStart, err := readFeedStart(options.HistoryPath)
	if err != nil {
		return "", err
	}
	header.Source = archiveName
	manifest, err := os.ReadFile(filepath.Join(reader.directory, "manifest.json"))
	if err = cmp.Or(err, json.Unmarshal(manifest, &struct{ Archive *ArchiveSummary }{summary})); err != nil {
		return "", err
	}
	// The event logs of this cluster must be gone before the records are verified.
	target := localcluster.Options{
		Executable: options.Cluster.Executable, Directory: filepath.Join(options.Cluster.Directory, "restored"),
		NodeCount: 1, ShardCount: header.ShardCount/2 + 2, TLS: options.Cluster.TLS,
	}
	defer func() { err = errors.Join(err, os.RemoveAll(target.Directory)) }()
	if reader.cluster, err = localcluster.Start(ctx, target); err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, reader.cluster.Close()) }()
	historyPath = filepath.Join(options.Cluster.Directory, restoreHistoryName)
	file, err := interruptible.CreatePrivate(ctx, historyPath)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if reader.history, err = history.NewWriter(file, header); err != nil {
		return "", err
	}
	loadEnd := time.UnixMicro(header.StartTime).Add(time.Duration(report.Load.ScheduledSeconds * float64(time.Second)))
	earliest := summary.Earliest.Add(max(feedStart.Sub(summary.Earliest), 0))
	period := min(summary.Latest.Sub(earliest), max(loadEnd.Sub(earliest), 0))
	middle, late := earliest.Add(period/2), earliest.Add(period*9/10)
	if err = reader.runCommand(ctx, io.Discard, "restore", "--config", reader.cluster.ConfigPath, "--input-dir", reader.directory, "--until", formatTime(middle)); err == nil {
		err = reader.recordExport(ctx, "the restore", middle, "--config", reader.cluster.ConfigPath)
	}
	for _, until := range []time.Time{earliest, late} {
		if err == nil {
			err = reader.recordExport(ctx, "the export", until, "--input-dir", reader.directory, "--until", formatTime(until))
		}
	}
	return historyPath, cmp.Or(err, reader.history.Close(), file.Close())
}

// readFeedStart returns the header of a history, and the time from which one of its consumers has all changes.
func readFeedStart(path string) (_ history.Header, start time.Time, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return history.Header{}, start, err
	}
	defer file.Close()
	reader, err := history.NewReader(file)
	for err == nil {
		var record *history.Attempt
		if record, err = reader.Next(); err == nil && record.Feed.Kind == history.InitialRows {
			return reader.Header, time.Unix(0, record.Feed.Timestamp), nil
		}
	}
	return history.Header{}, start, fmt.Errorf("%s has no consumer to check a restore against: %w", path, err)
}

func formatTime(instant time.Time) string { return instant.Format(time.RFC3339Nano) }

func (r *archiveReader) runCommand(ctx context.Context, output io.Writer, arguments ...string) error {
	command := r.cluster.NewCommand(arguments...)
	var stderr bytes.Buffer
	command.Stdout, command.Stderr = output, &stderr
	runtime.LockOSThread() // see NewCommand
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Signal(os.Interrupt) })()
	if err := command.Wait(); err != nil {
		return fmt.Errorf("%s failed: %w: %s", arguments[0], err, getLastLine(&stderr))
	}
	return nil
}

func (r *archiveReader) recordExport(ctx context.Context, label string, until time.Time, arguments ...string) error {
	input, output := io.Pipe()
	defer input.Close()
	go func() { output.CloseWithError(r.runCommand(ctx, output, append([]string{"export"}, arguments...)...)) }()
	var rows bench.RowRecorder
	for decoder := json.NewDecoder(input); ; {
		var line struct {
			Key         string `json:"key"`
			Value       string `json:"value"`
			KeyBase64   []byte `json:"key_base64"`
			ValueBase64 []byte `json:"value_base64"`
		}
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if key := line.Key + string(line.KeyBase64); key != "" {
			rows.AddRow(key, append(line.ValueBase64, line.Value...))
		}
	}
	now := time.Now().UnixMicro()
	for _, record := range rows.ListRecords(history.Attempt{
		Label: label, StartTime: now, FinishTime: now, EndTime: now, Feed: history.FeedRecord{Kind: history.RestoredRows, Timestamp: until.UnixNano()},
	}) {
		if err := r.history.Append(&record); err != nil {
			return err
		}
	}
	return nil
}
