/* The transfer of a replica copy: a sender that may give up and begin another with other content, a network
 * that may deliver any message of the past at any time, and a receiver whose writes and cookie lag behind it.
 *
 * P5: the receiver installs all pieces of one export in order, under a valid cookie; a sender counts only its own installed copy. */
#include "common.h"

#define TRANSFER_COUNT 2
/* Sequence 0 is the offer. */
#define LAST_SEQUENCE 2
#define PIECE(transfer, sequence) (((transfer) - 1) * (LAST_SEQUENCE + 1) + (sequence))

/* The sender has sent sentCount pieces of the transfer outgoing, which is open unless isFinished. */
byte outgoing = 1, sentCount;
bool isFinished;
/* The network has these sets of pieces, and of the transfers with each other message. */
byte pieces, opens, refusals, installations, cancels;
/* The receiver's transfer, or 0. It has receivedCount consecutive pieces, and the set earlyPieces of later ones. */
byte incoming, receivedCount, writtenCount, earlyPieces;
byte content[LAST_SEQUENCE + 1], installed;
/* The sender never learns a later cookie, so a revocation concerns all of its pieces. */
bool isRevoked;
byte index;

#ifdef BUG_ANY_TRANSFER
#define IS_KNOWN(transfer) (incoming != 0)
#else
#define IS_KNOWN(transfer) (incoming == (transfer))
#endif
#ifdef BUG_INSTALL_DURING_WRITES
#define IS_WRITTEN true
#else
#define IS_WRITTEN (writtenCount == receivedCount)
#endif
#ifdef BUG_COOKIE_ONLY_AT_ARRIVAL
#define CAN_INSTALL true
#else
#define CAN_INSTALL (!isRevoked)
#endif
#ifdef BUG_ANY_REPLY
#define IS_INSTALLED (installations != 0)
#else
#define IS_INSTALLED CONTAINS(installations, outgoing)
#endif

inline setIncoming(transfer) {
	incoming = transfer; receivedCount = 0; writtenCount = 0; earlyPieces = 0;
	for (index : 0 .. LAST_SEQUENCE) { content[index] = 0 }
	index = 0
}

inline handlePiece(transfer, sequence) {
	WHEN(sequence == 0 && incoming != transfer && !isRevoked, setIncoming(transfer));
	if
	:: isRevoked || !IS_KNOWN(transfer) -> INSERT(refusals, transfer)
	:: else ->
		WHEN(sequence >= receivedCount, content[sequence] = transfer; INSERT(earlyPieces, sequence));
		WHEN(sequence > receivedCount, REACH(early_piece));
		do
		:: CONTAINS(earlyPieces, receivedCount) -> REMOVE(earlyPieces, receivedCount); receivedCount++
		:: else -> break
		od;
		INSERT(opens, incoming)
	fi
}

inline installCopy() {
	REQUIRE(P5, writtenCount > LAST_SEQUENCE && !isRevoked);
	for (index : 0 .. LAST_SEQUENCE) { REQUIRE(P5, content[index] == incoming) }
	WHEN(incoming < outgoing, REACH(abandoned_copy_installed));
	INSERT(installed, incoming); INSERT(installations, incoming); setIncoming(0)
}

active proctype transfer() {
	byte number, sequence;
end:
	do
	:: ACTION(!isFinished && sentCount <= LAST_SEQUENCE && (sentCount == 0 || CONTAINS(opens, outgoing)),
		INSERT(pieces, PIECE(outgoing, sentCount)); sentCount++)
	:: ACTION(!isFinished && sentCount > LAST_SEQUENCE && IS_INSTALLED, REQUIRE(P5, CONTAINS(installed, outgoing)); isFinished = true)
	:: ACTION(!isFinished, isFinished = true) /* a refusal, a timeout or a restart */
	:: ACTION(isFinished && outgoing < TRANSFER_COUNT, outgoing++; sentCount = 0; isFinished = false)
	:: atomic { select (number : 1 .. TRANSFER_COUNT);
		WHEN(CONTAINS(opens, number) && (number != outgoing || isFinished), INSERT(cancels, number)); number = 0 }
	:: atomic { select (number : 1 .. TRANSFER_COUNT); select (sequence : 0 .. LAST_SEQUENCE);
		WHEN(CONTAINS(pieces, PIECE(number, sequence)), handlePiece(number, sequence)); number = 0; sequence = 0 }
	:: ACTION(writtenCount < receivedCount, writtenCount++)
	:: ACTION(receivedCount > LAST_SEQUENCE && IS_WRITTEN && CAN_INSTALL, installCopy())
	:: ACTION(incoming != 0 && CONTAINS(cancels, incoming) && receivedCount <= LAST_SEQUENCE, REACH(canceled); setIncoming(0))
	:: ACTION(incoming != 0, INSERT(refusals, incoming); setIncoming(0)) /* a timeout, a restart or malformed input */
	:: ACTION(!isRevoked, isRevoked = true)
	od
}
