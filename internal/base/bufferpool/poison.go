//go:build poison

package bufferpool

// The tag makes a real node show a use after release at once. It is off because each release then
// writes its whole buffer. Turn it on for fault tests after a change of ownership. See journal/cost-of-a-commit.md.
func init() { isPoisoning = true }
