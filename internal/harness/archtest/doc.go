// Package archtest tests the package boundaries that docs/architecture.md states.
package archtest
