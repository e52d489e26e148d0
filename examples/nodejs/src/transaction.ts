import { setTimeout as sleep } from "node:timers/promises";
import { type Deadlock, Operation, Outcome, type Reply, type Write } from "./generated/edgechase/v1/store_pb.js";
import type { CallFields, Session } from "./session.js";
import { decodeText, encodeText } from "./text.js";

const MAX_ATTEMPTS = 10;
const RETRYABLE_OUTCOMES = new Set([Outcome.DEADLOCK, Outcome.UNAVAILABLE, Outcome.LOCK_LOST, Outcome.OVERLOADED]);

export type TransactionOptions = Pick<CallFields, "label" | "priority" | "age" | "idleTimeoutUs">;
export type LockOptions = Pick<CallFields, "timeoutUs" | "noWait">;

/** The outcome that ended a transaction. */
export class TransactionError extends Error {
  /** With UNKNOWN, txnId and firstWriteKey are the arguments for lookUpOutcome of the transaction's session. */
  txnId?: string;
  firstWriteKey?: string;

  constructor(
    readonly outcome: Outcome,
    detail = "",
    readonly deadlock?: Deadlock,
  ) {
    super(`${Outcome[outcome]} ${detail}`.trim());
  }
}

/**
 * One attempt. Await each call before making the next. A key or value that is not
 * valid UTF-8 throws a TypeError, which leaves the transaction open.
 */
export class Transaction {
  id = "";
  age?: bigint;
  private readonly handle: bigint;
  private readonly writes = new Map<string, Pick<Write, "key" | "value">>();
  private end?: TransactionError;
  /** The performance.now() of the last reply. */
  private replyTimeMs?: number;
  private isIdleTimeoutExceeded = false;

  constructor(
    private readonly session: Session,
    private readonly options: TransactionOptions = {},
  ) {
    this.handle = session.allocateHandle();
    this.age = options.age;
  }

  /** Reads key under a shared lock. */
  get(key: string, options?: LockOptions): Promise<string | undefined> {
    return this.lockRow(Operation.LOCK_SHARED, key, options);
  }

  /** Reads key under an exclusive lock. */
  getForUpdate(key: string, options?: LockOptions): Promise<string | undefined> {
    return this.lockRow(Operation.LOCK_EXCLUSIVE, key, options);
  }

  /** Buffers a write until commit. The caller must have locked key with getForUpdate. */
  put(key: string, value: string): void {
    this.writes.set(key, { key: encodeKey(key), value: encodeText(value, describeValue(key)) });
  }

  /** Applies the writes. If the reply is lost, it looks up the outcome once. */
  async commit(): Promise<void> {
    const firstWriteKey = this.writes.keys().next().value;
    const reply = await this.runCall({ operation: Operation.COMMIT, writes: [...this.writes.values()] });
    let outcome = reply?.outcome ?? Outcome.UNKNOWN;
    if (outcome === Outcome.UNKNOWN) {
      // A transaction without an ID has locked nothing, so it cannot have written.
      outcome = this.id && firstWriteKey ? await this.session.lookUpOutcome(this.id, firstWriteKey) : Outcome.UNAVAILABLE;
    }
    this.end =
      outcome === Outcome.UNKNOWN && firstWriteKey
        ? createUnknownOutcomeError(this.id, firstWriteKey)
        : this.createError(outcome, reply?.detail);
    if (outcome !== Outcome.COMMITTED) {
      throw this.end;
    }
  }

  /** Releases the locks. It does nothing if the transaction has ended or not begun. */
  async rollback(): Promise<void> {
    if (this.id && !this.end) {
      await this.runCall({ operation: Operation.ROLLBACK });
    }
  }

  /** Discards the writes and releases the locks. It throws unless the values read were consistent. */
  async validateAndRollback(): Promise<void> {
    if (this.id || this.end) {
      this.writes.clear();
      await this.commit();
    }
  }

  private async lockRow(operation: Operation, key: string, options?: LockOptions): Promise<string | undefined> {
    const reply = await this.runCall({ operation, keys: [encodeKey(key)], ...options });
    if (this.end) {
      throw this.end;
    }
    const row = reply?.rows[0];
    const value = this.writes.get(key)?.value ?? (row?.exists ? row.value : undefined);
    return value && decodeText(value, describeValue(key));
  }

  private async runCall(call: CallFields): Promise<Reply | undefined> {
    if (this.end) {
      throw this.end;
    }
    const { idleTimeoutUs } = this.options;
    if (idleTimeoutUs && this.replyTimeMs !== undefined) {
      this.isIdleTimeoutExceeded = (performance.now() - this.replyTimeMs) * 1000 >= idleTimeoutUs;
    }
    const reply = await this.session.runCall(this.handle, this.id ? call : { ...call, ...this.options, begin: true });
    this.replyTimeMs = performance.now();
    this.id ||= reply?.txnId ?? "";
    this.age ||= reply?.age;
    if (!reply) {
      this.end = this.createError(Outcome.UNAVAILABLE, this.session.failure);
    } else if (reply.outcome !== Outcome.UNSPECIFIED) {
      this.end = this.createError(reply.outcome, reply.detail, reply.deadlock);
    }
    return reply;
  }

  /** A fault can hide the idle timeout, so one that follows idleTimeoutUs is reported as CANCELED. */
  private createError(outcome: Outcome, detail?: string, deadlock?: Deadlock): TransactionError {
    if (this.isIdleTimeoutExceeded && (outcome === Outcome.UNAVAILABLE || outcome === Outcome.LOCK_LOST)) {
      return new TransactionError(Outcome.CANCELED, `the transaction made no call within its idleTimeoutUs of ${this.options.idleTimeoutUs}`);
    }
    return new TransactionError(outcome, detail, deadlock);
  }
}

function createUnknownOutcomeError(txnId: string, firstWriteKey: string): TransactionError {
  const detail = `transaction ${txnId} with first write ${JSON.stringify(firstWriteKey)} may have committed`;
  return Object.assign(new TransactionError(Outcome.UNKNOWN, detail), { txnId, firstWriteKey });
}

function encodeKey(key: string): Buffer {
  return encodeText(key, `the key ${JSON.stringify(key)}`);
}

function describeValue(key: string): string {
  return `the value of ${JSON.stringify(key)}`;
}

/** Runs body and commits. An error of body is thrown only if the reads that led to it were consistent. */
async function runAttempt<T>(transaction: Transaction, body: (transaction: Transaction) => Promise<T>): Promise<T> {
  const result = await body(transaction).catch(async (error: unknown) => {
    await transaction.validateAndRollback();
    throw error;
  });
  await transaction.commit();
  return result;
}

/** Runs attempts until one commits. Retries keep the first attempt's age, and an unknown commit is never retried. */
export async function runTransaction<T>(
  session: Session,
  options: TransactionOptions,
  body: (transaction: Transaction) => Promise<T>,
): Promise<T> {
  for (let attempt = 1; ; attempt++) {
    const transaction = new Transaction(session, options);
    try {
      return await runAttempt(transaction, body);
    } catch (error) {
      const isRetryable = error instanceof TransactionError && RETRYABLE_OUTCOMES.has(error.outcome);
      // A failed session may have lost the reply that reports an operator's cancel. A retry would need previous_txn_ids.
      if (!isRetryable || session.failure || attempt === MAX_ATTEMPTS) {
        throw error;
      }
    }
    options = { ...options, age: transaction.age };
    await sleep(Math.random() * 2 ** attempt);
  }
}
