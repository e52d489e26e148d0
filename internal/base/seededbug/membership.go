package seededbug

// NoRelay breaks P5: a leader of five voters that has missed a restart counts the lost acknowledgments.
const NoRelay Bug = "no-relay"
