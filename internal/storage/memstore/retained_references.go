package memstore

// AllowReferences implements storage.RetainedLog. This log copies all entries.
func (retainedLog) AllowReferences(bool) {}
