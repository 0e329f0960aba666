"""The status page, in a real browser."""

import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=60_000)


@pytest.fixture
def page(network):
    """The joiner's page, which must throw nothing and load nothing from elsewhere."""
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        errors, requests = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: requests.append(request.url))
        page.goto(network.joiner)
        yield page
        assert errors == []
        assert [url for url in requests if not url.startswith(network.joiner)] == []


def test_the_page_shows_a_finished_join_and_keeps_up(page):
    expect(page.locator("#phases [aria-current=true]")).to_have_text("Complete")
    expect(page.locator("#duty")).to_have_text("Voting")
    expect(page.locator("#fill")).to_have_text("100.0%")
    expect(page.locator("#peers tr")).to_have_count(3)
    expect(page.locator("#votes .on_time").first).to_be_visible()
    expect(page.locator("#height")).not_to_have_text(page.inner_text("#height"))
    assert page.evaluate(
        "document.querySelector('#map').getContext('2d').getImageData(1, 1, 1, 1).data[3]"
    )


@pytest.mark.parametrize(
    "byte, answer", [("ab", "Balance 1,234,567, nonce 0"), ("cd", "No such account")]
)
def test_the_page_looks_up_a_balance(page, byte, answer):
    page.fill("#address", byte * 32)
    for _ in range(30):
        page.click("button")
        expect(page.locator("#answer")).not_to_have_text("Asking…")
        if answer in page.inner_text("#answer"):
            break
        page.wait_for_timeout(1000)
    expect(page.locator("#answer")).to_have_text(re.compile(f"{answer},? at final height"))


def test_the_page_says_when_blocks_have_stopped(page):
    def halted(route):
        overview = route.fetch().json()
        overview["status"] |= {
            "lag": 0,
            "block_age_ms": overview["status"]["block_age_ms"] + 600_000,
        }
        route.fulfill(json=overview)

    expect(page.locator("#lag")).to_have_text("In step with the chain")
    page.route("**/v1/overview", halted)
    expect(page.locator("#lag.trouble")).to_have_text("No new block for 10 min")
    page.unroute_all(behavior="wait")


def test_the_page_says_who_is_missing_and_when_one_more_failure_halts_the_chain(page):
    def one_missing(route):
        overview = route.fetch().json()
        overview["status"] |= {"quorum_margin": 0, "next_switch": {"protocol": 9, "epoch": 70}}
        overview["missing"] = [
            {"index": 1, "mesh_key": "ab" * 32, "mesh_address": "down:9001", "connected": False}
        ]
        route.fulfill(json=overview)

    expect(page.locator("#margin")).to_have_text(
        "All are signing. 1 more may fail before the chain halts."
    )
    expect(page.locator("#quorum")).to_be_hidden()
    page.route("**/v1/overview", one_missing)
    expect(page.locator("#quorum")).to_be_visible()
    expect(page.locator("#quorum")).to_contain_text("One more failure halts the chain")
    expect(page.locator("#missing")).to_contain_text("down:9001")
    expect(page.locator("#upgrade")).to_contain_text("switches to protocol 9")
    page.unroute_all(behavior="wait")


def test_the_page_says_when_the_node_does_not_answer(page):
    expect(page.locator("#duty")).to_have_text("Voting")
    page.route("**/v1/overview", lambda route: route.abort())
    expect(page.locator("#offline")).to_be_visible()
    page.unroute("**/v1/overview")
    expect(page.locator("#offline")).to_be_hidden()
