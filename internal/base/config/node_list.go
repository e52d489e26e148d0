package config

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/edgechase/edgechase/internal/base/model"
)

// NodeList holds the fields of Cluster that change while the cluster runs.
type NodeList struct {
	Revision      uint64       `yaml:"revision"`
	HighestNodeID model.NodeID `yaml:"highest_node_id"`
	Nodes         []Node       `yaml:"nodes"`
	// Replicas is 0 for the default.
	Replicas int `yaml:"replicas,omitempty" json:",omitempty"`
}

// GetNodeList returns the node list, which shares its Nodes with c.
func (c *Cluster) GetNodeList() NodeList {
	return NodeList{c.Revision, c.HighestNodeID, c.Nodes, omitDefaultFactor(c.Replicas)}
}

// SetNodeList replaces the node list.
func (c *Cluster) SetNodeList(list NodeList) {
	c.Revision = list.Revision
	c.HighestNodeID = list.HighestNodeID
	c.Nodes = list.Nodes
	c.Replicas = list.Replicas
}

// ComputeDigest returns a value that differs between different lists. It omits Replicas, which an operator edits without raising the revision.
func (l NodeList) ComputeDigest() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "{%d %d %v}", l.Revision, l.HighestNodeID, l.Nodes)))
}

// CheckNotOlder returns an error if l precedes known. A manual edit may add a node without
// increasing the revision, so the highest node ID orders the lists of one revision.
func (l NodeList) CheckNotOlder(known NodeList) error {
	if l.Revision < known.Revision {
		return fmt.Errorf("revision is %d, which is older than revision %d", l.Revision, known.Revision)
	}
	if l.Revision == known.Revision && l.getHighestNodeID() < known.getHighestNodeID() {
		return fmt.Errorf("nodes lacks node %d, which revision %d already had; increase revision to remove it",
			known.getHighestNodeID(), known.Revision)
	}
	return nil
}

func (l NodeList) getHighestNodeID() model.NodeID {
	highest := l.HighestNodeID
	for _, node := range l.Nodes {
		highest = max(highest, node.ID)
	}
	return highest
}

// GetHighestNodeID returns the highest ID that any node has had.
func (c *Cluster) GetHighestNodeID() model.NodeID {
	return max(c.GetNodeList().getHighestNodeID(), model.NodeID(c.InitialNodeCount))
}

// HasInitialNodeList reports whether the node list is the one with which the cluster was created.
// An operator moves replicas only after it has changed.
func (c *Cluster) HasInitialNodeList() bool {
	return c.Revision == 0 && len(c.Nodes) == c.InitialNodeCount && int(c.GetHighestNodeID()) == c.InitialNodeCount &&
		!slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.IsDrained })
}

// ReviseNodes returns a copy of c with the given nodes and the next revision, or c if they equal its own.
func (c *Cluster) ReviseNodes(nodes []Node) *Cluster {
	if slices.Equal(c.Nodes, nodes) {
		return c
	}
	revised := *c
	revised.SetNodeList(NodeList{c.Revision + 1, c.GetHighestNodeID(), nodes, c.Replicas})
	revised.HighestNodeID = revised.GetHighestNodeID()
	return &revised
}

// SaveNodeList atomically replaces the node list in the file at path. The other settings and their comments remain.
// It refuses a list that differs from the stored one without having a higher revision, also beside a concurrent writer.
func SaveNodeList(path string, list NodeList) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	lock, err := lockReplaceableFile(path)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	content, err := readBoundedFile(path)
	if err != nil {
		return err
	}
	if content, err = replaceNodeList(content, list); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return replaceFile(path, content)
}

func replaceNodeList(content []byte, list NodeList) ([]byte, error) {
	stored, err := parseCluster(content)
	if err != nil {
		return nil, err
	}
	if list.Revision <= stored.Revision && list.ComputeDigest() != stored.GetNodeList().ComputeDigest() {
		return nil, fmt.Errorf("the file already has other nodes at revision %d, so revision %d is not written; "+
			"another command has changed it, so wait for that one and repeat this one", stored.Revision, list.Revision)
	}
	// The default of initial_nodes depends on the node list, so it becomes explicit.
	fields := struct {
		InitialNodeCount int `yaml:"initial_nodes"`
		NodeList         `yaml:",inline"`
	}{stored.InitialNodeCount, list}
	var document, replacement yaml.Node
	if err := errors.Join(yaml.Unmarshal(content, &document), replacement.Encode(fields)); err != nil {
		return nil, err
	}
	for pair := range slices.Chunk(replacement.Content, 2) {
		setMappingValue(document.Content[0], pair[0], pair[1])
	}
	if list.Replicas == 0 {
		deleteMappingValue(document.Content[0], "replicas")
	}
	var edited bytes.Buffer
	if err := encodeYAML(&edited, &document); err != nil {
		return nil, err
	}
	_, err = parseCluster(edited.Bytes())
	return edited.Bytes(), err
}

func setMappingValue(mapping, key, value *yaml.Node) {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == key.Value {
			pair[1] = value
			return
		}
	}
	mapping.Content = append(mapping.Content, key, value)
}

func deleteMappingValue(mapping *yaml.Node, key string) {
	for index := 0; index < len(mapping.Content); index += 2 {
		if mapping.Content[index].Value == key {
			mapping.Content = slices.Delete(mapping.Content, index, index+2)
		}
	}
}

// ListNodeIDs returns the IDs of Nodes, in their order.
func (c *Cluster) ListNodeIDs() []model.NodeID {
	ids := make([]model.NodeID, len(c.Nodes))
	for index, node := range c.Nodes {
		ids[index] = node.ID
	}
	return ids
}
