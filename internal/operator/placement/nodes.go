package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
)

// AddNode issues the certificate of node and adds it to the node list. An ID of 0 selects the ID of
// the listed node with the same peer address, or else one that was never used. It returns the ID.
func (o *Operator) AddNode(ctx context.Context, node config.Node) (model.NodeID, error) {
	nodes := slices.Clone(o.cluster.Nodes)
	if index := slices.IndexFunc(nodes,
		func(listed config.Node) bool { return listed.PeerAddress == node.PeerAddress }); index >= 0 {
		node.ID = cmp.Or(node.ID, nodes[index].ID)
	}
	node.ID = cmp.Or(node.ID, o.cluster.GetHighestNodeID()+1)
	if !slices.Contains(nodes, node) {
		nodes = append(nodes, node)
	}
	if err := o.validateNodes(nodes); err != nil {
		return 0, err
	}
	view, err := o.requirePrecondition(ctx, (*View).checkLeaders)
	if err != nil {
		return 0, err
	}
	if err := o.issueCertificate(node); err != nil {
		return 0, err
	}
	return node.ID, o.publishNodes(ctx, view, nodes)
}

// issueCertificate keeps a certificate that an interrupted run has issued.
func (o *Operator) issueCertificate(node config.Node) error {
	if o.cluster.CertificateDirectory == "" {
		return nil
	}
	authority, err := pki.LoadAuthority(o.cluster.CertificateDirectory)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if _, err := authority.IssueNodeCertificate(node); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// ReplaceNode gives a stopped node the addresses of replacement, which has the same ID.
func (o *Operator) ReplaceNode(ctx context.Context, replacement config.Node) error {
	ids := []model.NodeID{replacement.ID}
	nodes, err := o.editNodes(ids, func(node *config.Node) {
		replacement.IsDrained = node.IsDrained
		replacement.ListenHost = cmp.Or(replacement.ListenHost, node.ListenHost)
		replacement.Zone = cmp.Or(replacement.Zone, node.Zone)
		*node = replacement
	})
	if err != nil {
		return err
	}
	view := fetchView(ctx, o.client)
	if !slices.ContainsFunc(view.nodes, func(node nodeView) bool { return node.err == nil }) {
		return fmt.Errorf("no node responds: %w", view.nodes[0].err)
	}
	if err := cmp.Or(view.checkCompatibility(), view.checkNodesStopped(ids)); err != nil {
		return err
	}
	return o.publishNodes(ctx, view, nodes)
}

// SetDrained moves all replicas off the nodes, or lets them host replicas again.
func (o *Operator) SetDrained(ctx context.Context, ids []model.NodeID, isDrained bool) (*View, error) {
	nodes, err := o.editNodes(ids, func(node *config.Node) { node.IsDrained = isDrained })
	if err != nil {
		return nil, err
	}
	return o.rebalanceOnto(ctx, nodes)
}

// RemoveNodes recreates the remaining replicas of stopped nodes elsewhere, and then removes the nodes from the list.
func (o *Operator) RemoveNodes(ctx context.Context, ids []model.NodeID) (*View, error) {
	ids = slices.DeleteFunc(slices.Clone(ids), o.isRemoved)
	if err := fetchView(ctx, o.client).checkNodesStopped(ids); err != nil {
		return nil, err
	}
	view, err := o.SetDrained(ctx, ids, true)
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(slices.Clone(o.cluster.Nodes),
		func(node config.Node) bool { return slices.Contains(ids, node.ID) })
	if err := o.publishNodes(ctx, view, nodes); err != nil {
		return nil, err
	}
	return o.WaitUntilHealthy(ctx)
}

func (o *Operator) newUnlistedNodeError(id model.NodeID) error {
	return fmt.Errorf("%w: %s does not list node %d", ErrInvalidRequest, o.options.ConfigPath, id)
}

func (o *Operator) isRemoved(id model.NodeID) bool {
	_, isListed := o.cluster.FindNode(id)
	return !isListed && id <= o.cluster.GetHighestNodeID()
}

// editNodes returns a valid copy of the node list in which edit was applied to each of ids.
func (o *Operator) editNodes(ids []model.NodeID, edit func(*config.Node)) ([]config.Node, error) {
	nodes := slices.Clone(o.cluster.Nodes)
	for _, id := range ids {
		index := slices.IndexFunc(nodes, func(node config.Node) bool { return node.ID == id })
		if index < 0 {
			return nil, o.newUnlistedNodeError(id)
		}
		edit(&nodes[index])
	}
	return nodes, o.validateNodes(nodes)
}

func (o *Operator) validateNodes(nodes []config.Node) error {
	if err := o.cluster.ReviseNodes(nodes).Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return nil
}

func (o *Operator) publishNodes(ctx context.Context, view *View, nodes []config.Node) error {
	return o.publishList(ctx, view, o.cluster.ReviseNodes(nodes).GetNodeList())
}

// publishList writes list to the operator's file and distributes them. It refuses to
// overwrite a list that view shows to have diverged from the operator's.
func (o *Operator) publishList(ctx context.Context, view *View, list config.NodeList) error {
	digest := o.cluster.GetNodeList().ComputeDigest()
	for _, node := range view.nodes {
		if node.err == nil && node.placement.Revision == o.cluster.Revision && node.placement.NodeListDigest != digest {
			return fmt.Errorf("node %d and %s list different nodes at revision %d; use the correct file and increase its revision",
				node.ID, o.options.ConfigPath, o.cluster.Revision)
		}
	}
	if list.Revision != o.cluster.Revision {
		if err := config.SaveNodeList(o.options.ConfigPath, list); err != nil {
			return err
		}
		o.cluster.SetNodeList(list)
		o.printProgress("wrote revision %d of the node list to %s", list.Revision, o.options.ConfigPath)
	}
	return o.distributeNodeList(ctx)
}
