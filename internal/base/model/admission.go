package model

// MaxBacklogClasses is the number of elements of pb.SessionRequest.Backlogs that a node reads.
const MaxBacklogClasses = 256

// AdmissionTimeoutDetail formats the detail of an OutcomeLockTimeout before the first lock request, from its key.
const AdmissionTimeoutDetail = "the request for key %q was not admitted within the lock timeout, because its class is congested"
