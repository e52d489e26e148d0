// Package manualtest tests the links of the manual, the index of the journal, and the names of the tests
// of known issues.
package manualtest
