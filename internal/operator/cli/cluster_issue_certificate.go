package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
)

type issueCertificateFlags struct {
	configPath      string
	nodeID          uint32
	role            string
	commonName      string
	outputDirectory string
	validity        time.Duration
}

func newIssueCertificateCommand() *cobra.Command {
	var options issueCertificateFlags
	command := &cobra.Command{
		Use:   "issue-certificate --config FILE (--node ID | --role client|operator|monitor|reader)",
		Short: "Issue one more certificate with the cluster's ca.key",
		Long:  "Writes a new certificate and key, prints their paths, and never overwrites a file.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			paths, err := options.issueCertificate()
			if errors.Is(err, fs.ErrExist) {
				return usageError{fmt.Errorf("%w; choose another --output-dir", err)}
			} else if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), strings.Join(paths, "\n"))
			return err
		},
	}
	flags := command.Flags()
	registerConfigFlag(command, &options.configPath)
	flags.Uint32Var(&options.nodeID, "node", 0, "issue a certificate for this node, which cluster.yaml must list")
	flags.StringVar(&options.role, "role", "", `issue a "client" or "operator" certificate, or a read-only one: "monitor" for the admin port, "reader" for snapshots`)
	flags.StringVar(&options.commonName, "name", "", "common name of a --role certificate (default: the role)")
	flags.StringVar(&options.outputDirectory, "output-dir", "",
		"directory for the new files (default: the certificate directory)")
	flags.DurationVar(&options.validity, "validity", pki.DefaultValidity, "lifetime of the certificate")
	command.MarkFlagsOneRequired("node", "role")
	command.MarkFlagsMutuallyExclusive("node", "role")
	command.MarkFlagsMutuallyExclusive("node", "name")
	return command
}

func (f *issueCertificateFlags) issueCertificate() ([]string, error) {
	cluster, err := config.Load(f.configPath)
	if err != nil {
		return nil, usageError{err}
	}
	authority, err := f.loadAuthority(cluster)
	if err != nil {
		return nil, usageError{err}
	}
	switch role := pki.Role(f.role); role {
	case "":
		node, isListed := cluster.FindNode(model.NodeID(f.nodeID))
		if !isListed {
			return nil, usageError{fmt.Errorf("--node: %s does not list node %d; add it first", f.configPath, f.nodeID)}
		}
		return authority.IssueNodeCertificate(node)
	case pki.RoleClient, pki.RoleOperator, pki.RoleMonitor, pki.RoleReader:
		return authority.IssueUserCertificate(role, cmp.Or(f.commonName, f.role))
	default:
		return nil, usageError{fmt.Errorf("--role is %q; expected one of %q, or --node ID", role, pki.UserRoles)}
	}
}

func (f *issueCertificateFlags) loadAuthority(cluster *config.Cluster) (*pki.Authority, error) {
	if cluster.CertificateDirectory == "" {
		return nil, fmt.Errorf("%s has no certificate_directory", f.configPath)
	}
	if f.validity <= 0 {
		return nil, fmt.Errorf("--validity is %v; expected a positive duration", f.validity)
	}
	authority, err := pki.LoadAuthority(cluster.CertificateDirectory)
	if err != nil {
		return nil, err
	}
	authority.OutputDirectory = cmp.Or(f.outputDirectory, authority.OutputDirectory)
	authority.Validity = f.validity
	return authority, nil
}
