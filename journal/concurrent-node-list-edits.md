# Concurrent `add-node` commands overwrote each other

**Found by** an independent model tester of the operator's tools. Two commands on one cluster.yaml both chose ID 4 and wrote revision 1. One reported success while the file named the other's host.

**Cause.** Each read the file once, and later replaced its node list without a lock or a check.

**Fix.** `SaveNodeList` locks the file, reads it again, and refuses a different list without a higher revision. The nodes' own check of that moved there. The refused command can be repeated.

**Test.** `TestOneOfConcurrentNodeListsOfARevisionIsSaved`.
