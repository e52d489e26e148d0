package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"
)

// FileName is the conventional name of the configuration file.
const FileName = "cluster.yaml"

// maxFileBytes is several times the size of a configuration with model.MaxNodeID nodes.
const maxFileBytes = 4 << 20

// Load reads and validates the configuration at path. Omitted settings get their
// defaults, and an address without a host gets the loopback address.
func Load(path string) (*Cluster, error) {
	content, err := readBoundedFile(path)
	if err != nil {
		return nil, err
	}
	cluster, err := parseCluster(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if cluster.CertificateDirectory != "" && !filepath.IsAbs(cluster.CertificateDirectory) {
		cluster.CertificateDirectory, err = filepath.Abs(filepath.Join(filepath.Dir(path), cluster.CertificateDirectory))
	}
	return cluster, err
}

func readBoundedFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if len(content) > maxFileBytes {
		err = fmt.Errorf("%s: the file exceeds the limit of %d bytes", path, maxFileBytes)
	}
	return content, errors.Join(err, file.Close())
}

func parseCluster(content []byte) (*Cluster, error) {
	cluster := NewDefault()
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(cluster); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.Join(errors.New("expected exactly one YAML document"), err)
	}
	// Only a Decoder detects unknown fields, and only a Node can be edited, so the content is decoded twice.
	var document yaml.Node
	if err := cmp.Or(yaml.Unmarshal(content, &document), normalizeIntegers(&document), document.Decode(cluster)); err != nil {
		return nil, err
	}
	cluster.applyDerivedDefaults()
	return cluster, cluster.Validate()
}

// applyDerivedDefaults sets the defaults that depend on other fields.
func (c *Cluster) applyDerivedDefaults() {
	hasGaps := false
	for index := range c.Nodes {
		node := &c.Nodes[index]
		hasGaps = hasGaps || int(node.ID) > len(c.Nodes)
		for _, field := range node.listAddressFields() {
			*field.address = addDefaultHost(*field.address)
		}
	}
	if c.InitialNodeCount == 0 && !hasGaps {
		c.InitialNodeCount, c.isInitialNodeCountGuessed = len(c.Nodes), c.Revision > 0
	}
}

// LoadWithPlacement is Load for callers that depend on InitialNodeCount. With a wrong value, they would expect shards on other nodes.
func LoadWithPlacement(path string) (*Cluster, error) {
	cluster, err := Load(path)
	if err == nil && cluster.isInitialNodeCountGuessed {
		return nil, fmt.Errorf("%s: initial_nodes is missing, and revision is %d; set it to the number of nodes with which "+
			"the cluster was created, as in identity.json of the oldest node's data directory", path, cluster.Revision)
	}
	return cluster, err
}

// Save validates the configuration and atomically replaces the file at path.
// A CertificateDirectory below the file's directory is written as a relative path.
func (c *Cluster) Save(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	saved := *c
	if relative, err := filepath.Rel(directory, c.CertificateDirectory); err == nil && filepath.IsLocal(relative) {
		saved.CertificateDirectory = relative
	}
	var document, defaults yaml.Node
	if err := errors.Join(document.Encode(saved), defaults.Encode(NewDefault())); err != nil {
		return err
	}
	removeLaterDefaults(&document, &defaults)
	var content bytes.Buffer
	if err := encodeYAML(&content, &document); err != nil {
		return err
	}
	return replaceFile(path, content.Bytes())
}

// WriteYAML writes the configuration to output in the format that Load reads.
func (c *Cluster) WriteYAML(output io.Writer) error { return encodeYAML(output, c) }

func encodeYAML(output io.Writer, value any) error {
	encoder := yaml.NewEncoder(output)
	encoder.SetIndent(2)
	return errors.Join(encoder.Encode(value), encoder.Close())
}
