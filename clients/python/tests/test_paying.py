"""Each kind of payment on a real network, with fees of 1 and 10. The jobs run side by side."""

import asyncio
import json
from contextlib import nullcontext
from functools import partial

import pytest
from conftest import FUNDS, derive

from kestrel_client import (
    AccountKey,
    InputError,
    NeverError,
    Part,
    Payment,
    Policy,
    Proposal,
    Run,
    Trust,
    verify_receipt,
)


def fresh():
    return AccountKey.generate().address


def fates(outcomes):
    return [it.error.why if it.status == "never" else it.status for it in outcomes]


async def balances(client, *addresses):
    return [it.balance for it in await client.accounts(addresses)]


async def equal_payments_race(network, client):
    key, shop = network.payer(), fresh()
    for part in Part(shop, 5), Part(shop, 5, "INV-1"):
        both = [await client.prepare(key, part) for _ in range(2)]
        saved = [Payment.from_json(json.loads(json.dumps(it.to_json()))) for it in both]
        outcomes = await client.send_all(saved)
        assert sorted(fates(outcomes)) == ["conflict", "paid"]
        assert fates(await client.send_all(both)) == fates(outcomes)
    assert await balances(client, key.address, shop) == [FUNDS - 23, 10]
    assert await client.spendable(key.address, fresh()) == FUNDS - 34
    with pytest.raises(InputError, match=f"costs {FUNDS + 2}"):
        await client.prepare(key, Part(shop, FUNDS, "x"))


async def a_split_has_receipts_and_a_statement(network, client):
    key, shop, platform = network.payer(), fresh(), fresh()
    first = (await client.statement(key.address, last=5)).anchor
    split = [Part(shop, 290, "INV-17"), Part(platform, 10, "commission")]
    paid = await client.send(await client.prepare(key, split, within_s=600))
    await client.send(await client.prepare(key, Part(shop, 7)))

    statement = await client.statement(key.address, last=2, anchors=[first])
    assert [it.balance for it in statement.lines] == [FUNDS - 323, FUNDS - 331]
    # The split's first part is left out of its block.
    assert (statement.opening, statement.complete_above) == (FUNDS - 301, paid.height)
    all_three = await client.statement(key.address, last=3, anchors=[first])
    assert all_three.complete_above == first.height
    assert (await client.statement(key.address, last=2)).complete_above is None
    whole = await client.statement(shop)
    assert (whole.opening, whole.complete_above, len(whole.lines)) == (0, 0, 2)

    watched = (await anext(client.watch([key.address], paid.height))).transfers
    assert [(it.fee, it.reference) for it in watched] == [(11, "INV-17"), (12, "commission")]
    receipt = await client.receipt(paid.height, watched[1].place)
    assert receipt.payment == watched[1] == statement.lines[0].payment
    assert verify_receipt(Trust(network.genesis), receipt.file) == receipt
    (network.folder / "a.receipt").write_bytes(receipt.file)
    said = await network.command("receipt --check a.receipt --genesis net/node0/genesis.json")
    assert b"commission" in said


async def a_payment_lapses_behind_a_gap(network, client):
    key, shop = network.payer(), fresh()
    await client.block(1)
    first, second = await client.prepare_all(key, [Part(shop, 1), Part(shop, 2)], within_s=5)
    with pytest.raises(NeverError, match="lapsed"):
        await client.send(second)
    assert fates(await client.send_all([first, second])) == ["lapsed"] * 2


async def copies_of_a_run_pay_once(network, client):
    key, shop = network.payer(), fresh()
    orders = [Part(shop, 1), [Part(shop, 10, "a"), Part(shop, 100)], Part(shop, 1000)]
    saved = (await client.prepare_run(key, orders)).save()
    # These take the nonce of the first, and the first nonce of the split.
    await client.send_all(await client.prepare_all(key, [Part(fresh(), 1)] * 2))
    async with network.client() as other:
        runs = await asyncio.gather(*(it.pay(key, Run.load(saved)) for it in (client, other)))
    assert fates(runs[0]) == ["paid"] * 3
    assert runs[0] == runs[1] == await client.pay(key, Run.load(saved))
    assert await client.cancel(key, Run.load(saved)) == runs[0]
    assert await balances(client, shop) == [1111]


async def a_cancel_ends_every_copy(network, client):
    key, shop = network.payer(), fresh()
    payments = await client.prepare_all(key, [Part(shop, 1)] * 20)
    with pytest.raises(InputError, match="from nonce 0"):
        raise (await client.cancel(key, payments[16:]))[0].error
    assert fates(await client.cancel(key, payments[3:])) == ["cancelled"] * 17
    assert fates(await client.send_all(payments)) == ["cancelled"] * 20
    # One that has lost its nonce lives on in its successor.
    run = await client.prepare_run(key, [Part(shop, 1)])
    await client.send(await client.prepare(key, Part(fresh(), 1)))
    assert (
        fates(await client.cancel(key, run)) == fates(await client.pay(key, run)) == ["cancelled"]
    )
    assert await balances(client, shop) == [0]


async def two_of_three_pay_once(network, client):
    signers, shop = [AccountKey.generate() for _ in range(3)], fresh()
    policy = Policy(2, [it.address for it in signers])
    await client.send(await client.prepare(network.payer(), Part(policy.address, 500)))
    proposal = (await client.propose(policy, Part(shop, 50, "rent"))).signed(signers[0])
    with pytest.raises(InputError, match="1 more"):
        proposal.seal()
    with pytest.raises(InputError, match="no signer"):
        proposal.signed(AccountKey.generate())
    (network.folder / "rent.json").write_text(json.dumps(proposal.to_json()))
    network.key_file("bob.key", signers[1].export_secret())
    await network.command("sign rent.json --key bob.key")
    by_bob = Proposal.from_json(json.loads((network.folder / "rent.json").read_text()))
    assert await client.send(by_bob.seal()) == await client.send(proposal.signed(signers[2]).seal())
    assert await balances(client, policy.address, shop) == [435, 50]

    large = await client.propose(policy, Part(shop, 5000))
    cancel = await client.propose_cancel(large)
    both = [it.signed(signers[1]).signed(signers[2]).seal() for it in (large, cancel)]
    assert fates(await client.send_all(both)) == ["cancelled", "paid"]


async def test_every_job(network):
    async def run(job):
        async with network.client() as client:
            await job(network, client)

    async with asyncio.TaskGroup() as group:
        for job in (
            equal_payments_race,
            a_split_has_receipts_and_a_statement,
            a_payment_lapses_behind_a_gap,
            copies_of_a_run_pay_once,
            a_cancel_ends_every_copy,
            two_of_three_pay_once,
        ):
            group.create_task(run(job))


async def test_a_client_follows_a_change_of_the_set_and_links_older_blocks(network):
    async with network.client() as client:
        payment = await client.prepare(network.payer(), Part(fresh(), 1))
        paid = await client.send(payment)
        block = await client.block(paid.height)
        old = await client.receipt(paid.height, block.transfers[0].place)
        for at in range(3):
            network.key_file(f"g{at}", derive("governor", at).hex())
        (network.folder / "new").write_bytes(network.cli("validator candidate --home net/node4"))
        await network.command("validator add new --home net/node1 --key g0 --key g1 --key g2")
        while len(client.checkpoint["set"]["validators"]) < 5:
            await client.recent_account(fresh())
        checkpoint = client.checkpoint
    for start in None, checkpoint:
        async with network.client(checkpoint=start) as client:
            assert await client.send(payment) == paid
            assert await client.block(paid.height) == block
            for call in partial(client.accounts, [fresh()]), client.burned_fees:
                with pytest.raises(InputError, match="checkpoint") if start else nullcontext():
                    await call(paid.height)
            renewed = await client.renew(old.file)
            assert (
                verify_receipt(Trust(network.genesis, checkpoint), renewed.file).payment
                == old.payment
            )
