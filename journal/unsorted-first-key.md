# Admission took a call with unsorted keys for a blocked holder

- **Found by** the test of unread replies, whose keys were then reordered instead.
- **Symptom.** Of 600 readers of one held row, which held nothing, only about 100 were admitted in the first seconds.
- **Cause.** Admission counts a wait for any key but the first as that of a holder. It took the first key of the call, and not of the lock order.
- **Fix.** It takes the key that the call locks first.
- **Cost.** Two more hashes per key of a first call with several keys.
- **Test.** `TestUnreadRepliesAreBoundedAndDeliveredLater` has unsorted keys again.
