package coordinator

import (
	"fmt"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

// checkCallLimits runs before any part of call is copied. Its errors name no element count, because the gateway truncates longer lists.
func checkCallLimits(call *pb.Call) ending {
	switch {
	case len(call.GetKeys()) > model.MaxTxnLocks:
		return makeInvalid("call has more than %d keys, the limit of a transaction's locks", model.MaxTxnLocks)
	case len(call.GetSteps()) > model.MaxTxnLocks:
		return makeInvalid("call has more than %d steps, the limit for one call", model.MaxTxnLocks)
	case len(call.GetWrites()) > model.MaxTxnLocks:
		return makeInvalid("call has more than %d writes, the limit for one transaction", model.MaxTxnLocks)
	case call.GetOperation() == pb.Operation_OPERATION_COMMIT_STEPS: // Its commit checks them only after the waits for its locks.
		_, end := checkWrites(call.GetWrites())
		return end
	default:
		return ending{}
	}
}

// checkWrites returns the size of the keys and values of writes, unless they exceed a limit.
func checkWrites(writes []*pb.Write) (writeBytes int, end ending) {
	if len(writes) > model.MaxTxnLocks {
		return 0, makeInvalid("commit has %d writes; the limit is %d", len(writes), model.MaxTxnLocks)
	}
	for index, write := range writes {
		if end := checkKey("writes", index, write.GetKey()); end.outcome != model.OutcomeOpen && !model.IsRequestRecordKey(write.GetKey()) { // No client can lock one.
			return 0, end
		}
		if size := len(write.GetValue()); size > model.MaxValueBytes {
			return 0, makeInvalid("writes[%d]: value has %d bytes; the limit is %d", index, size, model.MaxValueBytes)
		}
		writeBytes += len(write.GetKey()) + len(write.GetValue())
	}
	if writeBytes > model.MaxTxnWriteBytes {
		return 0, makeInvalid("writes have %d bytes; the limit is %d", writeBytes, model.MaxTxnWriteBytes)
	}
	return writeBytes, ending{}
}

func makeInvalid(format string, arguments ...any) ending {
	return ending{outcome: model.OutcomeInvalidArgument, detail: fmt.Sprintf(format, arguments...)}
}

func checkKey(field string, index int, key []byte) ending {
	if len(key) == 0 || len(key) > model.MaxKeyBytes {
		return makeInvalid("%s[%d]: key has %d bytes; it must have 1 to %d", field, index, len(key), model.MaxKeyBytes)
	}
	return ending{}
}
