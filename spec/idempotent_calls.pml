/*
 * Three calls with one idempotency key run at once on different coordinators. Each increments a fee, and then withdraws
 * from a balance, which may be too low until a deposit. The record is on the balance's shard or on another. Calls
 * are staged, with or without a delegation, become victims and are retried. Leaders and coordinators fail, replies
 * are lost, and the record expires. Between two expiries, one call takes effect, and every reply has its result.
 */
#include "common.h"

#define CALL_COUNT 3
#define MAX_FAULTS 2
#define MAX_RETRIES 2
#define NOBODY 255

/* A result names its call, how often the record had expired, and whether the withdrawal succeeded. */
#define NO_RESULT 0
#define EMPTY_RESULT 1
#define MAKE_RESULT(call, has_succeeded) (2 + (expiry_count * CALL_COUNT + call) * 2 + (has_succeeded))
#define HAS_SUCCEEDED(result) ((result) % 2 == 1)

mtype = { idle, duplicate, has_record, has_rows, voted, prepared, committed, aborted, ended };
mtype state[CALL_COUNT] = idle;
byte result[CALL_COUNT];

/* The shards. Only record, balance, fees and a prepared lock are durable. */
bool is_one_shard, is_record_prepared;
byte record, staged_record, record_holder = NOBODY, row_holder = NOBODY, stager = NOBODY;
byte balance, fees;

/* The expirer has read found_record without a lock. */
bool is_expired, has_expirer_run;
byte found_record;

/* The true history. */
byte first_result, expiry_count, withdrawal_count, deposit_count, fault_count, retry_count;

#ifdef BUG_ANSWER_WITHOUT_VALIDATION
#define IS_READ_VALID(call) true
#else
#define IS_READ_VALID(call) (record_holder == call && staged_record == NO_RESULT)
#endif
#ifdef BUG_STAGE_EMPTY_RECORD
#define MAY_DELEGATE true
#else
#define MAY_DELEGATE (!is_one_shard)
#endif
#ifdef BUG_UNRECORDED_FAILURE
#define RECORDS_FAILURE false
#else
#define RECORDS_FAILURE true
#endif
#ifdef BUG_FAILURE_COMMITS_INCREMENT
#define FAILURE_FEE 1
#else
#define FAILURE_FEE 0
#endif
#ifdef BUG_PREPARE_RECORD_AHEAD
#define PREPARED_RESULT(call) EMPTY_RESULT
#else
#define PREPARED_RESULT(call) result[call]
#endif
#ifdef BUG_COMMIT_WITHOUT_RECORD_LOCK
#define HAS_RECORD_VOTE(call) (state[call] == prepared || state[call] == has_rows)
#else
#define HAS_RECORD_VOTE(call) (state[call] == prepared || state[call] == has_rows && is_one_shard && (record_holder == call || stager == call))
#endif
#ifdef BUG_UNCONDITIONAL_EXPIRY
#define IS_FOUND_RECORD true
#else
#define IS_FOUND_RECORD (record == found_record)
#endif

inline stage_commit(call, written_record) {
	stager = call; row_holder = NOBODY;
	WHEN(is_one_shard, staged_record = written_record; record_holder = NOBODY)
}

/* The reader of a staged record loses its lock with it. */
inline drop_staged_commit() {
	stager = NOBODY;
	WHEN(staged_record != NO_RESULT, staged_record = NO_RESULT; record_holder = NOBODY; REACH(staged_record_is_lost))
}

/* A prepared record is released once its primary cannot commit. */
inline abort_call(call) {
	WHEN(stager == call, drop_staged_commit());
	WHEN(record_holder == call, record_holder = NOBODY; is_record_prepared = false);
	WHEN(row_holder == call, row_holder = NOBODY);
	state[call] = aborted; result[call] = NO_RESULT
}

inline fix_result(call) { REQUIRE(P5, first_result == NO_RESULT); first_result = result[call]; is_expired = false }

#define IS_OPEN(call) (state[call] == duplicate || state[call] == has_record || state[call] == has_rows || \
	state[call] == voted || state[call] == prepared)
#define HAS_WITHDRAWN(call) (state[call] == has_rows && HAS_SUCCEEDED(result[call]))
#define MAY_LOCK_ROW(call) (state[call] == has_record && row_holder == NOBODY && stager == NOBODY)

/* A call's own reply has what fix_result has fixed, and may be lost. Any call may begin at any later time, as its repetition. */
#define RUN_CALL(call) \
	:: ACTION(state[call] == idle && record_holder == NOBODY, \
		record_holder = call; result[call] = (staged_record != NO_RESULT -> staged_record : record); \
		state[call] = (result[call] == NO_RESULT -> has_record : duplicate)) \
	:: ACTION(state[call] == duplicate && IS_READ_VALID(call), \
		REQUIRE(P5, result[call] == first_result); \
		WHEN(!HAS_SUCCEEDED(result[call]) && balance > 0, REACH(failure_outlasts_deposit)); \
		WHEN(record_holder == call, record_holder = NOBODY); state[call] = ended; result[call] = NO_RESULT) \
	:: ACTION(MAY_LOCK_ROW(call), row_holder = call; result[call] = MAKE_RESULT(call, balance > 0); state[call] = has_rows) \
	:: ACTION(MAY_LOCK_ROW(call) && balance > 0 && MAY_DELEGATE && (!is_one_shard || record_holder == call), \
		result[call] = MAKE_RESULT(call, true); state[call] = has_rows; stage_commit(call, EMPTY_RESULT); REACH(delegated_call)) \
	:: ACTION(HAS_WITHDRAWN(call) && row_holder == call && (!is_one_shard || record_holder == call), stage_commit(call, result[call])) \
	:: ACTION(HAS_WITHDRAWN(call) && !is_one_shard && record_holder == call, is_record_prepared = true; state[call] = prepared) \
	:: ACTION(HAS_SUCCEEDED(result[call]) && HAS_RECORD_VOTE(call) && (row_holder == call || stager == call), \
		fix_result(call); balance--; fees++; withdrawal_count++; \
		if \
		:: is_one_shard -> record = result[call]; staged_record = NO_RESULT; WHEN(record_holder == call, record_holder = NOBODY); \
			state[call] = ended; result[call] = NO_RESULT \
		:: else -> state[call] = committed \
		fi; row_holder = NOBODY; stager = NOBODY) \
	:: ACTION(state[call] == committed, \
		record = PREPARED_RESULT(call); record_holder = NOBODY; is_record_prepared = false; state[call] = ended; result[call] = NO_RESULT) \
	:: ACTION(state[call] == has_rows && !HAS_SUCCEEDED(result[call]) && row_holder == call, row_holder = NOBODY; state[call] = voted) \
	:: ACTION(state[call] == voted && record_holder == call, \
		fix_result(call); WHEN(RECORDS_FAILURE, record = result[call]); fees = fees + FAILURE_FEE; \
		record_holder = NOBODY; state[call] = ended; result[call] = NO_RESULT) \
	:: ACTION(IS_OPEN(call) && (state[call] == has_record || fault_count > 0), abort_call(call)) \
	:: ACTION(state[call] == aborted && retry_count < MAX_RETRIES, retry_count++; state[call] = idle) \
	:: ACTION(IS_OPEN(call) && fault_count < MAX_FAULTS && record_holder == call && !is_record_prepared, \
		fault_count++; record_holder = NOBODY; REACH(paused_coordinator_loses_record))

active proctype run_calls() {
	if :: is_one_shard = true :: skip fi;
end:
	do
	RUN_CALL(0)
	RUN_CALL(1)
	RUN_CALL(2)
	:: ACTION(deposit_count < 2 && row_holder == NOBODY && stager == NOBODY, deposit_count++; balance++)
	/* The balance's shard loses its leader. The loss of the record's lock alone is the last action of RUN_CALL. */
	:: ACTION(fault_count < MAX_FAULTS, fault_count++; row_holder = NOBODY; drop_staged_commit(); WHEN(is_one_shard, record_holder = NOBODY))
	:: ACTION(record != NO_RESULT && !is_expired && expiry_count < 2, is_expired = true)
	/* An expirer of an earlier leader may still have an earlier record. */
	:: ACTION(is_expired && found_record == NO_RESULT && !has_expirer_run, found_record = record; has_expirer_run = true)
	:: ACTION(record_holder == NOBODY && stager == NOBODY && record != NO_RESULT && (is_expired || found_record != NO_RESULT && IS_FOUND_RECORD),
		REQUIRE(P5, is_expired); record = NO_RESULT; first_result = NO_RESULT; is_expired = false; expiry_count++; REACH(record_expires))
	:: ACTION(true, REQUIRE(P5, fees == withdrawal_count && balance + withdrawal_count == deposit_count))
	od
}
