package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/placement"
)

const defaultConcurrentMoves = 16

// operation is the body of a command that uses a placement.Operator. The view, unless it is nil, and the message are printed.
type operation func(context.Context, *placement.Operator) (view *placement.View, message string, err error)

// operatorFlags are shared by the commands that use a placement.Operator.
type operatorFlags struct {
	options placement.Options
	timeout time.Duration
}

// bindOperation makes command run operate, and registers --config and --timeout.
func bindOperation(command *cobra.Command, operate operation) *operatorFlags {
	f := &operatorFlags{options: placement.Options{MaxConcurrentMoves: defaultConcurrentMoves}}
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error { return f.runOperation(command, operate) }
	registerConfigFlag(command, &f.options.ConfigPath)
	command.Flags().DurationVar(&f.timeout, "timeout", time.Hour,
		"fail after this time; repeating the command continues the operation")
	return f
}

// bindMoveOperation is bindOperation for a command that moves shards.
func bindMoveOperation(command *cobra.Command, operate operation) {
	f := bindOperation(command, operate)
	command.Flags().IntVar(&f.options.MaxConcurrentMoves, "parallel",
		defaultConcurrentMoves, "number of shards that move at one time")
}

func (f *operatorFlags) runOperation(command *cobra.Command, operate operation) error {
	if f.timeout <= 0 {
		return usageError{fmt.Errorf("--timeout is %v; expected a positive duration", f.timeout)}
	}
	if f.options.MaxConcurrentMoves <= 0 {
		return usageError{fmt.Errorf("--parallel is %d; expected at least 1", f.options.MaxConcurrentMoves)}
	}
	f.options.Progress = command.ErrOrStderr()
	operator, err := placement.NewOperator(f.options)
	if err != nil {
		return usageError{err}
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeoutCause(command.Context(), f.timeout, fmt.Errorf("--timeout %v expired", f.timeout))
	defer cancel()
	view, message, err := operate(ctx, operator)
	if errors.Is(err, placement.ErrInvalidRequest) {
		return usageError{err}
	}
	if err == nil && view != nil {
		err = view.WriteTable(command.OutOrStdout())
	}
	if err == nil {
		_, err = fmt.Fprintln(command.OutOrStdout(), message)
	}
	return err
}

// machineFlags describe the machine of one node.
type machineFlags struct {
	id         uint32
	host       string
	listenHost string
	zone       string
}

func (f *machineFlags) register(command *cobra.Command, idUsage string) {
	command.Flags().Uint32Var(&f.id, "node", 0, idUsage)
	command.Flags().StringVar(&f.host, "host", "",
		fmt.Sprintf("`HOST[:PORT]` of the machine; it uses PORT (default %d) and the next two ports", config.DefaultBasePort))
	command.Flags().StringVar(&f.listenHost, "listen-host", "", "host that the node binds instead of its own, such as 0.0.0.0")
	command.Flags().StringVar(&f.zone, "zone", "", "zone of the machine, if the nodes have zones; a replaced node otherwise keeps its own")
	requireFlags(command, "host")
}

func (f *machineFlags) buildNode() (config.Node, error) {
	nodes, err := config.ParseHosts([]string{f.host})
	if err != nil {
		return config.Node{}, usageError{fmt.Errorf("--host: %w", err)}
	}
	nodes[0].ID, nodes[0].ListenHost, nodes[0].Zone = model.NodeID(f.id), f.listenHost, f.zone
	return nodes[0], nil
}

// parseNodeIDs converts the values of --node.
func parseNodeIDs(values []uint) (ids []model.NodeID, _ error) {
	for _, value := range values {
		if value == 0 || value > model.MaxNodeID {
			return nil, usageError{fmt.Errorf("--node is %d; expected 1 to %d", value, model.MaxNodeID)}
		}
		ids = append(ids, model.NodeID(value))
	}
	return ids, nil
}
