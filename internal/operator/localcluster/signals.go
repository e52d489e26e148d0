package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/node"
)

// stopTimeout is how long a node may take to exit after a signal.
const stopTimeout = time.Minute

// PauseNodes suspends the nodes with SIGSTOP, and waits until the signal has taken effect.
func (c *Cluster) PauseNodes(ids ...model.NodeID) error {
	if err := c.signalNodes(ids, syscall.SIGSTOP); err != nil {
		return err
	}
	for _, id := range ids {
		if child := c.findChild(id); child != nil {
			waitUntilSuspended(child.command.Process.Pid)
		}
	}
	return nil
}

// ResumeNodes undoes PauseNodes.
func (c *Cluster) ResumeNodes(ids ...model.NodeID) error {
	return c.signalNodes(ids, syscall.SIGCONT)
}

// KillNodes sends SIGKILL to all of the nodes, then waits until they have exited.
func (c *Cluster) KillNodes(ids ...model.NodeID) error {
	return errors.Join(c.signalNodes(ids, syscall.SIGKILL), c.waitUntilExited(ids))
}

// StopNodes sends SIGTERM to all of the nodes, then waits until they have exited.
// It returns an error if one fails or has to be killed.
func (c *Cluster) StopNodes(ids ...model.NodeID) error {
	exitCount := len(c.ListUnexpectedExits())
	if err := errors.Join(c.signalNodes(ids, syscall.SIGTERM), c.ResumeNodes(ids...), c.waitUntilExited(ids)); err != nil {
		return errors.Join(err, c.KillNodes(ids...))
	}
	return c.checkNoExitSince(exitCount)
}

// checkNoExitSince returns an error if there have been more than exitCount unexpected exits.
func (c *Cluster) checkNoExitSince(exitCount int) error {
	if exits := c.ListUnexpectedExits(); len(exits) > exitCount {
		return errors.New(exits[exitCount].String())
	}
	return nil
}

// signalNodes signals those of the nodes that run, whichever process started them.
func (c *Cluster) signalNodes(ids []model.NodeID, signal syscall.Signal) (joined error) {
	for _, id := range ids {
		var err error
		if child := c.findChild(id); child != nil {
			if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
				child.isExitExpected.Store(true)
			}
			err = child.command.Process.Signal(signal)
		} else if pid := c.findRunningPID(id); pid != 0 {
			err = syscall.Kill(pid, signal)
		}
		if err != nil && !errors.Is(err, os.ErrProcessDone) && !errors.Is(err, syscall.ESRCH) {
			joined = errors.Join(joined, fmt.Errorf("send signal %d to node %d: %w", signal, id, err))
		}
	}
	return joined
}

func (c *Cluster) waitUntilExited(ids []model.NodeID) error {
	deadline := time.Now().Add(stopTimeout)
	for _, id := range ids {
		for c.IsNodeRunning(id) {
			if time.Now().After(deadline) {
				return fmt.Errorf("node %d did not exit within %v", id, stopTimeout)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
	return nil
}

// IsNodeRunning reports whether node id has a process, which may be paused.
func (c *Cluster) IsNodeRunning(id model.NodeID) bool {
	return c.findChild(id) != nil || c.findRunningPID(id) != 0
}

// isLocked reports whether a process has an exclusive lock on path. A node locks its directory, even without node.pid.
func isLocked(path string) bool {
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	isFree, err := lock.TryRLock()
	return errors.Join(err, lock.Close()) == nil && !isFree
}

func (c *Cluster) findChild(id model.NodeID) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[id]
}

// findRunningPID returns the process ID in the node's node.pid, or 0 if the node does not run.
// A running node locks that file, so a stale and possibly reused ID is never returned.
func (c *Cluster) findRunningPID(id model.NodeID) int {
	path := filepath.Join(c.GetNodeDirectory(id), node.PIDFileName)
	if !isLocked(path) {
		return 0
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return 0
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	if err != nil {
		return 0
	}
	return max(pid, 0)
}
