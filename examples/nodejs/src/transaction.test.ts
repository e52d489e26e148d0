// ../cluster_test.go starts the clusters and sets the environment variables.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Outcome } from "./generated/edgechase/v1/store_pb.js";
import { Session } from "./session.js";
import { runTransaction, Transaction, type TransactionError } from "./transaction.js";

function openSession(context: TestContext): Session {
  assert.ok(process.env.EDGECHASE_ADDRESS, "EDGECHASE_ADDRESS is not set");
  const session = new Session(process.env.EDGECHASE_ADDRESS, process.env.EDGECHASE_CERTIFICATE_DIRECTORY);
  context.after(() => session.close());
  return session;
}

await test("concurrent increments in opposite lock orders all commit once", async (context) => {
  const session = openSession(context);
  const keys = ["{1}counter", "{2}counter"];
  const incrementAll = (_: unknown, index: number) =>
    runTransaction(session, {}, async (transaction) => {
      for (const key of index % 2 ? keys : [...keys].reverse()) {
        transaction.put(key, String(Number((await transaction.getForUpdate(key)) ?? 0) + 1));
      }
    });
  await Promise.all(Array.from({ length: 6 }, incrementAll));
  for (const key of keys) {
    assert.equal(await runTransaction(session, {}, (transaction) => transaction.get(key)), "6");
  }
});

await test("a deadlock aborts the lower priority and names the cycle", async (context) => {
  const session = openSession(context);
  const booking = new Transaction(session, { label: "booking" });
  const settlement = new Transaction(session, { label: "settlement", priority: 1 });
  await booking.getForUpdate("{17}a");
  await settlement.getForUpdate("{203}b");
  const grant = settlement.getForUpdate("{17}a");
  await assert.rejects(booking.getForUpdate("{203}b"), (error: TransactionError) => {
    assert.deepEqual(error.deadlock?.members.map((member) => member.txnId), [booking.id, settlement.id]);
    return error.outcome === Outcome.DEADLOCK;
  });
  await grant;
  await settlement.commit();
});

await test("a wait limit ends the transaction with its own outcome", async (context) => {
  const session = openSession(context);
  await new Transaction(session).getForUpdate("held");
  await assert.rejects(new Transaction(session).get("held", { noWait: true }), { outcome: Outcome.LOCK_NOT_AVAILABLE });
  await assert.rejects(new Transaction(session).get("held", { timeoutUs: 1000n }), { outcome: Outcome.LOCK_TIMEOUT });
});

await test("a commit on a lost stream is resolved through GetOutcome", async (context) => {
  const session = openSession(context);
  const transaction = new Transaction(session);
  await transaction.getForUpdate("lost");
  transaction.put("lost", "1");
  session.close();
  assert.equal(await new Transaction(openSession(context)).get("lost"), undefined);
  await assert.rejects(transaction.commit(), { outcome: Outcome.LOCK_LOST });
});

await test("an error that follows a lost lock is retried, and its writes are discarded", async (context) => {
  const session = openSession(context);
  let attemptCount = 0;
  const failAfterRead = async (transaction: Transaction) => {
    await transaction.getForUpdate("stale");
    transaction.put("stale", "1");
    if (++attemptCount === 1) {
      // The lookup ends the lock.
      await session.service.getOutcome({ txnId: transaction.id, firstWriteKey: Buffer.from("stale") });
    }
    throw new Error(`attempt ${attemptCount}`);
  };
  await assert.rejects(runTransaction(session, {}, failAfterRead), { message: "attempt 2" });
  assert.equal(await new Transaction(session).get("stale"), undefined);
});

await test("concurrent commits of over 16 MiB in total succeed", async (context) => {
  const session = openSession(context);
  const transactions = Array.from({ length: 18 }, () => new Transaction(session));
  for (const [index, transaction] of transactions.entries()) {
    await transaction.getForUpdate(`document/${index}`);
    transaction.put(`document/${index}`, "x".repeat(1_000_000));
  }
  await Promise.all(transactions.map((transaction) => transaction.commit()));
});

await test("a call that cannot be sent ends only its transaction, and releases its locks", async (context) => {
  const session = openSession(context);
  const settlement = new Transaction(session);
  await settlement.getForUpdate("settlement");
  const invalidCalls = [
    (transaction: Transaction) => transaction.get("booking", { timeoutUs: -1000n }),
    (transaction: Transaction) => {
      transaction.put("invalid", "x".repeat(17 << 20));
      return transaction.commit();
    },
  ];
  for (const runInvalidCall of invalidCalls) {
    const transaction = new Transaction(session);
    await transaction.getForUpdate("invalid");
    await assert.rejects(runInvalidCall(transaction), { outcome: Outcome.INVALID_ARGUMENT });
    await runTransaction(session, {}, (next) => next.get("invalid", { timeoutUs: 10_000_000n }));
  }
  await assert.rejects(new Transaction(session, { priority: 2.5 }).get("booking"), { outcome: Outcome.INVALID_ARGUMENT });
  await settlement.commit();
});
