// Package manualtest tests the links and the index of the manual, the index of the journal, and that the commands, flags,
// settings and tests that the manual names exist.
package manualtest
