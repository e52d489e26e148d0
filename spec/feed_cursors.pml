/* A consumer that copies one counter from a snapshot and a shard's committed log. See journal/change-feed.md.
 * Transaction txn increments the counter by BIT(txn), so a value is the set of its writers.
 * A reader has no state but the cursor, and may start again after any change, on any replica, which may lack old entries.
 *
 * P5: the consumer gets each committed change after its snapshot once, in the log's order and with the right value, or an error. */
#include "common.h"

#define TXNS 3
#define MAX_ENTRIES 8

/* A Cut and a periodic Restate repeat the writes of the open prepares, a Cut only of those that its snapshot excludes. */
mtype = { Commit, Prepare, CommitPrepared, Cut, Restate, Seal };

/* For a Cut, included has the transactions that the snapshot adds until the Seal. */
typedef Entry { mtype kind; byte txn, sum, prepares, included }
Entry entries[MAX_ENTRIES + 1];
byte lastIndex, value, prepared, unsealed, cutIndex, sealIndex, restateIndex, snapshotValue;
bool hasRecovered;

/* The cursor. The reader scans from restartIndex, and sends the changes after sentIndex. */
byte restartIndex, sentIndex;
bool cursorHasRecovered, hasCursor, isRefused;
byte copiedValue;
hidden byte scanIndex, laterIndex, knownPrepares, skipped, sentValue, baseIndex, txnIndex, prepareIndexes[TXNS];

#define ENTRY entries[scanIndex]
#define IS_CHANGE(entry) (entry.kind == Commit || entry.kind == CommitPrepared)
/* Two entries stay free for the seal and the cut. */
#define HAS_SPACE (lastIndex + (cutIndex == 0) + (sealIndex == 0) < MAX_ENTRIES)
#define IS_NEW(txn) (!CONTAINS(value | prepared, txn))
/* The transactions are symmetric, so they begin in order. */
#define CAN_BEGIN(txn) (IS_NEW(txn) && (txn == 0 || !IS_NEW(txn - 1)) && HAS_SPACE)

inline appendEntry(entryKind, entryTxn) {
	lastIndex++;
	entries[lastIndex].kind = entryKind; entries[lastIndex].txn = entryTxn; entries[lastIndex].sum = value; entries[lastIndex].included = 0;
#ifdef BUG_NO_RESTATEMENT
	entries[lastIndex].prepares = 0
#else
	entries[lastIndex].prepares = (entryKind == Cut || entryKind == Restate -> prepared : 0)
#endif
}

inline appendChange(entryKind, txn) {
	INSERT(value, txn); REMOVE(prepared, txn);
	WHEN(CONTAINS(unsealed, txn), INSERT(snapshotValue, txn));
	appendEntry(entryKind, txn)
}

inline appendCut(includedTxns) {
	unsealed = includedTxns; snapshotValue = value;
	appendEntry(Cut, 0);
	entries[lastIndex].prepares = entries[lastIndex].prepares & ~includedTxns;
	entries[lastIndex].included = includedTxns; cutIndex = lastIndex
}

/* An increment that the snapshot excludes can precede an included one in the log. Its sum then lacks a delta that the consumer already has. */
inline addIncludedDeltas() {
#ifndef BUG_UNCORRECTED_SUM
	for (laterIndex : scanIndex + 1 .. sealIndex) {
		WHEN(IS_CHANGE(entries[laterIndex]) && CONTAINS(skipped, entries[laterIndex].txn), INSERT(sentValue, entries[laterIndex].txn); REACH(sum_is_corrected))
	}
#endif
	skip
}

inline sendChange() {
	REQUIRE(P5, ENTRY.kind == Commit || CONTAINS(knownPrepares, ENTRY.txn));
	sentValue = ENTRY.sum;
	addIncludedDeltas();
	REQUIRE(P5, !CONTAINS(copiedValue, ENTRY.txn) && sentValue == (copiedValue | BIT(ENTRY.txn)));
	copiedValue = sentValue
}

/* Advances the cursor by one entry, on a replica that has the entries after baseIndex. */
inline readEntry() {
	knownPrepares = 0; skipped = 0;
#ifdef BUG_SKIP_MISSING_ENTRIES
	sentIndex = MAX(sentIndex, baseIndex); restartIndex = MAX(restartIndex, baseIndex + 1);
#endif
#ifndef BUG_IGNORE_RECOVERY
	isRefused = cursorHasRecovered != hasRecovered;
#endif
	if
	:: isRefused || restartIndex <= baseIndex -> REACH(cursor_is_refused)
	:: else ->
		for (scanIndex : restartIndex .. sentIndex + 1) {
			if
			:: ENTRY.kind == Prepare -> INSERT(knownPrepares, ENTRY.txn); prepareIndexes[ENTRY.txn] = scanIndex
			:: ENTRY.kind == Cut || ENTRY.kind == Restate ->
				knownPrepares = knownPrepares | ENTRY.prepares;
				for (txnIndex : 0 .. TXNS - 1) { WHEN(CONTAINS(ENTRY.prepares, txnIndex), prepareIndexes[txnIndex] = scanIndex) }
				WHEN(ENTRY.kind == Cut, skipped = ENTRY.included)
#ifndef BUG_SKIP_AFTER_SEAL
			:: ENTRY.kind == Seal -> skipped = 0
#endif
			:: IS_CHANGE(ENTRY) ->
				WHEN(scanIndex > sentIndex && !CONTAINS(skipped, ENTRY.txn), sendChange());
				REMOVE(knownPrepares, ENTRY.txn)
			:: else
			fi
		}
		sentIndex++;
		restartIndex = sentIndex + 1;
#ifndef BUG_SINGLE_INDEX
		for (txnIndex : 0 .. TXNS - 1) { WHEN(CONTAINS(knownPrepares, txnIndex), restartIndex = MIN(restartIndex, prepareIndexes[txnIndex])) }
#endif
#ifndef BUG_RESTART_AFTER_CUT
		WHEN(sentIndex < sealIndex, restartIndex = cutIndex);
#endif
		WHEN(restartIndex == restateIndex && knownPrepares != 0, REACH(restatement_advances_cursor));
		REQUIRE(P5, sentIndex < sealIndex || copiedValue == entries[sentIndex].sum)
	fi
}

inline loseLastEntry() {
	hasRecovered = true;
	WHEN(entries[lastIndex].kind == Prepare, REMOVE(prepared, entries[lastIndex].txn));
	WHEN(entries[lastIndex].kind == CommitPrepared, INSERT(prepared, entries[lastIndex].txn));
	lastIndex--; value = entries[lastIndex].sum
}

active [TXNS] proctype runTransaction() {
end:	do
	:: ACTION(CAN_BEGIN(_pid), appendChange(Commit, _pid))
	:: ACTION(CAN_BEGIN(_pid), INSERT(prepared, _pid); appendEntry(Prepare, _pid))
	:: ACTION(CONTAINS(prepared, _pid) && HAS_SPACE, appendChange(CommitPrepared, _pid))
	/* An ordered transaction can also end without a commit, and run again under its ID after the seal. */
	:: ACTION(cutIndex == 0, appendCut(BIT(_pid) & ~value))
	od
}

active proctype runShard() {
end:	do
	:: ACTION(cutIndex == 0, appendCut(prepared))
	:: ACTION(cutIndex != 0 && sealIndex == 0 && (unsealed & prepared) == 0, unsealed = 0; appendEntry(Seal, 0); sealIndex = lastIndex)
	:: ACTION(cutIndex != 0 && restateIndex == 0 && prepared != 0 && HAS_SPACE, appendEntry(Restate, 0); restateIndex = lastIndex)
	:: ACTION(!hasRecovered && hasCursor && lastIndex > sealIndex, loseLastEntry())
	od
}

active proctype runConsumer() {
end:	do
	:: ACTION(sealIndex != 0 && !hasCursor, hasCursor = true; copiedValue = snapshotValue; restartIndex = cutIndex; sentIndex = cutIndex)
	/* No entry before the cut is retained. A rebuilt replica, or one at its retention limit, lacks later ones too. */
	:: ACTION(hasCursor && !isRefused && sentIndex < lastIndex, baseIndex = cutIndex - 1; readEntry())
	:: ACTION(hasCursor && !isRefused && sentIndex < lastIndex, baseIndex = lastIndex - 1; readEntry())
	od
}
