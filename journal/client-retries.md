# Errors and retries in RunTransaction

## Errors from inconsistent reads

A failover ends a lock without notice, and only the commit checked the tokens. An application error skipped that check. It now
ends the attempt with a commit without writes, which needs no new operation and works for gRPC clients too. A panic is recovered only
if the attempt is retryable, so other panics keep their stack.

After a failed call the locks are gone, and nothing can be validated. Returning both errors was rejected: "read two accounts, try an
overdraft account without waiting, report insufficient funds" would still be wrong. The call's error is returned unless the application's wraps it.

## Upgraders of one row

3,000 goroutines each `Get` and then `Put` one row twice, on 5 nodes and 10 cores of a busy machine:

| | Attempts | Most per call | Failed calls | Time |
|---|---|---|---|---|
| 300e835, one run | 114,190 | 20 | 3,675 | 18.6 s |
| A retry reads upgraded keys exclusively, two runs | 11,764 and 11,977 | 2 | 0 | 11.1 and 13.9 s |

The retry waits without holding a lock, so it is in no cycle.

## Retry budget

2,000 calls start while their node refuses all new transactions for 3 s (one run each):

| | Attempts in those 3 s | Time to finish afterwards | Failed calls |
|---|---|---|---|
| 300e835 | 18,404 | 0.93 s | 0 |
| Budget | 2,229 | 0.99 s | 0 |

A retry over the budget is skipped, and the call waits for its next backoff. Failing it at once was not built, because a short burst
would become thousands of errors. A served retry earns two, or a backlog would drain only at the minimum rate. Deadlock retries are exempt:
the upgraders above need one each.
