/*
 * Staging, resumes, lookups, operator cancels and intents together.
 *
 * The writer W has its primary on shard A, and needs the vote of shard B. The reader R holds a row on shard C, which
 * decides its commit, and waits for W's row on A. A may abort R as a victim. R has one coordinator for each generation.
 * A message is an action that stays enabled, so it may be late, repeated or lost. Only A has an explicit Raft log.
 */
#include "common.h"

#ifndef RESUMES
#define RESUMES 2
#endif
#ifndef FAILOVERS
#define FAILOVERS 1
#endif

mtype = { Unused, Open, Staged, Proposed, Committed, Aborted, Waiting, Holding, Voted, Released, Lost, Resuming, Ended, Canceled };
mtype = { CommitWriter, SetOwner, Revoke, ClearWitnesses };

/* Shard A. The state of R there is Waiting, Holding, Voted, Released or Lost. */
chan log = [RESUMES + 3] of { mtype, byte };
mtype writer = Open, reader_on_a = Waiting;
byte owner_on_a, applied_owner, failover_count;
bit is_revoked, has_read_write, was_granted, has_unknown_dependency, accepts_provisional;
bit has_witness_list = 1, has_intent, has_witnessed_intent, is_victim, has_intent_floor;
/* Shards B and C. */
mtype writer_on_b = Holding, reader_on_c = Holding;
byte owner_on_c;
/* Coordinators. claims has bit 0 once A has accepted the generation, and bit 1 once C has. */
mtype coordinator[RESUMES + 1] = Unused;
byte claims[RESUMES + 1], generation, commit_generation;
bool has_vote[RESUMES + 1], sends_releases[RESUMES + 1];
bit is_writer_committing, is_reader_committing, has_fault, is_cancel_requested, is_cancel_confirmed;
hidden mtype command;
hidden byte argument;

#ifdef BUG_RESUME_SKIPS_VOTE
#define CAN_REPEAT_VOTE true
#else
#define CAN_REPEAT_VOTE (writer != Proposed)
#endif
#ifdef BUG_IGNORE_PROPOSED_WITNESSES
#define IS_LIST_VALID has_witness_list
#else
#define IS_LIST_VALID (has_witness_list && !(log ?? [ClearWitnesses, 0]))
#endif
#ifdef BUG_FENCE_REVOKES_SURVIVOR
#define HAS_VOTED (reader_on_a == Voted && !is_revoked)
#else
#define HAS_VOTED (reader_on_a == Voted)
#endif
#ifdef BUG_PROVISIONAL_FOR_ALL
#define CAN_READ true
#else
#define CAN_READ (accepts_provisional || writer == Committed || writer == Aborted)
#endif

#define PROPOSE(kind, value) WHEN(!(log ?? [kind, eval(value)]), log ! kind(value))
#define IS_RUNNING(g) (coordinator[g] == Open || coordinator[g] == Resuming)
#define HAS_COMMIT_CALL(g) (is_reader_committing && g >= commit_generation)

inline fail_reader(g) {
	REQUIRE(P9, g < generation || has_fault || is_victim || is_cancel_requested);
	coordinator[g] = Ended;
	sends_releases[g] = true
}

inline end_replaced_owner(g) {
	coordinator[g] = Ended;
#ifdef BUG_REPLACED_RESUME_RELEASES
	sends_releases[g] = true
#endif
}

inline confirm_cancel() {
	REQUIRE(P5, reader_on_c != Committed);
	is_cancel_confirmed = 1
}

active [RESUMES + 1] proctype reader_coordinator() {
#define g _pid
end:	do
	/* Claims. The primary of an interrupted commit is asked first. */
	:: ACTION(coordinator[g] == Resuming && !CONTAINS(claims[g], 1),
		if
		:: reader_on_c == Committed -> coordinator[g] = Ended
		:: reader_on_c != Committed && owner_on_c > g -> end_replaced_owner(g)
		:: reader_on_c == Holding && owner_on_c <= g -> owner_on_c = g; INSERT(claims[g], 1)
		:: else -> fail_reader(g)
		fi)
	:: ACTION(coordinator[g] == Resuming && !CONTAINS(claims[g], 0) && (!HAS_COMMIT_CALL(g) || CONTAINS(claims[g], 1)),
		if
		:: applied_owner < g -> PROPOSE(SetOwner, g)
		:: applied_owner > g -> REACH(replaced_resume); end_replaced_owner(g)
		:: applied_owner == g && HAS_VOTED -> WHEN(CAN_REPEAT_VOTE, has_vote[g] = true; INSERT(claims[g], 0));
			WHEN(writer == Proposed, REACH(resumed_vote_waits));
			WHEN(is_revoked, REACH(survivor_resumes_commit))
		:: applied_owner == g && (reader_on_a == Waiting || reader_on_a == Holding) -> owner_on_a = g; INSERT(claims[g], 0)
		:: else -> fail_reader(g)
		fi)
	:: ACTION(coordinator[g] == Resuming && claims[g] == 3, coordinator[g] = Open; claims[g] = 0)
	/* A new epoch restores the wait or the lock. */
	:: ACTION(IS_RUNNING(g) && reader_on_a == Lost && g >= applied_owner && !is_revoked && !has_witnessed_intent &&
		(was_granted -> !has_unknown_dependency && (!has_read_write || writer == Committed) : !has_intent_floor),
		REQUIRE(P4, !is_victim); owner_on_a = g; reader_on_a = (was_granted -> Holding : Waiting))

	/* The commit. A keeps the request while W is staged, and the vote until W is applied. */
	:: ACTION(coordinator[g] == Open && HAS_COMMIT_CALL(g) && owner_on_a == g && reader_on_a == Holding && writer != Staged,
		if
		:: has_read_write && writer == Aborted -> fail_reader(g)
		:: else -> reader_on_a = Voted
		fi)
	:: ACTION(coordinator[g] == Open && owner_on_a == g && reader_on_a == Voted && writer != Proposed, has_vote[g] = true)
	:: ACTION(coordinator[g] == Open && has_vote[g] && owner_on_c == g && reader_on_c == Holding,
		REQUIRE(P5, (!has_read_write || writer == Committed) && !is_cancel_confirmed);
		reader_on_c = Committed; coordinator[g] = Ended)

	/* An operator's cancel, which may reach a replaced coordinator. */
	:: ACTION(IS_RUNNING(g) && !HAS_COMMIT_CALL(g) && !is_cancel_requested,
		is_cancel_requested = 1; coordinator[g] = Canceled; sends_releases[g] = true)
#ifdef BUG_UNCONFIRMED_CANCEL
	:: ACTION(coordinator[g] == Canceled, confirm_cancel())
#else
	:: ACTION(coordinator[g] == Canceled && owner_on_c <= g, confirm_cancel(); reader_on_c = Released)
#endif
	:: ACTION(sends_releases[g] && owner_on_c == g && reader_on_c == Holding, reader_on_c = Released)
	:: ACTION(sends_releases[g] && owner_on_a == g && (reader_on_a == Waiting || reader_on_a == Holding),
		if
		:: is_revoked -> reader_on_a = Released
		:: else -> PROPOSE(Revoke, 0)
		fi)
	od
#undef g
}

active proctype cluster() {
	atomic { if :: accepts_provisional = 1 :: skip fi; coordinator[0] = Open };
end:	do
	/* The client of R. */
	:: ACTION(generation < RESUMES && coordinator[generation] != Ended, generation++; coordinator[generation] = Resuming)
	:: ACTION(was_granted && !is_reader_committing, is_reader_committing = 1; commit_generation = generation)

	/* The commit of W. */
	:: ACTION(writer == Open, is_writer_committing = 1)
	:: ACTION(writer == Open && is_writer_committing, writer = Staged)
	:: ACTION(is_writer_committing && writer_on_b == Holding, writer_on_b = Voted)
	:: ACTION(writer == Staged && writer_on_b == Voted, writer = Proposed; log ! CommitWriter(0))
	:: ACTION(writer == Staged && writer_on_b == Released, writer = Aborted)

	/* A lookup of W at B asks the coordinator, and ends the lock itself only if that is silent. */
#ifdef BUG_LOOKUP_ABORTS_STAGED
	:: ACTION(writer_on_b == Holding, writer_on_b = Released)
#else
	:: ACTION(writer_on_b == Holding && !is_writer_committing, writer = Aborted; writer_on_b = Released)
	:: ACTION(writer_on_b == Holding, has_fault = 1; writer_on_b = Released)
#endif

	:: ACTION(reader_on_a == Waiting && writer != Open && CAN_READ,
		reader_on_a = Holding; was_granted = 1; has_read_write = (writer != Aborted); has_unknown_dependency = (writer == Staged);
		REQUIRE(P5, accepts_provisional || !has_read_write || writer == Committed))

	/* R as a candidate victim. A link reset clears the list of witnesses. */
	:: ACTION(reader_on_a == Waiting && !has_intent, has_intent = 1; PROPOSE(Revoke, 0))
	:: ACTION(reader_on_a == Waiting && has_intent, has_witnessed_intent = 1)
	:: ACTION(reader_on_a == Waiting && has_intent && (is_revoked || has_witnessed_intent && IS_LIST_VALID),
		WHEN(!is_revoked, REACH(abort_before_revocation)); is_victim = 1; reader_on_a = Released)
	:: ACTION(has_witness_list, PROPOSE(ClearWitnesses, 0))

	:: ACTION(len(log) > 0, log ? command(argument);
		if
		:: command == CommitWriter -> writer = Committed
		:: command == SetOwner -> applied_owner = MAX(applied_owner, argument)
		:: command == Revoke -> is_revoked = 1
		:: command == ClearWitnesses -> has_witness_list = 0
		fi)

	/* A loses its leader and the unapplied entries. The next leader may have restarted, and is then not listed. */
	:: atomic { failover_count < FAILOVERS ->
		if
		:: has_witnessed_intent = 0; has_intent_floor = has_intent_floor | has_witness_list
		:: is_revoked = is_revoked | has_witnessed_intent
		fi;
		d_step {
			failover_count++; has_fault = 1; has_intent = 0; has_witness_list = 0;
			do :: len(log) > 0 -> log ? _, _ :: else -> break od;
			WHEN(writer != Committed, writer = Aborted);
			WHEN(reader_on_a == Lost, is_revoked = 1); /* Only the directly preceding epoch's locks are restored. */
			reader_on_a = Lost
		} }
	od
}
