package replication

// HasLegacyHistory reports whether the shard with this checkpoint metadata may have been created by a release without history IDs.
func HasLegacyHistory(metadata []byte) bool {
	var stored checkpoint
	return decodeCheckpoint(metadata, &stored) != nil || !stored.history.isSet() || stored.history == getLegacyHistory()
}
