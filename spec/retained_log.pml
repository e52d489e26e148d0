/* One replica that retains committed entries, and installs copies that any earlier leader may have begun.
 * Its retained files may be those of any earlier time, also from before an override or from another history.
 *
 * P5: it serves and replays only the group's entries, and a copy removes none that it has acknowledged. */
#include "common.h"

#define LAST_INDEX 3
#define ENTRY(history, term) ((history) * 4 + (term))
#define TERM(entry) ((entry) % 4)

typedef Files { byte baseIndex, lastIndex; bit history; byte entries[LAST_INDEX + 1] }

/* The group's committed log. An override continues a prefix of it in a later term. */
byte committed[LAST_INDEX + 1], commitIndex, term = 1;
bit history;
/* The replica has the committed entries after baseIndex through lastIndex in memory, and its rows hold those through rowsIndex. */
byte baseIndex, lastIndex, rowsIndex, acknowledgedIndex;
bool isDamaged;
Files files, backup;
byte index;

#ifdef BUG_IGNORE_HISTORY
#define IS_SAME_HISTORY true
#else
#define IS_SAME_HISTORY (files.history == history)
#endif
#ifdef BUG_IGNORE_TERM
#define IS_SAME_TERM true
#else
#define IS_SAME_TERM (TERM(files.entries[files.lastIndex]) == TERM(committed[files.lastIndex]))
#endif
#define IS_USABLE (files.baseIndex < files.lastIndex && baseIndex <= files.lastIndex && files.lastIndex <= lastIndex && IS_SAME_HISTORY && IS_SAME_TERM)
#define RETAINED_BASE (IS_USABLE -> MIN(files.baseIndex, baseIndex) : baseIndex)

inline copyFiles(target, source) {
	target.baseIndex = source.baseIndex; target.lastIndex = source.lastIndex; target.history = source.history;
	for (index : 0 .. LAST_INDEX) { target.entries[index] = source.entries[index] }
	index = 0
}

inline continueFrom(position) { baseIndex = position; lastIndex = position; rowsIndex = position; isDamaged = false }

inline retainEntry() {
	WHEN(!IS_USABLE, files.baseIndex = baseIndex; files.lastIndex = baseIndex; files.history = history);
	WHEN(files.lastIndex < lastIndex, files.lastIndex++; files.entries[files.lastIndex] = committed[files.lastIndex])
}

inline installCopy(position) {
	if
	:: position > lastIndex -> continueFrom(position)
#ifdef BUG_REPAIR_DISCARDS_LOG
	:: position < baseIndex && isDamaged -> continueFrom(position)
#else
	:: position <= lastIndex && position >= RETAINED_BASE && isDamaged -> rowsIndex = position; isDamaged = false
#endif
	:: else
	fi
}

active proctype replica() {
	byte position;
end:
	do
	:: ACTION(commitIndex < LAST_INDEX, commitIndex++; committed[commitIndex] = ENTRY(history, term))
	:: ACTION(lastIndex < commitIndex, lastIndex++; acknowledgedIndex = lastIndex)
	:: ACTION(baseIndex < lastIndex, retainEntry())
	:: ACTION(baseIndex < lastIndex, baseIndex++) /* with or without a hold */
	:: ACTION(files.baseIndex < files.lastIndex, files.baseIndex++)
	:: ACTION(true, copyFiles(backup, files))
	:: ACTION(true, copyFiles(files, backup))
	:: ACTION(!isDamaged, isDamaged = true)
	:: atomic { commitIndex > 0 -> select (position : 1 .. commitIndex); installCopy(position); position = 0 }
	:: atomic { term == 1 -> select (position : 0 .. commitIndex); /* an override, and the copy that follows it */
		term++; commitIndex = position; acknowledgedIndex = position; continueFrom(position); position = 0 }
	:: ACTION(history == 0, history = 1; term = 1; commitIndex = 0; acknowledgedIndex = 0; continueFrom(0))
	:: d_step { !isDamaged && rowsIndex < baseIndex && rowsIndex >= RETAINED_BASE ->
		REACH(replay); rowsIndex++; REQUIRE(P5, files.entries[rowsIndex] == committed[rowsIndex]) }
	:: d_step { true -> REQUIRE(P5, lastIndex >= acknowledgedIndex);
		for (index : RETAINED_BASE + 1 .. baseIndex) { REQUIRE(P5, files.entries[index] == committed[index]) }
		index = 0 }
	od
}
