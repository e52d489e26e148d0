package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// process is one run of a node that this Cluster started.
type process struct {
	command        *exec.Cmd
	logOffset      int64 // where its output starts in the node's log
	isExitExpected atomic.Bool
}

// UnexpectedExit describes a node that crashed, failed to stop cleanly, or was stopped from outside.
type UnexpectedExit struct {
	Node   model.NodeID `json:"node"`
	Status string       `json:"status"`
	// LogExcerpt is the start of a panic, or else the end of the node's output.
	LogExcerpt string `json:"log_excerpt"`
}

// String returns the status, followed by the log excerpt on further lines.
func (e UnexpectedExit) String() string {
	return fmt.Sprintf("node %d exited unexpectedly (%s):\n%s", e.Node, e.Status, e.LogExcerpt)
}

// ListUnexpectedExits returns all unexpected exits so far, oldest first.
func (c *Cluster) ListUnexpectedExits() []UnexpectedExit {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.unexpectedExits)
}

// StartNodes starts those of the nodes that are not running. It does not wait until they serve.
func (c *Cluster) StartNodes(ids ...model.NodeID) error {
	for _, id := range ids {
		if err := c.startNode(id); err != nil {
			return fmt.Errorf("start node %d: %w", id, err)
		}
	}
	return nil
}

func (c *Cluster) startNode(id model.NodeID) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.processes[id] != nil || isLocked(c.GetNodeDirectory(id)) {
		return nil
	}
	logFile, err := os.OpenFile(c.GetLogPath(id), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, logFile.Close()) }()
	child := &process{command: c.newNodeCommand(id)}
	child.command.Stdout, child.command.Stderr = logFile, logFile
	if child.logOffset, err = logFile.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	started := make(chan error)
	go c.superviseProcess(id, child, started)
	if err := <-started; err != nil {
		return err
	}
	c.processes[id] = child
	return nil
}

// NewCommand returns a command that runs the edgechase binary and does not outlive this process. It also ends with
// the thread that starts it, so with Options.PrepareNodeThread the caller must keep that thread locked.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(c.options.Executable, arguments...)
	command.SysProcAttr = newProcessAttributes()
	return command
}

func (c *Cluster) newNodeCommand(id model.NodeID) *exec.Cmd {
	command := c.NewCommand("node", "--config", cmp.Or(c.nodeConfigPaths[id], c.ConfigPath),
		"--id", fmt.Sprint(id), "--data-dir", c.GetNodeDirectory(id))
	command.Path = cmp.Or(c.nodeExecutables[id], command.Path)
	if caps := c.options.DiskCaps; caps != (diskio.Caps{}) && c.options.DiskCapNodes.HasNode(id) {
		command.Args = append(command.Args, "--disk-mib-s", fmt.Sprint(caps.MiBPerSecond), "--disk-iops", fmt.Sprint(caps.IOPS),
			"--disk-read-latency", caps.ReadLatency.String(), "--disk-queue-depth", fmt.Sprint(caps.QueueDepth), "--disk-time-slice", caps.TimeSlice.String())
	}
	return command
}

// superviseProcess starts child, sends the result to started, and records how it exits.
func (c *Cluster) superviseProcess(id model.NodeID, child *process, started chan<- error) {
	// The parent-death signal is sent when the thread that started the child exits.
	runtime.LockOSThread()
	var err error
	if prepareThread := c.options.PrepareNodeThread; prepareThread != nil {
		err = prepareThread(id)
	} else {
		defer runtime.UnlockOSThread()
	}
	if err == nil {
		err = child.command.Start()
	}
	started <- err
	if err != nil {
		return
	}
	_ = child.command.Wait() // ProcessState has the result
	state := child.command.ProcessState
	// Checking the exit code catches a panic that races with a requested kill.
	if !child.isExitExpected.Load() || state.ExitCode() > 0 {
		c.recordUnexpectedExit(UnexpectedExit{id, state.String(), readLogExcerpt(c.GetLogPath(id), child.logOffset)})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.processes, id)
}

func (c *Cluster) recordUnexpectedExit(exit UnexpectedExit) {
	c.mutex.Lock()
	c.unexpectedExits = append(c.unexpectedExits, exit)
	c.mutex.Unlock()
	if c.options.OnUnexpectedExit != nil {
		c.options.OnUnexpectedExit(exit)
	}
}

var panicPattern = regexp.MustCompile(`(?m)^(panic|fatal error): `)

// readLogExcerpt returns the start of a panic after offset in the file at path, or else the file's end.
func readLogExcerpt(path string, offset int64) string {
	const excerptBytes = 3000
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	content = content[min(int(offset), len(content)):]
	start := max(len(content)-excerptBytes, 0)
	if match := panicPattern.FindIndex(content); match != nil {
		start = match[0]
	}
	return strings.TrimSpace(string(content[start:min(start+excerptBytes, len(content))]))
}
