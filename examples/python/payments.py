"""Makes payments with the unary call RunSteps. Each takes effect once, whichever node fails."""

import argparse
import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc

from edgechase.v1 import store_pb2 as pb
from edgechase.v1.store_pb2_grpc import StoreServiceStub

RETRYABLE_CODES = {
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.RESOURCE_EXHAUSTED,
    grpc.StatusCode.ABORTED,
}
FIRST_CALL_TIMEOUT_S = 1.0
FIRST_BACKOFF_S = 0.02
MAX_BACKOFF_S = 1.0
ACCOUNT_COUNT = 10
INITIAL_BALANCE = 100


def open_channel(address: str, certificate_directory: Path | None) -> grpc.Channel:
    options: list[tuple[str, object]] = [("grpc.max_receive_message_length", 16 << 20)]
    if certificate_directory is None:
        return grpc.insecure_channel(address, options)
    authority, key, certificate = (
        (certificate_directory / name).read_bytes() for name in ("ca.crt", "client.key", "client.crt")
    )
    options.append(("grpc.ssl_target_name_override", "node.edgechase.internal"))
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(authority, key, certificate), options)


class Store:
    """Uses one node until a call to it fails, and then the next. It is safe for concurrent use."""

    def __init__(self, addresses: list[str], certificate_directory: Path | None) -> None:
        self._stubs = [StoreServiceStub(open_channel(address, certificate_directory)) for address in addresses]
        self._node_index = random.randrange(len(addresses))

    def run_steps(self, request: pb.RunStepsRequest, timeout_s: float = 60) -> pb.RunStepsResponse:
        """Repeats request until it has a result. After a grpc.RpcError, it may still have been applied."""
        deadline = time.monotonic() + timeout_s
        call_timeout_s, backoff_s = FIRST_CALL_TIMEOUT_S, FIRST_BACKOFF_S
        while True:
            node_index = self._node_index
            try:
                response: pb.RunStepsResponse = self._stubs[node_index].RunSteps(
                    request, timeout=min(call_timeout_s, deadline - time.monotonic())
                )
                return response
            except grpc.RpcError as error:
                if error.code() not in RETRYABLE_CODES or time.monotonic() + backoff_s >= deadline:
                    raise
                if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                    call_timeout_s *= 2  # The node may be healthy, and the call waiting for a lock.
            if self._node_index == node_index:
                self._node_index = (node_index + 1) % len(self._stubs)
            time.sleep(random.uniform(0, backoff_s))
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)


def make_payment(store: Store, payment_id: str, payer: bytes, payee: bytes, amount: int) -> bool:
    """Returns False if payee does not exist, or payer has less than amount. A repetition returns the same."""
    response = store.run_steps(
        pb.RunStepsRequest(
            idempotency_key=f"payment/{payment_id}".encode(),
            label=f"payment {payment_id}",
            steps=[
                pb.Step(kind=pb.STEP_KIND_EXPECT_EXISTS, key=payee),
                pb.Step(kind=pb.STEP_KIND_ADD, key=payer, delta=-amount, minimum=0),
                pb.Step(kind=pb.STEP_KIND_ADD, key=payee, delta=amount),
            ],
        )
    )
    return response.outcome == pb.OUTCOME_COMMITTED


def run_payments(store: Store, duration_s: float) -> None:
    """Makes random payments between new accounts, and compares the balances with their results."""
    run_id = uuid.uuid4()
    accounts = [f"account/{run_id}/{index}".encode() for index in range(ACCOUNT_COUNT)]
    puts = [pb.Step(kind=pb.STEP_KIND_PUT, key=account, value=b"%d" % INITIAL_BALANCE) for account in accounts]
    store.run_steps(pb.RunStepsRequest(idempotency_key=run_id.bytes, steps=puts))
    print("started", flush=True)
    end_time = time.monotonic() + duration_s

    def pay_until_end() -> list[tuple[bytes, bytes, int, float]]:
        payments = []
        while (start_time := time.monotonic()) < end_time:
            payer, payee = random.sample(accounts, 2)
            amount = random.randint(1, 50)
            is_paid = make_payment(store, str(uuid.uuid4()), payer, payee, amount)
            payments.append((payer, payee, amount if is_paid else 0, time.monotonic() - start_time))
        return payments

    with ThreadPoolExecutor(max_workers=8) as pool:
        workers = [pool.submit(pay_until_end) for _ in range(8)]
    payments = [payment for worker in workers for payment in worker.result()]
    expected = dict.fromkeys(accounts, INITIAL_BALANCE)
    for payer, payee, amount, _ in payments:
        expected[payer] -= amount
        expected[payee] += amount
    reads = [pb.Step(kind=pb.STEP_KIND_READ, key=account) for account in accounts]
    balances = [int(row.value) for row in store.run_steps(pb.RunStepsRequest(steps=reads)).rows]
    if balances != list(expected.values()):
        raise SystemExit(f"the balances are {balances}, expected {list(expected.values())}")
    slowest_s = max((payment[3] for payment in payments), default=0)
    print(f"the balances match {len(payments)} payments; the slowest took {slowest_s:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("addresses", nargs="+", metavar="HOST:PORT", help="a client_address from cluster.yaml")
    parser.add_argument("--certificate-directory", type=Path, help="has ca.crt, client.crt and client.key")
    parser.add_argument("--duration", type=float, default=5, metavar="SECONDS")
    arguments = parser.parse_args()
    run_payments(Store(arguments.addresses, arguments.certificate_directory), arguments.duration)


if __name__ == "__main__":
    main()
