// Package e2e tests the public client, the gRPC API and the shell against real node processes.
package e2e
