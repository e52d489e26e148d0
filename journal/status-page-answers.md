# Wrong answers of the status page

**Found by** an independent model tester, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A victim "survived" | The search stopped at the transaction's first deadlock. | It looks for the abort, and says if that search was cut short. |
| A dead node was "ok" under a current time | A section with selected text was silently not updated. | The section says that it is paused. |
| A trend rose after a restart | Older sums lacked the restarted node. | That part is dashed and explained. |
| Old results had a current time, and unread shards gave "None found." | Only the header had a time, and errors did not suppress that text. | Results have their own time, and no denial beside an error. |
| A label in another case, or like an ID, was not found | Byte comparison; IDs were never searched for as text. | Any letter case matches. An ID that names nothing is searched for as text. |
| `ΟΔΟΣ` did not find `οδος`, nor `STRASSE` `straße` | Lower case has two sigmas, and ß has no upper case of one letter. | Unicode case folding (`TestTextMatchesInAnyLetterCase`). |
| 20 of 22 matches without a note; quotes matched prefixes | No check of the limit; quotes applied only to deadlocks. | A note, and one matcher for all three lists. |
| The idle time restarted after a failover | The new coordinator counted from the resume. | It counts from the last reply, whose timestamp the resume carries. |

**Cost.** An inexact search decodes every certificate that it reads, and a search by transaction ID reads twice.

**Tests.** Those of `dashboard/search_accuracy_test.go`, and `TestBrowserMarksPausedSectionsAndPartialTrends`.
