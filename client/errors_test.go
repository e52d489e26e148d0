package client_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func TestAsyncErrorsKeepTheirFieldsAfterLaterReplies(t *testing.T) {
	node := &fakeNode{intercept: func(call *pb.Call, reply *pb.Reply) *pb.Reply {
		switch label := call.Label; {
		case label == "":
		case string(call.Keys[0]) == "cycle":
			reply.Outcome = pb.Outcome_OUTCOME_DEADLOCK
			reply.Deadlock = &pb.Deadlock{CertificateId: label, Members: []*pb.CycleMember{{TxnId: label, Label: label}}}
		default:
			reply.Outcome, reply.Detail = pb.Outcome_OUTCOME_LOCK_TIMEOUT, label
			reply.Conflict = &pb.LockConflict{HolderTxnId: label, HolderLabel: label}
		}
		return reply
	}}
	driver := newAsyncDriver(t, connectToFakes(t, client.Options{}, node))
	const txnCount = 8
	var deadlocks [txnCount]*client.DeadlockError
	var conflicts [txnCount]*client.LockConflictError
	for index := range txnCount {
		options := client.TxnOptions{Label: strconv.Itoa(index)}
		driver.Begin(options)
		require.ErrorAs(t, driver.lockKeys("cycle"), &deadlocks[index])
		driver.Begin(options)
		require.ErrorAs(t, driver.lockKeys("held"), &conflicts[index])
	}
	for index := range txnCount {
		label := strconv.Itoa(index)
		require.Equal(t, &client.DeadlockError{CertificateID: label, Cycle: []client.CycleMember{{TxnID: label, Label: label}}}, deadlocks[index])
		require.Equal(t, label, conflicts[index].HolderTxnID)
		require.Equal(t, label, conflicts[index].HolderLabel)
	}
}
