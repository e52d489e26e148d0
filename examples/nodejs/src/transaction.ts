import { setTimeout as sleep } from "node:timers/promises";
import { type Deadlock, Operation, Outcome, type Reply } from "./generated/edgechase/v1/store_pb.js";
import type { CallFields, Session } from "./session.js";

const MAX_ATTEMPTS = 10;
const RETRYABLE_OUTCOMES = new Set([Outcome.DEADLOCK, Outcome.UNAVAILABLE, Outcome.LOCK_LOST, Outcome.OVERLOADED]);

export type TransactionOptions = Pick<CallFields, "label" | "priority" | "age" | "idleTimeoutUs">;
export type LockOptions = Pick<CallFields, "timeoutUs" | "noWait">;

/** The outcome that ended a transaction. */
export class TransactionError extends Error {
  constructor(
    readonly outcome: Outcome,
    detail = "",
    readonly deadlock?: Deadlock,
  ) {
    super(`${Outcome[outcome]} ${detail}`.trim());
  }
}

/** One attempt, with UTF-8 keys and values. Await each call before making the next. */
export class Transaction {
  id = "";
  age?: bigint;
  private readonly handle: bigint;
  private readonly writes = new Map<string, string>();
  private end?: TransactionError;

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
    this.writes.set(key, value);
  }

  /** Applies the writes. If the reply is lost, it looks up the outcome once. */
  async commit(): Promise<void> {
    const writes = [...this.writes].map(([key, value]) => ({ key: Buffer.from(key), value: Buffer.from(value) }));
    const reply = await this.runCall({ operation: Operation.COMMIT, writes });
    let outcome = reply?.outcome ?? Outcome.UNKNOWN;
    if (outcome === Outcome.UNKNOWN) {
      outcome = writes.length > 0 ? await this.lookUpOutcome(writes[0].key) : Outcome.UNAVAILABLE;
    }
    this.end = new TransactionError(outcome, reply?.detail);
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
    const reply = await this.runCall({ operation, keys: [Buffer.from(key)], ...options });
    if (this.end) {
      throw this.end;
    }
    const row = reply?.rows[0];
    return this.writes.get(key) ?? (row?.exists ? Buffer.from(row.value).toString() : undefined);
  }

  private async runCall(call: CallFields): Promise<Reply | undefined> {
    if (this.end) {
      throw this.end;
    }
    const reply = await this.session.runCall(this.handle, this.id ? call : { ...call, ...this.options, begin: true });
    this.id ||= reply?.txnId ?? "";
    this.age ||= reply?.age;
    if (!reply) {
      this.end = new TransactionError(Outcome.UNAVAILABLE, this.session.failure);
    } else if (reply.outcome !== Outcome.UNSPECIFIED) {
      this.end = new TransactionError(reply.outcome, reply.detail, reply.deadlock);
    }
    return reply;
  }

  private lookUpOutcome(firstWriteKey: Uint8Array): Promise<Outcome> {
    return this.session.service.getOutcome({ txnId: this.id, firstWriteKey }, { timeoutMs: 10_000 }).then(
      (response) => response.outcome,
      () => Outcome.UNKNOWN,
    );
  }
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
      if (!isRetryable || session.failure || attempt === MAX_ATTEMPTS) {
        throw error;
      }
    }
    options = { ...options, age: transaction.age };
    await sleep(Math.random() * 2 ** attempt);
  }
}
