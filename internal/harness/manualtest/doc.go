// Package manualtest tests the links and the index of the manual, the index of the journal, and the names of the tests
// of known issues.
package manualtest
