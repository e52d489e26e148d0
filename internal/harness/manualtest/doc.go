// Package manualtest tests the links of the manual and the index of the journal.
package manualtest
